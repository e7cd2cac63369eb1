package io.foreflow.lab.harness.framework.spark;

import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.launch.Sandbox;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Spark as a client of a YARN cluster, and what that cluster's NodeManagers need for it. */
public final class SparkOnYarn {
    private static final String SERVICE = "yarn.nodemanager.aux-services.spark_shuffle.";
    private static final int HEAP_MEGABYTES = 1024;
    private static final int CONTAINER_MEGABYTES = 512;

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final SparkHome home;
    private final int executorMegabytes;
    private final int otherMegabytes;
    private @Nullable SparkDriver driver;

    public SparkOnYarn(Sandbox sandbox, HostLayout layout, Path hadoopConfiguration, Map<String, String> overrides) {
        this.sandbox = sandbox;
        this.layout = layout;
        int slots = layout.scenario().cluster().reduceSlots();
        // An executor is over half of a host, so that each host gets one, and small containers share the rest.
        otherMegabytes = CONTAINER_MEGABYTES * Math.max(2, slots);
        executorMegabytes = otherMegabytes + CONTAINER_MEGABYTES;
        Map<String, Object> settings = new HashMap<>();
        settings.put("spark.master", "yarn");
        settings.put("spark.yarn.jars", "local:" + SparkHome.jarsIn(sandbox));
        settings.put("spark.yarn.stagingDir", "file://" + sandbox.directory("spark/staging"));
        settings.put("spark.yarn.populateHadoopClasspath", false);
        settings.put("spark.yarn.am.memory", "480m");
        settings.put("spark.yarn.am.memoryOverhead", "32m");
        settings.put("spark.yarn.scheduler.heartbeat.interval-ms", 200);
        settings.put("spark.yarn.report.interval", "200ms");
        settings.put("spark.executor.instances", layout.hosts());
        settings.put("spark.executor.cores", slots);
        settings.put("spark.executor.memoryOverhead", executorMegabytes - HEAP_MEGABYTES + "m");
        // The NodeManager puts its own name in.
        settings.put(
                "spark.executor.extraJavaOptions",
                SparkHome.executorOptions(sandbox) + " " + SparkHome.viewOf(sandbox, "{{NM_HOST}}"));
        settings.putAll(overrides);
        home = new SparkHome(sandbox, layout, settings, Optional.of(hadoopConfiguration));
    }

    /** What one host's {@code yarn-site.xml} gains. */
    public Map<String, Object> nodeManagerSettings(int host) {
        Map<String, Object> settings = new HashMap<>();
        // The service reads Spark's settings for authentication and encryption from here.
        home.settings().forEach((name, value) -> {
            if (name.matches("spark\\.(authenticate(?!\\.secret)|network\\.|shuffle\\.).*")) {
                settings.put(name, value);
            }
        });
        settings.put("foreflow.lab.shuffle.host", layout.address(host));
        settings.put("yarn.nodemanager.aux-services", "mapreduce_shuffle,spark_shuffle");
        settings.put(SERVICE + "class", "io.foreflow.lab.spark.ShuffleAuxiliaryService");
        settings.put(SERVICE + "classpath", SparkHome.jarsIn(sandbox));
        settings.put("yarn.nodemanager.resource.memory-mb", executorMegabytes + otherMegabytes);
        return settings;
    }

    /** Starts the lab's application the first time. */
    public SparkDriver driver() {
        if (driver == null) {
            driver = new SparkDriver(sandbox, layout, home.outside(SparkHome.SUBMIT), () -> {});
        }
        return driver;
    }

    public String howToSubmit() {
        return home.howToSubmit();
    }
}
