package io.foreflow.lab.harness.framework.hadoop;

import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The configuration of a YARN cluster that fits on one machine. */
final class HadoopSettings {
    private static final int CONTAINER_MEGABYTES = 512;
    private static final String HEAP = "-Xmx384m";

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final Map<String, Object> settings = new TreeMap<>();

    HadoopSettings(Sandbox sandbox, HostLayout layout, String classPath) throws IOException {
        this.sandbox = sandbox;
        this.layout = layout;
        settings.put("fs.defaultFS", "file:///");
        settings.put("hadoop.tmp.dir", sandbox.directory("hadoop/tmp"));
        addYarn();
        pinMaps();
        addMapReduce(classPath, layout.scenario());
        addQuickRecovery();
    }

    Map<String, Object> forAll() {
        return new TreeMap<>(settings);
    }

    Map<String, Object> forHost(int host, String javaOptions) {
        Map<String, Object> own = forAll();
        String name = layout.name(host);
        own.put("yarn.nodemanager.admin-env.JAVA_TOOL_OPTIONS", javaOptions);
        own.put("yarn.nodemanager.hostname", name);
        for (String service : List.of("address", "localizer.address", "webapp.address")) {
            own.put("yarn.nodemanager." + service, name + ":" + sandbox.port());
        }
        own.put(
                "yarn.nodemanager.local-dirs",
                layout.disks(host).stream().map(Path::toString).collect(Collectors.joining(",")));
        own.put("yarn.nodemanager.log-dirs", layout.logs(host));
        return own;
    }

    private void addYarn() {
        settings.put("yarn.resourcemanager.hostname", "localhost");
        for (String service : List.of("", "scheduler.", "resource-tracker.", "admin.", "webapp.")) {
            settings.put("yarn.resourcemanager." + service + "address", "localhost:" + sandbox.port());
        }
        settings.put("yarn.node-attribute.fs-store.root-dir", "file://" + sandbox.directory("hadoop/attributes"));
        settings.put("yarn.resourcemanager.nodemanagers.heartbeat-interval-ms", 100);
        settings.put("yarn.resourcemanager.connect.retry-interval.ms", 500);
        settings.put("yarn.scheduler.minimum-allocation-mb", CONTAINER_MEGABYTES);
        settings.put("yarn.scheduler.capacity.root.queues", "default");
        settings.put("yarn.scheduler.capacity.root.default.capacity", 100);
        settings.put("yarn.scheduler.capacity.maximum-am-resource-percent", 0.5);
        settings.put("yarn.nodemanager.aux-services", "mapreduce_shuffle");
        settings.put(
                "yarn.nodemanager.resource.memory-mb",
                CONTAINER_MEGABYTES * layout.scenario().cluster().reduceSlots());
        // Its monitor reads every process's entry in /proc, and each emulated host has one.
        settings.put("yarn.nodemanager.container-monitor.enabled", false);
        settings.put("yarn.nodemanager.disk-health-checker.max-disk-utilization-per-disk-percentage", 100);
        // Containers get a fresh environment, and the sandbox finds its processes by theirs.
        settings.put("yarn.nodemanager.env-whitelist", "JAVA_HOME,HADOOP_CONF_DIR,PATH,LANG,FOREFLOW_SANDBOX");
    }

    /**
     * A map runs where the scenario says, so that every policy loads the same disks. YARN gives up on a host after a few
     * heartbeats, but can be made to hold out for a rack, so it is told that each host is one.
     */
    private void pinMaps() throws IOException {
        List<String> racks = IntStream.range(0, layout.hosts())
                .mapToObj(host -> layout.address(host) + " /" + layout.name(host))
                .toList();
        settings.put("net.topology.node.switch.mapping.impl", "org.apache.hadoop.net.TableMapping");
        settings.put(
                "net.topology.table.file.name",
                Files.write(sandbox.directory("hadoop").resolve("racks"), racks));
        settings.put("yarn.scheduler.capacity.rack-locality-additional-delay", 300 * layout.hosts());
    }

    private void addMapReduce(String classPath, Scenario scenario) {
        settings.put("mapreduce.framework.name", "yarn");
        settings.put("mapreduce.application.classpath", "$HADOOP_CONF_DIR," + classPath);
        // There is no history server. Hadoop ignores an empty value, but not one that expands to nothing.
        settings.put("mapreduce.jobhistory.address", "${env.NO_SUCH_VARIABLE:-}");
        settings.put("mapreduce.client.completion.pollinterval", 100);
        settings.put("yarn.app.mapreduce.am.staging-dir", sandbox.directory("hadoop/staging"));
        settings.put("yarn.app.mapreduce.am.resource.mb", CONTAINER_MEGABYTES);
        settings.put("yarn.app.mapreduce.am.command-opts", HEAP);
        settings.put("yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms", 200);
        for (String task : List.of("map", "reduce")) {
            settings.put("mapreduce." + task + ".memory.mb", CONTAINER_MEGABYTES);
            settings.put("mapreduce." + task + ".java.opts", HEAP);
            // Every policy then moves the same bytes.
            settings.put("mapreduce." + task + ".speculative", false);
        }
        settings.put("mapreduce.task.io.sort.mb", 32);
        settings.put("mapreduce.shuffle.port", layout.mapReducePort());
        settings.put("mapreduce.shuffle.max.threads", HostLayout.SERVER_THREADS);
        // Only reducers go through the fabric. The NodeManager puts its own name in.
        settings.put(
                "mapreduce.admin.reduce.child.java.opts",
                "-Djdk.net.hosts.file=" + sandbox.directory("hadoop").resolve("hosts-{{NM_HOST}}"));
        settings.put(
                "mapreduce.job.reduce.slowstart.completedmaps",
                scenario.framework().slowstart());
        settings.put(
                "mapreduce.reduce.shuffle.parallelcopies", scenario.framework().parallelFetches());
    }

    /** So that a host's or a switch's outage costs seconds. Every policy gets it. */
    private void addQuickRecovery() {
        settings.put("mapreduce.reduce.shuffle.connect.timeout", 5000);
        settings.put("mapreduce.reduce.shuffle.fetch.retry.enabled", true);
        settings.put("mapreduce.reduce.shuffle.retry-delay.max.ms", 3000);
    }
}
