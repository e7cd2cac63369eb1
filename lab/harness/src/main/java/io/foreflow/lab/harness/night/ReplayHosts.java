package io.foreflow.lab.harness.night;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.contract.ReplayConfig;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.ServerOptions;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;

/** How the processes that stand in for Spark's workers are configured and started. */
public final class ReplayHosts {
    private static final long BUFFERS_MIN_BYTES = 1L << 30;

    private ReplayHosts() {}

    public static String nameOf(int host) {
        return "host" + host;
    }

    public static ReplayConfig config(HostLayout layout, int host, Path scenario, Address driver, Path history) {
        return new ReplayConfig(
                host,
                layout.name(host),
                scenario,
                driver,
                new Address(layout.address(host), layout.shufflePort()),
                HostLayout.SERVER_THREADS,
                IntStream.range(0, layout.hosts())
                        .mapToObj(to -> new Address(layout.routeAddress(host, to), layout.shufflePort()))
                        .toList(),
                layout.disks(host),
                layout.logs(host),
                layout.places().tls(new NodeId(NodeId.Role.AGENT, host)),
                Optional.of(history));
    }

    /** After {@code scale}. */
    public static long largestBlockBytes(Scenario scenario) {
        return Workload.scaled(scenario).jobs().stream()
                .mapToLong(ReplayHosts::largestBlockBytes)
                .max()
                .orElse(0);
    }

    private static long largestBlockBytes(Job job) {
        long outputBytes =
                IntStream.range(0, job.maps()).mapToLong(job::outputBytes).max().orElse(0);
        double share = IntStream.range(0, job.reducers())
                .mapToDouble(job::reducerShare)
                .max()
                .orElse(0);
        return (long) Math.ceil((double) outputBytes * share);
    }

    /** Spark's client holds each open fetch's whole block, and a copy while it is checked. */
    public static Jvm jvm(Path config, Scenario scenario, ServerOptions server) {
        long buffersBytes = largestBlockBytes(scenario)
                * scenario.cluster().reduceSlots()
                * scenario.framework().parallelFetches();
        long limitBytes = BUFFERS_MIN_BYTES + 2 * buffersBytes;
        return Jvm.module("lab/workloads/replay", "io.foreflow.lab.replay.ReplayHost")
                .options(
                        "-Xmx" + limitBytes / 1024 + "k",
                        "-Xmn24m",
                        "-XX:MaxDirectMemorySize=" + limitBytes,
                        "-Dorg.slf4j.simpleLogger.log.org.apache.spark=off")
                .options(server.toJvm())
                .arguments(config);
    }
}
