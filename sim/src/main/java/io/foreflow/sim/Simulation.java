package io.foreflow.sim;

import io.foreflow.report.RunReport;
import io.foreflow.scenario.Bound;
import io.foreflow.scenario.Policy;
import io.foreflow.scenario.Scenario;
import io.foreflow.scenario.Workload;
import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.fetch.Cache;
import io.foreflow.sim.fetch.Transport;
import io.foreflow.sim.flow.Network;
import io.foreflow.sim.jobs.Night;
import io.foreflow.sim.policy.Deployment;
import io.foreflow.sim.policy.Tuning;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One policy's night in simulated time. The same arguments give the same report. One thread runs it, once. */
public final class Simulation {
    /** Results move by well under 1% between this and a hundredth of it; see docs/simulator.md. */
    public static final Duration TOLERANCE = Duration.ofMillis(1);

    private static final long WATCH_NANOS = 1_000_000_000;
    /** A night in which nothing has moved for this long, and nothing is due to change, has failed. */
    private static final long STUCK_NANOS = 120 * WATCH_NANOS;

    /** How far a run has got. */
    public record Progress(double simulatedSeconds, double deliveredShare) {}

    private final Clock clock = new Clock();
    private final Workload workload;
    private final long expectedBytes;
    private final Policy policy;
    private final Network network;
    private final Transport transport;
    private final Deployment deployment;
    private final Night night;
    private final Mishaps mishaps;
    private final LoadRecorder loads;
    private long lastWorkNanos;
    private long lastDeliveredBytes;
    private volatile Progress progress = new Progress(0, 0);

    /** @param tolerance how far a link with one flow may run ahead of the exact model, or behind it */
    public Simulation(Scenario scenario, Policy policy, Tuning tuning, Duration tolerance) {
        this.workload = Workload.of(scenario);
        this.expectedBytes = workload.bytes();
        this.policy = policy;
        network = new Network(clock, scenario.cluster(), tolerance);
        transport = new Transport(clock, network, scenario.seed());
        deployment = new Deployment(policy, tuning, workload, clock, transport);
        night = new Night(clock, workload, transport, deployment.gates());
        mishaps = new Mishaps(clock, transport, night, deployment.controller(), scenario.events());
        loads = new LoadRecorder(clock, network);
    }

    /** Call before {@link #run}. */
    public void writeTimelineTo(PrintWriter out) {
        new Timeline(clock, transport, out).start();
    }

    /** Any thread may ask. */
    public Progress progress() {
        return progress;
    }

    public RunReport run() {
        night.begin();
        clock.every(WATCH_NANOS, this::watch);
        while (!night.isOver() && clock.nowNanos() - lastWorkNanos < STUCK_NANOS) {
            clock.step();
        }
        List<RunReport.JobSpan> jobs = night.close();
        return new RunReport(
                policy.toString(),
                Bound.of(workload.scenario()).seconds(),
                jobs,
                new RunReport.Delivery(expectedBytes, night.deliveredBytes(), 0, transport.fetchWaitMaxSeconds()),
                deployment.prediction(),
                transport.placement(mishaps.fallbackMs()),
                List.of(),
                true,
                counts(),
                loads.loads());
    }

    private void watch() {
        long deliveredBytes = night.deliveredBytes();
        if (deliveredBytes != lastDeliveredBytes || !mishaps.areOver() || night.isWorking() || network.isWorking()) {
            lastWorkNanos = clock.nowNanos();
        }
        lastDeliveredBytes = deliveredBytes;
        progress = new Progress(clock.nowSeconds(), (double) deliveredBytes / (double) Math.max(1, expectedBytes));
    }

    private Map<String, Number> counts() {
        Map<String, Number> counts = new LinkedHashMap<>();
        deployment.liveTransfersPeak().ifPresent(peak -> counts.put("live_transfers_peak", peak));
        counts.put("read_ahead_bytes", overCaches(Cache::readBytes));
        counts.put("read_ahead_unused_bytes", overCaches(Cache::unusedBytes));
        return counts;
    }

    private long overCaches(ToLongFunction<Cache> figure) {
        return IntStream.range(0, network.cluster().hosts())
                .mapToObj(transport::cache)
                .mapToLong(figure)
                .sum();
    }
}
