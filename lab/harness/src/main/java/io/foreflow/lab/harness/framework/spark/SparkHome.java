package io.foreflow.lab.harness.framework.spark;

import static io.foreflow.lab.harness.framework.HomeFiles.LOOPBACK;

import io.foreflow.hook.protocol.TaskHooks;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.HomeFiles;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A {@code SPARK_HOME} made from Maven's jars, and the settings that send its traffic through the lab. */
final class SparkHome {
    static final String SUBMIT = "org.apache.spark.deploy.SparkSubmit";

    /** What {@code spark-class} would pass. Spark adds them to its executors itself. */
    private static final List<String> OPENED_PACKAGES = List.of(
            "java.lang",
            "java.lang.invoke",
            "java.lang.reflect",
            "java.io",
            "java.net",
            "java.nio",
            "java.util",
            "java.util.concurrent",
            "java.util.concurrent.atomic",
            "jdk.internal.ref",
            "sun.nio.ch",
            "sun.nio.cs",
            "sun.security.action",
            "sun.util.calendar");

    private static final String EXECUTOR_OPTIONS =
            "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData -Xms64m";
    private static final String SERVICE_ENABLED = "spark.shuffle.service.enabled";
    private static final long MIB = 1 << 20;

    private final HostLayout layout;
    private final Path home;
    private final Map<String, Object> settings;
    private final Optional<Path> hadoopConfiguration;

    /** The settings say which cluster to use, and override the lab's. */
    SparkHome(Sandbox sandbox, HostLayout layout, Map<String, Object> overrides, Optional<Path> hadoopConfiguration) {
        this.layout = layout;
        this.home = sandbox.directory("spark");
        this.hadoopConfiguration = hadoopConfiguration;
        this.settings = settings(sandbox, usesShuffleService(overrides));
        settings.putAll(overrides);
        try {
            write(sandbox);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(Sandbox sandbox) throws IOException {
        Files.createFile(home.resolve("RELEASE"));
        HomeFiles.linkJars("lab/workloads/spark", sandbox.directory("spark/jars"));
        Files.write(
                sandbox.directory("spark/conf").resolve("spark-defaults.conf"),
                settings.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + entry.getValue())
                        .toList());
        HomeFiles.writeHosts(home.resolve("hosts"), layout, LOOPBACK, layout::address);
        HomeFiles.writeViews(home, layout);
    }

    private static boolean usesShuffleService(Map<String, ?> overrides) {
        return !"false".equalsIgnoreCase(String.valueOf(overrides.get(SERVICE_ENABLED)));
    }

    static String jarsIn(Sandbox sandbox) {
        return sandbox.directory("spark/jars") + "/*";
    }

    static String executorOptions(Sandbox sandbox) {
        return EXECUTOR_OPTIONS + " -Djava.io.tmpdir=" + sandbox.directory("tmp");
    }

    /** The option that makes a JVM on this host reach the other hosts through the lab. */
    static String viewOf(Sandbox sandbox, String hostName) {
        return "-Djdk.net.hosts.file=" + sandbox.directory("spark").resolve("hosts-" + hostName);
    }

    Map<String, Object> settings() {
        return settings;
    }

    /** A process outside the emulated hosts, which reaches them all directly. */
    Jvm outside(String mainClass) {
        return jvm(mainClass, "hosts", "localhost", LOOPBACK);
    }

    /** A process on a host. Its children inherit its view of the other hosts, and with no shuffle service, what a server needs. */
    Jvm on(int host, String mainClass) {
        String hostsFile = "hosts-" + layout.name(host);
        Jvm jvm = jvm(mainClass, hostsFile, layout.name(host), layout.address(host));
        String[] serving = Stream.concat(
                        Stream.of(layout.serverOptions(host).toJvm()), Stream.of("-D" + TaskHooks.PROPERTY + "=true"))
                .toArray(String[]::new);
        return usesShuffleService(settings)
                ? jvm.options(serving)
                : jvm.environment(
                        "JAVA_TOOL_OPTIONS", toolOptions(hostsFile) + " '" + String.join("' '", serving) + "'");
    }

    /** Writes a stand-in for the script that Spark's own distribution has, and says how to use it. */
    String howToSubmit() {
        try {
            Path script = HomeFiles.writeScript(
                    home.resolve("spark-submit"),
                    environment("hosts", "localhost", LOOPBACK),
                    String.join(" ", moduleOptions()) + " -cp '" + classPath() + "' " + SUBMIT);
            return "Submit a Spark job with:\n  " + script + " --class MAIN_CLASS YOUR.jar";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<String, Object> settings(Sandbox sandbox, boolean usesService) {
        int scale = layout.scenario().scale();
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        Map<String, Object> settings = new TreeMap<>();
        // Any user of this machine can reach the daemons.
        settings.put("spark.authenticate", true);
        settings.put("spark.authenticate.secret", HexFormat.of().formatHex(secret));
        settings.put("spark.master.rest.enabled", false);
        settings.put("spark.ui.enabled", false);
        settings.put("spark.driver.host", LOOPBACK);
        settings.put("spark.driver.blockManager.port", 0);
        settings.put("spark.local.dir", sandbox.directory("spark/driver"));
        settings.put("spark.sql.warehouse.dir", sandbox.directory("spark/warehouse"));
        settings.put(SERVICE_ENABLED, true);
        settings.put("spark.shuffle.service.port", layout.shufflePort());
        settings.put("spark.shuffle.service.db.enabled", false);
        // The shim stands beneath Java's own sockets, and not beneath Netty's native ones.
        settings.put("spark.shuffle.io.mode", "NIO");
        settings.put("spark.shuffle.io.serverThreads", HostLayout.SERVER_THREADS);
        // A second application's executor takes the next port.
        settings.put(
                "spark.blockManager.port", usesService ? layout.plainPorts().get(0) : layout.shufflePort());
        settings.put("spark.executor.memory", "1g");
        settings.put("spark.executor.extraJavaOptions", executorOptions(sandbox));
        settings.put("spark.scheduler.mode", "FAIR");
        // Spark's own sizes, divided like every other byte count.
        settings.put("spark.reducer.maxSizeInFlight", Math.max(1, 48 / scale) + "m");
        settings.put("spark.sql.adaptive.advisoryPartitionSizeInBytes", 64 * MIB / scale);
        settings.put("spark.sql.adaptive.coalescePartitions.minPartitionSize", MIB / scale);
        settings.put("spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes", 256 * MIB / scale);
        settings.put("spark.sql.autoBroadcastJoinThreshold", 10 * MIB / scale);
        return settings;
    }

    private Jvm jvm(String mainClass, String hostsFile, String name, String address) {
        Jvm jvm = Jvm.of(classPath(), mainClass).options(moduleOptions());
        environment(hostsFile, name, address).forEach(jvm::environment);
        return jvm;
    }

    private String classPath() {
        return home.resolve("conf") + File.pathSeparator + home.resolve("jars") + "/*"
                + hadoopConfiguration
                        .map(directory -> File.pathSeparator + directory)
                        .orElse("");
    }

    private Map<String, String> environment(String hostsFile, String name, String address) {
        Map<String, String> all = new TreeMap<>();
        hadoopConfiguration.ifPresent(directory -> all.put("HADOOP_CONF_DIR", directory.toString()));
        all.putAll(Map.of(
                "SPARK_HOME",
                home.toString(),
                "SPARK_CONF_DIR",
                home.resolve("conf").toString(),
                "SPARK_SCALA_VERSION",
                "2.13",
                "SPARK_LOCAL_IP",
                address,
                "SPARK_LOCAL_HOSTNAME",
                name,
                "JAVA_TOOL_OPTIONS",
                toolOptions(hostsFile)));
        return all;
    }

    private String toolOptions(String hostsFile) {
        return "-Djava.net.preferIPv4Stack=true -Djdk.net.hosts.file=" + home.resolve(hostsFile);
    }

    private static String[] moduleOptions() {
        return Stream.concat(
                        OPENED_PACKAGES.stream().map(name -> "--add-opens=java.base/" + name + "=ALL-UNNAMED"),
                        Stream.of("-Dio.netty.tryReflectionSetAccessible=true"))
                .toArray(String[]::new);
    }
}
