package io.foreflow.lab.harness.framework;

import io.foreflow.common.settings.Scalars;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.hadoop.HadoopInstallation;
import io.foreflow.lab.harness.framework.spark.SparkInstallation;
import io.foreflow.lab.harness.framework.yarn.YarnInstallation;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.Map;

/** The frameworks that the lab can run. */
public enum RealFramework {
    SPARK,
    HADOOP,
    YARN;

    /** Starts its daemons and returns at once. The settings are the framework's own, and override the lab's. */
    Installation install(Sandbox sandbox, HostLayout layout, Map<String, String> settings) {
        return switch (this) {
            case SPARK -> new SparkInstallation(sandbox, layout, settings);
            case HADOOP -> new HadoopInstallation(sandbox, layout, host -> Map.of(), settings);
            case YARN -> new YarnInstallation(sandbox, layout, settings);
        };
    }

    HostLayout layOut(Sandbox sandbox, Scenario scenario) {
        return switch (this) {
            case SPARK -> SparkInstallation.layOut(sandbox, scenario);
            case HADOOP -> new HostLayout(sandbox, scenario, toString(), 0);
            case YARN -> new HostLayout(sandbox, scenario, toString(), 1);
        };
    }

    Path demoScenario() {
        return Jvm.home().resolve("scenarios/demo-" + this + ".yaml");
    }

    /** The disks of Spark's demo are too slow for a user's own jobs. */
    Path upScenario() {
        return this == SPARK ? Jvm.home().resolve("scenarios/spark-crowded-disks.yaml") : demoScenario();
    }

    @Override
    public String toString() {
        return Scalars.format(this);
    }
}
