package io.foreflow.lab.harness.storm;

import com.sun.management.UnixOperatingSystemMXBean;
import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Three controllers and the load processes, on this machine. */
final class LocalCluster {
    private static final int CONTROLLERS = 3;
    private static final int HOSTS_PER_LOAD = 2500;
    /** Two racks each, at the default size. */
    private static final int THREADS_MAX = 30;

    private static final int SPARE_FILES = 1000;
    /** What a played agent allocates from one storm to the next, with room to spare. */
    private static final int YOUNG_MEGABYTES_PER_HOST = 1;

    private static final int YOUNG_MIN_MEGABYTES = 128;
    private static final int STORM_MAX_MEGABYTES = 4096;

    /** A played agent keeps each live transfer's times, beside what its client keeps. */
    private static final int BYTES_PER_TRANSFER = 200;

    /** What it allocates in some five seconds of a night. */
    private static final int NIGHT_YOUNG_MEGABYTES_PER_HOST = 3;

    private final Path directory;
    private final List<Child> controllers = new ArrayList<>();
    private final List<Child> unstruck = new ArrayList<>();
    private final List<Child> loadProcesses = new ArrayList<>();

    LocalCluster(Sandbox sandbox, Topology topology, boolean relays, boolean tls, boolean night, long live)
            throws IOException {
        int hosts = topology.hosts().size();
        int cores = Runtime.getRuntime().availableProcessors();
        int loads = (hosts + HOSTS_PER_LOAD - 1) / HOSTS_PER_LOAD;
        requireFiles(Math.max(hosts, (relays ? 2 : 1) * CONTROLLERS * hosts / loads) + SPARE_FILES);
        StormClusterFiles layout = new StormClusterFiles(
                topology,
                Stream.generate(() ->
                                new StormClusterFiles.Replica(sandbox.address(), sandbox.address(), sandbox.address()))
                        .limit(CONTROLLERS)
                        .toList(),
                Stream.generate(sandbox::address).limit(loads).toList(),
                Math.max(1, Math.min(THREADS_MAX, cores) / loads),
                relays,
                tls);
        directory = sandbox.directory("cluster");
        layout.write(directory);
        for (int id = 0; id < CONTROLLERS; id++) {
            Jvm jvm = Jvm.foreflow("controller", "--config", directory.resolve(StormClusterFiles.controllerFile(id)));
            controllers.add(sandbox.start("controller" + id, forLatency(jvm, "controller/jvm.options", cores)));
        }
        unstruck.addAll(controllers);
        long liveMegabytes = (live * BYTES_PER_TRANSFER / loads) >> 20;
        for (int index = 0; index < loads; index++) {
            Jvm jvm = Jvm.foreflow("bench", "load", "--config", directory.resolve(StormClusterFiles.loadFile(index)));
            forLatency(jvm, "lab/storm-load.options", cores).options(heap(hosts / loads, night, liveMegabytes, cores));
            loadProcesses.add(sandbox.start("load" + index, jvm));
        }
    }

    private static String[] heap(int hosts, boolean night, long liveMegabytes, int cores) {
        int youngMegabytes = Math.max(
                YOUNG_MIN_MEGABYTES, hosts * (night ? NIGHT_YOUNG_MEGABYTES_PER_HOST : YOUNG_MEGABYTES_PER_HOST));
        return new String[] {
            "-XX:ParallelGCThreads=" + Math.min(16, cores),
            "-Xmn" + youngMegabytes + "m",
            "-Xms" + (youngMegabytes * 3 / 2 + liveMegabytes) + "m",
            "-Xmx" + (Math.max(STORM_MAX_MEGABYTES, youngMegabytes * 3 / 2) + liveMegabytes) + "m"
        };
    }

    Path clusterFile() {
        return directory.resolve(StormClusterFiles.CLUSTER_FILE);
    }

    void strike(int controller, LeaderFault fault) {
        Child victim = controllers.get(controller);
        unstruck.remove(victim);
        fault.strike(victim.process().toHandle());
    }

    Cores.Meter meterCores() {
        return new Cores.Meter(controllers, loadProcesses);
    }

    /** Throws, with the end of its log, if a process has died that was not struck. */
    void requireAlive() {
        requireLoadsAlive();
        deathsOf(unstruck).findFirst().ifPresent(LocalCluster::raise);
    }

    void requireLoadsAlive() {
        deathsOf(loadProcesses).findFirst().ifPresent(LocalCluster::raise);
    }

    /** A controller that dies under the load is a result, and no reason to withhold the others. */
    List<String> controllersDeaths() {
        return deathsOf(unstruck).map(LabFailure::getMessage).toList();
    }

    private static Stream<LabFailure> deathsOf(List<Child> children) {
        return children.stream()
                .filter(child -> !child.isAlive())
                .map(child ->
                        child.failure("ended with status " + child.process().exitValue()));
    }

    private static void raise(LabFailure failure) {
        throw failure;
    }

    /** As {@code ./foreflow} would run it, in place of the lab's lean defaults. */
    private static Jvm forLatency(Jvm jvm, String optionsFile, int cores) {
        String more = System.getenv().getOrDefault("FOREFLOW_JAVA_OPTS", "");
        return jvm.optimising()
                .options(
                        "-XX:-UseSerialGC",
                        "-XX:ActiveProcessorCount=" + cores,
                        "@" + Jvm.home().resolve(optionsFile))
                .options(Pattern.compile("\\S+")
                        .matcher(more)
                        .results()
                        .map(MatchResult::group)
                        .toArray(String[]::new));
    }

    private static void requireFiles(long needed) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() < needed) {
            throw new BadInputException("a process may open " + system.getMaxFileDescriptorCount()
                    + " files, and this many hosts need " + needed + "; raise 'ulimit -n' or lower --hosts");
        }
    }
}
