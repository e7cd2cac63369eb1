package io.foreflow.lab.harness.storm;

import com.sun.management.UnixOperatingSystemMXBean;
import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.storm.load.RackKind;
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
    private static final int SPARE_FILES = 1000;

    /** Each of a thread's racks hears of a beat only once those before it have. */
    private static final int SWARM_RACKS_PER_THREAD = 5;

    private static final int SWARM_THREADS_MAX = 20;
    private static final int CLIENTS_THREADS_MAX = 24;

    private static final int HEAP_MIN_MEGABYTES = 384;

    /** What swarm hosts keep, and what they allocate in some seconds of a night. A real client takes twice as much. */
    private static final int MEGABYTES_PER_TWO_HOSTS = 4;

    /** A played agent keeps each live transfer's times, beside what its receiver keeps. */
    private static final int BYTES_PER_TRANSFER = 100;

    private final Path directory;
    private final List<Child> controllers = new ArrayList<>();
    private final List<Child> unstruck = new ArrayList<>();
    private final List<Child> loadProcesses = new ArrayList<>();

    LocalCluster(Sandbox sandbox, Topology topology, List<RackKind> kinds, boolean tls, long live) throws IOException {
        int hosts = topology.hosts().size();
        requireFiles((long) CONTROLLERS * (kinds.contains(RackKind.DIRECT) ? hosts + kinds.size() : 2 * kinds.size())
                + SPARE_FILES);
        List<StormClusterFiles.Load> loads = new ArrayList<>();
        StormClusterFiles.racksByKind(kinds)
                .forEach((kind, racks) -> loads.add(
                        new StormClusterFiles.Load(sandbox.address(), kind, racks, threadsFor(kind, racks.size()))));
        List<StormClusterFiles.Replica> replicas = Stream.generate(
                        () -> new StormClusterFiles.Replica(sandbox.address(), sandbox.address(), sandbox.address()))
                .limit(CONTROLLERS)
                .toList();
        directory = sandbox.directory("cluster");
        new StormClusterFiles(topology, replicas, loads, sandbox.address(), tls).write(directory);

        String[] operatorsOptions = Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("FOREFLOW_JAVA_OPTS", ""))
                .results()
                .map(MatchResult::group)
                .toArray(String[]::new);
        for (int id = 0; id < CONTROLLERS; id++) {
            Path file = directory.resolve(StormClusterFiles.controllerFile(id));
            Jvm jvm = Jvm.withOptionsOf("controller/jvm.options", "controller", "--config", file);
            controllers.add(sandbox.start("controller" + id, jvm.options(operatorsOptions)));
        }
        unstruck.addAll(controllers);
        for (int index = 0; index < loads.size(); index++) {
            StormClusterFiles.Load load = loads.get(index);
            long megabytesOfAll = (long) hosts * MEGABYTES_PER_TWO_HOSTS / (load.kind() == RackKind.SWARM ? 2 : 1)
                    + ((live * BYTES_PER_TRANSFER) >> 20);
            long megabytes = HEAP_MIN_MEGABYTES + megabytesOfAll * load.racks().size() / kinds.size();
            Path file = directory.resolve(StormClusterFiles.loadFile(index));
            Jvm jvm = Jvm.withOptionsOf("lab/storm-load.options", "bench", "load", "--config", file);
            // Under a leader that has collapsed, what waits for it piles up.
            jvm.options(
                    "-Xms" + megabytes + "m", "-Xmx" + 2 * megabytes + "m", "-XX:SoftMaxHeapSize=" + megabytes + "m");
            loadProcesses.add(sandbox.start("load" + index, jvm));
        }
    }

    private static int threadsFor(RackKind kind, int racks) {
        return kind == RackKind.SWARM
                ? Math.min(SWARM_THREADS_MAX, 1 + racks / SWARM_RACKS_PER_THREAD)
                : CLIENTS_THREADS_MAX;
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

    private static void requireFiles(long needed) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() < needed) {
            throw new BadInputException("a process may open " + system.getMaxFileDescriptorCount()
                    + " files, and this many hosts need " + needed + "; raise 'ulimit -n' or lower --hosts");
        }
    }
}
