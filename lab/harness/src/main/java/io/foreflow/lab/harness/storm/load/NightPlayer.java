package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.plan.Reports;
import io.foreflow.lab.harness.storm.load.NightScore.Milestone;
import io.foreflow.lab.harness.storm.outcome.NightOutcome;
import io.foreflow.lab.harness.storm.outcome.Waits;
import io.foreflow.lab.harness.storm.workload.Applications;
import io.foreflow.lab.harness.storm.workload.Night;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays a night for the hosts of one event loop, which owns it. Reducers start when they are due, whatever has become of
 * earlier ones.
 */
final class NightPlayer {
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1) / SoftState.TURNS_PER_SECOND;

    private final EventLoop loop;
    private final NightScore score;

    private final Int2ObjectMap<NightHost> byHost = new Int2ObjectOpenHashMap<>();
    private final List<NightHost> hosts = new ArrayList<>();
    private final Int2ObjectMap<NightRack> racks = new Int2ObjectOpenHashMap<>();
    private @Nullable LagProbe probe;
    private @Nullable LagProbe openingProbe;
    private long openedNanos;
    private int nextToStart = Applications.WIDE;
    private int nextToEnd = Applications.WIDE;
    private long endNanos = Long.MAX_VALUE;
    private int nextReducer;
    private int firstUnheard;
    private long turns;
    private boolean closed;

    NightPlayer(EventLoop loop, Night night) {
        this.loop = loop;
        this.score = new NightScore(night);
    }

    NightHost addHost(int host, int rack, Reports reports, LiveTransfers transfers, Executor spareTime) {
        NightRack itsRack = racks.computeIfAbsent(rack, absent -> new NightRack(score, loop));
        NightHost added = new NightHost(host, rack, score, itsRack, reports, transfers, spareTime);
        byHost.put(host, added);
        hosts.add(added);
        return added;
    }

    /** The applications that the night begins with are running from now. */
    void open() {
        runApplications(0);
        openedNanos = System.nanoTime();
        openingProbe = new LagProbe(loop, openedNanos);
    }

    /** Starts and ends the small applications that are due by a time of the night. */
    private void runApplications(long nightNanos) {
        Applications applications = score.night.applications;
        for (; nextToStart < applications.firstStartingAfter(nightNanos); nextToStart++) {
            holdersOf(nextToStart).forEach(host -> host.hold(nextToStart));
        }
        for (; nextToEnd < applications.firstEndingAfter(nightNanos); nextToEnd++) {
            holdersOf(nextToEnd).forEach(host -> host.release(nextToEnd));
        }
    }

    private Stream<NightHost> holdersOf(int shuffle) {
        return IntStream.of(score.night.holdersOf(shuffle))
                .filter(byHost::containsKey)
                .mapToObj(byHost::get);
    }

    boolean isPlanned() {
        return racks.values().stream().allMatch(NightRack::isPlanned);
    }

    void overload(long fromNanos, long untilNanos) {
        if (!score.night.overload(fromNanos, untilNanos)) {
            throw new IllegalStateException("the order to double the load came too late");
        }
    }

    void begin(long originNanos) {
        score.startClock(originNanos);
        probe = new LagProbe(loop, originNanos);
        play();
    }

    private void play() {
        if (closed) {
            return;
        }
        long nowNanos = System.nanoTime();
        long nightNanos = score.nightNanos(nowNanos);
        // Once the night has ended, its last reducers may still wait for their shuffles' rows in a plan.
        runApplications(Math.min(nightNanos, endNanos));
        for (; dueNanos(nextReducer) <= nightNanos; nextReducer++) {
            NightHost host = byHost.get(score.night.start(nextReducer).host());
            if (host != null) {
                host.startReducer(nextReducer);
            }
        }
        for (; turns * ROUND_NANOS / hosts.size() <= nightNanos; turns++) {
            hosts.get((int) (turns % hosts.size())).takeTurn(nowNanos);
        }
        passHeardReducers(nightNanos);
        long wakeNanos = nightNanos + LagProbe.TICK_NANOS;
        for (int reducer = nextReducer; dueNanos(reducer) < wakeNanos; reducer++) {
            wakeNanos = byHost.containsKey(score.night.start(reducer).host()) ? dueNanos(reducer) : wakeNanos;
        }
        loop.schedule(this::play, wakeNanos - score.nightNanos(System.nanoTime()), TimeUnit.NANOSECONDS);
    }

    /** It keeps up with the night, since going through all at its end would hold this thread up until leases lapsed. */
    private void passHeardReducers(long beforeNanos) {
        while (dueNanos(firstUnheard) < beforeNanos && score.isHeardByAll(firstUnheard)) {
            firstUnheard++;
        }
    }

    /** No reducer starts from this time of the night on. */
    void endAt(long nightNanos) {
        endNanos = nightNanos;
    }

    /** Whether the night has ended, and every reducer is placed and acknowledged at these hosts. */
    boolean isSettled() {
        passHeardReducers(endNanos);
        return dueNanos(firstUnheard) >= endNanos
                && hosts.stream().allMatch(NightHost::isAnswered)
                && racks.values().stream().allMatch(NightRack::isAnswered);
    }

    /** Call it once every host is closed, with the time before the first was. */
    CompletableFuture<NightOutcome> finish(long nowNanos) {
        closed = true;
        int reducers = score.night.countBefore(endNanos);
        Waits heard = score.finish(Milestone.HEARD, reducers, nowNanos);
        Waits placed = score.finish(Milestone.PLACED, reducers, nowNanos);
        Waits acknowledged = score.finish(Milestone.ACKNOWLEDGED, reducers, nowNanos);
        return Objects.requireNonNull(probe, "the night has not begun")
                .finish(endNanos)
                .thenCombine(
                        Objects.requireNonNull(openingProbe)
                                .finish(Math.max(0, score.firstLapseNanos().orElse(nowNanos) - openedNanos)),
                        (lag, untilLapse) -> new NightOutcome(
                                heard,
                                placed,
                                acknowledged,
                                lag,
                                LongStream.of(untilLapse.micros()).max().orElse(0),
                                score.heardByRack,
                                score.advised));
    }

    private long dueNanos(int reducer) {
        long dueNanos = score.night.start(reducer).dueNanos();
        return dueNanos < endNanos ? dueNanos : Long.MAX_VALUE;
    }
}
