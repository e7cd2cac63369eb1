package io.foreflow.lab.framework;

import io.foreflow.core.settings.Scalars;
import io.foreflow.lab.cluster.Layout;
import io.foreflow.lab.framework.hadoop.HadoopInstallation;
import io.foreflow.lab.framework.spark.SparkInstallation;
import io.foreflow.lab.launch.Jvm;
import io.foreflow.lab.launch.Sandbox;
import io.foreflow.scenario.Scenario;
import java.nio.file.Path;
import java.util.Map;

/** The frameworks that the lab can run. */
public enum RealFramework {
    SPARK,
    HADOOP;

    /** Starts its daemons and returns at once. The settings are the framework's own, and override the lab's. */
    Installation install(Sandbox sandbox, Layout layout, Map<String, String> settings) {
        return switch (this) {
            case SPARK -> new SparkInstallation(sandbox, layout, settings);
            case HADOOP -> new HadoopInstallation(sandbox, layout, settings);
        };
    }

    Layout layOut(Sandbox sandbox, Scenario scenario, Map<String, String> settings) {
        return switch (this) {
            case SPARK -> SparkInstallation.layOut(sandbox, scenario, settings);
            case HADOOP -> new Layout(sandbox, scenario, toString(), 0);
        };
    }

    Path demoScenario() {
        return Jvm.home().resolve("scenarios/demo-" + this + ".yaml");
    }

    @Override
    public String toString() {
        return Scalars.format(this);
    }
}
