package io.foreflow.agent.session;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.measure.FetchMeter;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.server.Cache;
import io.foreflow.common.model.Block;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.plan.Observer;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the pure scheduler and every {@link Source} of requests, and knows no socket. It keeps the scheduler's
 * clock, lets it advance after each batch of events, and then gives a turn to each connection that it has touched. The event
 * loop owns it, and nothing calls it from within one of the scheduler's actions.
 */
public final class Session {
    /** Connections' turns, or the scheduler's, before sockets and timers have theirs. */
    static final int TURNS_MAX = 512;

    private static final long TURNS_NANOS_MAX = 5_000_000;
    private static final long SAMPLE_NANOS = 30_000_000;
    /** With less, a few running maps can fill the page cache before any of their outputs shows that. */
    private static final long PLENTY_BYTES = 1_000_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    private static final long NO_ALARM = Long.MIN_VALUE;

    private final Timers timers;
    /** Takes the DSCP marks off all sockets at once. Steering alone does not, and misses those that are between fetches. */
    private final Runnable clearMarks;

    private final FetchCounts counts = new FetchCounts();
    /** The connections that have something open. The others cost nothing, however many there are. */
    private final Set<ServedConnection> busy = new ReferenceLinkedOpenHashSet<>();

    private final ReferenceLinkedOpenHashSet<ServedConnection> wantingTurn = new ReferenceLinkedOpenHashSet<>();
    private final SchedulerActions actions;
    private final GuardedScheduler scheduler;
    private final SchedulerNews news;
    private final Adapter adapter;
    private final FetchMeter meter;
    private final LongestTurn longestTurn;

    private Mode mode = Mode.ACTIVE;
    private Trial trial = Trial.ALL;
    private long nowNanos;
    private long alarmNanos = NO_ALARM;
    private boolean settleRequested;

    /** {@code memoryMaxBytes} is the most that reading ahead may take, however much is spare. */
    public Session(
            Timers timers,
            long memoryMaxBytes,
            Cache cache,
            Runnable clearMarks,
            Function<HostScheduler.Actions, HostScheduler> newScheduler,
            Function<Observer, Adapter> newAdapter) {
        this.timers = timers;
        this.clearMarks = clearMarks;
        this.nowNanos = timers.nanoTime();
        this.longestTurn = new LongestTurn(nowNanos);
        this.meter = new FetchMeter(shuffle -> mode == Mode.PASS_THROUGH || !trial.includes(shuffle), nowNanos);
        this.actions = new SchedulerActions(this, timers, cache, memoryMaxBytes);
        this.scheduler = new GuardedScheduler(newScheduler.apply(actions), () -> timers.execute(this::applyActivity));
        this.news = new SchedulerNews(this, scheduler, meter);
        this.adapter = newAdapter.apply(news);
    }

    public void start() {
        adapter.watch();
        sampleLater();
    }

    /** The client is named by its number in the topology, or is {@link io.foreflow.agent.scheduler.Fetch#UNKNOWN_HOST}. */
    public ServedConnection connected(int clientHost, Source source) {
        return new ServedConnection(this, clientHost, source);
    }

    public Mode mode() {
        return mode;
    }

    public void setMode(Mode mode) {
        this.mode = mode;
        meter.beganPassingThrough();
        applyActivity();
    }

    public Trial trial() {
        return trial;
    }

    public void setTrial(Trial next) {
        Trial before = trial;
        trial = next;
        meter.beganPassingThrough();
        if (!next.equals(before)) {
            news.trialChanged(before, readClock());
        }
    }

    /** The server sent these blocks without the scheduler hearing of their requests. */
    public void sentEarlier(List<Block> blocks) {
        if (!blocks.isEmpty()) {
            scheduler.sentEarlier(blocks, heard(nowNanos));
        }
    }

    /** Whether it holds, steers and reads ahead. */
    public boolean isActive() {
        return mode == Mode.ACTIVE && !scheduler.hasFailed();
    }

    public Guidance guidance() {
        return news;
    }

    public HostScheduler.Actions actions() {
        return actions;
    }

    public GuardedScheduler scheduler() {
        return scheduler;
    }

    public Adapter adapter() {
        return adapter;
    }

    public FetchMeter meter() {
        return meter;
    }

    public FetchCounts counts() {
        return counts;
    }

    public int heldRequests() {
        return busy.stream().mapToInt(connection -> connection.open.countHeld()).sum();
    }

    /** In about the last minute. */
    public long longestTurnNanos() {
        return longestTurn.nanos();
    }

    /** As of the last {@link #readClock}. */
    public long nowNanos() {
        return nowNanos;
    }

    /** A source calls it before each batch of events, so that one read of many small messages costs one reading. */
    public long readClock() {
        nowNanos = timers.nanoTime();
        return nowNanos;
    }

    Set<ServedConnection> busyConnections() {
        return busy;
    }

    /** Puts every fetch back on default routing. */
    void unsteerAll() {
        clearMarks.run();
        busy.forEach(connection -> connection.answers().unsteer());
    }

    void heldTooLong(OpenRequest open) {
        if (Long.bitCount(++counts.heldTooLong) == 1) {
            LOG.warn(
                    "The scheduler has not released a request in {} s, so it goes anyway ({} so far)",
                    TimeUnit.NANOSECONDS.toSeconds(nowNanos - open.arrivalNanos),
                    counts.heldTooLong);
        }
    }

    void wantsTurn(ServedConnection connection) {
        if (wantingTurn.add(connection)) {
            busy.add(connection);
            requestSettle();
        }
    }

    /** The scheduler is about to hear of an event. Returns its time, which never runs backwards, whichever clock reading came first. */
    long heard(long eventNanos) {
        nowNanos = eventNanos - nowNanos > 0 ? eventNanos : nowNanos;
        requestSettle();
        return nowNanos;
    }

    /** Brings connections and the cache into line with {@link #isActive}. */
    private void applyActivity() {
        readClock();
        if (!isActive()) {
            actions.stop();
        }
        busy.forEach(connection -> connection.answers().applySteering());
        clearMarks.run();
        busy.forEach(this::wantsTurn);
    }

    private void sampleLater() {
        long dueNanos = timers.nanoTime() + SAMPLE_NANOS;
        timers.after(SAMPLE_NANOS, () -> {
            longestTurn.timerRan(dueNanos, readClock());
            for (ServedConnection connection : List.copyOf(busy)) {
                if (!connection.tick() && !wantingTurn.contains(connection)) {
                    busy.remove(connection);
                }
            }
            boolean relaxed = scheduler.hasNothingToGain() && actions.memoryBytes() >= PLENTY_BYTES;
            adapter.setRelaxed(relaxed, relaxed && !scheduler.expectsTransfers(nowNanos));
            requestSettle();
            sampleLater();
        });
    }

    private void requestSettle() {
        if (!settleRequested) {
            settleRequested = true;
            timers.execute(this::settle);
        }
    }

    /** Work that is left when the budget is spent waits for sockets and timers, so that no lease lapses behind it. */
    private void settle() {
        long beganNanos = readClock();
        for (int turn = 0; turn < TURNS_MAX && nowNanos - beganNanos < TURNS_NANOS_MAX; turn++) {
            if (!wantingTurn.isEmpty()) {
                wantingTurn.removeFirst().takeTurn();
                continue;
            }
            long delayNanos = scheduler.advance(nowNanos);
            if (wantingTurn.isEmpty() && delayNanos == 0) {
                break;
            } else if (wantingTurn.isEmpty()) {
                settleRequested = false;
                setAlarm(delayNanos);
                return;
            }
            readClock();
        }
        timers.afterIo(this::settle);
    }

    private void setAlarm(long delayNanos) {
        // The next sample comes in time for any longer delay.
        long dueNanos = nowNanos + delayNanos;
        if (delayNanos < SAMPLE_NANOS && (alarmNanos == NO_ALARM || dueNanos - alarmNanos < 0)) {
            alarmNanos = dueNanos;
            timers.after(delayNanos, () -> {
                alarmNanos = alarmNanos == dueNanos ? NO_ALARM : alarmNanos;
                requestSettle();
            });
        }
    }
}
