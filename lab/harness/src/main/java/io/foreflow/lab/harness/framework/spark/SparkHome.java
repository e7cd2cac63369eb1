package io.foreflow.lab.harness.framework.spark;

import static io.foreflow.lab.harness.framework.HomeFiles.LOOPBACK;

import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.HomeFiles;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A {@code SPARK_HOME} made from Maven's jars, and the settings that send its traffic through the lab. */
final class SparkHome {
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
    private final Address master;

    SparkHome(Sandbox sandbox, HostLayout layout, Map<String, String> overrides) throws IOException {
        this.layout = layout;
        this.home = sandbox.directory("spark");
        this.master = sandbox.address();
        Files.createFile(home.resolve("RELEASE"));
        HomeFiles.linkJars("lab/workloads/spark", sandbox.directory("spark/jars"));
        Map<String, Object> settings = settings(sandbox, usesShuffleService(overrides));
        settings.putAll(overrides);
        Files.write(
                sandbox.directory("spark/conf").resolve("spark-defaults.conf"),
                settings.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + entry.getValue())
                        .toList());
        HomeFiles.writeHosts(home.resolve("hosts"), layout, LOOPBACK, layout::address);
        for (int host = 0; host < layout.hosts(); host++) {
            int from = host;
            HomeFiles.writeHosts(
                    home.resolve("hosts-" + layout.name(host)),
                    layout,
                    layout.address(host),
                    to -> layout.routeAddress(from, to));
        }
    }

    static boolean usesShuffleService(Map<String, String> overrides) {
        return Boolean.parseBoolean(overrides.getOrDefault(SERVICE_ENABLED, "true"));
    }

    Address master() {
        return master;
    }

    /** A process outside the emulated hosts, which reaches them all directly. */
    Jvm outside(String mainClass) {
        return jvm(mainClass, "hosts", "localhost", LOOPBACK);
    }

    /** A process on a host. Its children inherit its view of the other hosts. */
    Jvm on(int host, String mainClass) {
        return jvm(mainClass, "hosts-" + layout.name(host), layout.name(host), layout.address(host));
    }

    /** Writes a stand-in for the script that Spark's own distribution has, and returns its path. */
    Path writeSubmitScript() throws IOException {
        return HomeFiles.writeScript(
                home.resolve("spark-submit"),
                environment("hosts", "localhost", LOOPBACK),
                String.join(" ", moduleOptions()) + " -cp '" + classPath() + "' " + SparkInstallation.SUBMIT);
    }

    private Map<String, Object> settings(Sandbox sandbox, boolean usesService) {
        int scale = layout.scenario().scale();
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        Map<String, Object> settings = new TreeMap<>();
        settings.put("spark.master", "spark://" + master);
        // The shuffle service listens on every interface, and has no setting to stop it.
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
        // A second application's executor takes the next port.
        settings.put(
                "spark.blockManager.port", usesService ? layout.plainPorts().get(0) : layout.shufflePort());
        settings.put("spark.executor.memory", "1g");
        settings.put(
                "spark.executor.extraJavaOptions", EXECUTOR_OPTIONS + " -Djava.io.tmpdir=" + sandbox.directory("tmp"));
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
        return home.resolve("conf") + File.pathSeparator + home.resolve("jars") + "/*";
    }

    private Map<String, String> environment(String hostsFile, String name, String address) {
        return Map.of(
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
                "-Djava.net.preferIPv4Stack=true -Djdk.net.hosts.file=" + home.resolve(hostsFile));
    }

    private static String[] moduleOptions() {
        return Stream.concat(
                        OPENED_PACKAGES.stream().map(name -> "--add-opens=java.base/" + name + "=ALL-UNNAMED"),
                        Stream.of("-Dio.netty.tryReflectionSetAccessible=true"))
                .toArray(String[]::new);
    }
}
