package io.foreflow.lab.harness.storm;

import io.foreflow.controller.node.ControllerStatus;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.storm.load.LoadAgent;
import io.foreflow.lab.harness.storm.outcome.NightOutcome;
import io.foreflow.lab.harness.storm.outcome.StormOutcome;
import io.foreflow.lab.harness.storm.workload.NightSpec;
import io.foreflow.lab.harness.storm.workload.StormSpec;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs storms, one after another, and the night around them. It asks nothing of any process while a storm is announced. */
final class StormRunner {
    /** For how long a night runs before its reducers are timed, while the ledger fills and code is compiled. */
    static final Duration LEAD_IN = Duration.ofSeconds(10);

    private static final int LEAD_IN_COLLECTIONS = 8;
    private static final Duration START_PATIENCE = Duration.ofMinutes(8);
    private static final Duration STORM_PATIENCE = Duration.ofSeconds(60);
    private static final Duration NIGHT_PATIENCE = Duration.ofSeconds(30);
    private static final Duration LEDGER_PATIENCE = Duration.ofSeconds(10);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long NOTICE_NANOS = LoadAgent.SIZES_LEAD_NANOS + TimeUnit.MILLISECONDS.toNanos(200);

    /** By then a storm of one instant is partly acknowledged, partly in the log, and partly on its way. */
    private static final long STRIKE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /**
     * One storm's results.
     *
     * @param leader as it was once the storm had settled, or null if no controller led for a long time
     */
    record Result(StormOutcome outcome, @Nullable ControllerStatus leader, boolean struck) {}

    private final Nodes nodes;
    private final long[] clockOffsetsNanos;
    private final Result atRest;
    private Runnable requireAlive;
    private OptionalLong nightBeganNanos = OptionalLong.empty();

    /** Returns once the controllers are ready and every agent has had a lease. */
    StormRunner(Nodes nodes, Optional<LocalCluster> local) {
        this.nodes = nodes;
        this.requireAlive = () -> local.ifPresent(LocalCluster::requireAlive);
        require("the controllers did not become ready", nodes::areControllersReady);
        require("the agents did not all get a lease", () -> nodes.isTrueOfAllLoads("/api/joined"));
        collectGarbage();
        // Leases that keep lapsing with no load are a result too.
        await(NIGHT_PATIENCE, () -> nodes.isTrueOfAllLoads("/api/settled"));
        this.clockOffsetsNanos = nodes.clockOffsetsNanos();
        this.atRest = new Result(tally(System.nanoTime()), leader().orElseThrow(StormRunner::noLeader), false);
        this.requireAlive = () -> local.ifPresent(LocalCluster::requireLoadsAlive);
    }

    /** How things stood before the first storm. */
    Result atRest() {
        return atRest;
    }

    /** Returns after the lead-in. Reducers go on starting until {@link #endNight}. */
    void beginNight(NightSpec night) {
        long noticeNanos = tellTimed("/api/night/open?" + night.toQuery());
        require("the night was not opened", () -> nodes.isTrueOfAllLoads("/api/prepared"));
        // If plans never come, the reducers will show it.
        await(NIGHT_PATIENCE, () -> nodes.isTrueOfAllLoads("/api/night/planned"));
        long startNanos = System.nanoTime() + noticeNanos;
        nodes.tellLoads(load -> "/api/night/begin?start_ns=" + (startNanos + clockOffsetsNanos[load]));
        nightBeganNanos = OptionalLong.of(startNanos);
        for (int part = 1; part <= LEAD_IN_COLLECTIONS; part++) {
            collectGarbage();
            sleepUntil(startNanos + LEAD_IN.toNanos() * part / LEAD_IN_COLLECTIONS);
        }
    }

    /** A load process's pause stops all its agents, and grows with the time since the last. */
    private void collectGarbage() {
        nodes.tellLoads(load -> "/api/collect");
        require("the load processes did not collect their garbage", () -> nodes.isTrueOfAllLoads("/api/prepared"));
    }

    /** For how long the night has run. */
    long nightNanos() {
        return System.nanoTime() - nightBeganNanos.orElseThrow();
    }

    /** Starts no more reducers, and waits for what is still on its way. */
    Result endNight() {
        long afterNanos = nightNanos();
        nodes.tellLoads(load -> "/api/night/end?after_ns=" + afterNanos);
        await(NIGHT_PATIENCE, () -> nodes.isTrueOfAllLoads("/api/night/settled"));
        return new Result(tally(System.nanoTime()), nodes.leader().orElse(null), false);
    }

    /** Ends the night's transfers, so that only the storms' stay in the ledger. */
    NightOutcome closeNight() {
        nodes.tellLoads(load -> "/api/night/close");
        require("the night was not tallied", () -> nodes.isTrueOfAllLoads("/api/night/closed"));
        nightBeganNanos = OptionalLong.empty();
        return nodes.collect("/api/night/outcome", NightOutcome.class, NightOutcome::plus);
    }

    /** {@code strike} is given the leader's number, in the middle of the storm. */
    Result run(StormSpec storm, Optional<IntConsumer> strike) {
        long noticeNanos = tellTimed("/api/prepare?" + storm.toQuery());
        require("the storm was not prepared", () -> nodes.isTrueOfAllLoads("/api/prepared"));
        Optional<Runnable> blow = strike.flatMap(action -> leader().map(leader -> () -> action.accept(leader.id())));
        long startNanos = System.nanoTime() + noticeNanos;
        nodes.tellLoads(load -> "/api/begin?start_ns=" + (startNanos + clockOffsetsNanos[load]));
        long originNanos = startNanos;
        if (blow.isPresent()) {
            sleepUntil(startNanos + storm.spreadNanos() / 2 + STRIKE_DELAY_NANOS);
            originNanos = System.nanoTime();
            blow.get().run();
        }
        sleepUntil(startNanos + storm.spreadNanos() + LoadAgent.COMPLETION_MARGIN_NANOS);
        StormOutcome outcome = settle(originNanos);
        if (nightBeganNanos.isEmpty()) {
            awaitLedger(outcome.live());
        }
        return new Result(outcome, leader().orElse(null), blow.isPresent());
    }

    /** Returns the leader's state once it holds this many transfers, or once it has had time enough. */
    Optional<ControllerStatus> awaitLedger(long transfers) {
        await(LEDGER_PATIENCE, () -> nodes.leader()
                .filter(leader -> leader.liveTransfers() == transfers)
                .isPresent());
        return nodes.leader();
    }

    /**
     * Returns how much notice the loads need of a start, since a late one would count as latency. Without TLS an order first
     * reads every socket of the machine.
     */
    private long tellTimed(String uri) {
        long toldNanos = System.nanoTime();
        nodes.tellLoads(load -> uri);
        return 2 * (System.nanoTime() - toldNanos) + NOTICE_NANOS;
    }

    /** A lease may lapse between settling and tallying, so that is tried again. What never settles shows in the counts. */
    private StormOutcome settle(long originNanos) {
        long startedNanos = System.nanoTime();
        StormOutcome outcome;
        do {
            await(
                    STORM_PATIENCE.minusNanos(System.nanoTime() - startedNanos),
                    () -> nodes.isTrueOfAllLoads("/api/settled"));
            outcome = tally(originNanos);
        } while (!outcome.isSettled() && pause(startedNanos, STORM_PATIENCE));
        return outcome;
    }

    private StormOutcome tally(long originNanos) {
        nodes.tellLoads(load -> "/api/tally?origin_ns=" + (originNanos + clockOffsetsNanos[load]));
        require("the storm was not tallied", () -> nodes.isTrueOfAllLoads("/api/tallied"));
        return nodes.collect("/api/outcome", StormOutcome.class, StormOutcome::plus);
    }

    private Optional<ControllerStatus> leader() {
        long startedNanos = System.nanoTime();
        Optional<ControllerStatus> leader = nodes.leader();
        while (leader.isEmpty() && pause(startedNanos, STORM_PATIENCE)) {
            leader = nodes.leader();
        }
        return leader;
    }

    private static LabFailure noLeader() {
        return new LabFailure("no controller leads");
    }

    private void require(String failure, BooleanSupplier condition) {
        if (!await(START_PATIENCE, condition)) {
            throw new LabFailure(failure + " within " + START_PATIENCE.toSeconds() + " s");
        }
    }

    private boolean await(Duration patience, BooleanSupplier condition) {
        long startedNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (!pause(startedNanos, patience)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether there is time for another try. */
    private boolean pause(long startedNanos, Duration patience) {
        requireAlive.run();
        LockSupport.parkNanos(POLL_NANOS);
        return System.nanoTime() - startedNanos < patience.toNanos();
    }

    private static void sleepUntil(long deadlineNanos) {
        while (deadlineNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }
}
