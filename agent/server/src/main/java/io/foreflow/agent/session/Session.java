package io.foreflow.agent.session;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.measure.FetchMeter;
import io.foreflow.agent.measure.RecentLongest;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.server.Cache;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Observer;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the pure scheduler and the hooks, and knows no socket. It keeps the scheduler's clock, and lets it advance
 * after each batch of events. The event
 * loop owns it, and nothing calls it from within one of the scheduler's actions.
 */
public final class Session {

    /**
     * All that is periodic shares this tick, since on a busy host a waking costs far more than its work. With it, the hooks' lease
     * outlasts a turn of the loop, or a collection, of over 100 ms.
     */
    public static final long TICK_NANOS = 40_000_000;

    /** While no fetch is followed and no hook has a lease. The disks are looked at this often anyway. */
    public static final long RESTING_TICK_NANOS = 250_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    private static final long NO_ALARM = Long.MIN_VALUE;

    private final Timers timers;
    /** Takes the DSCP marks off all sockets at once. Steering alone does not, and misses those that are between fetches. */
    private final Runnable clearMarks;

    private final FetchCounts counts = new FetchCounts();
    /** The connections that have something open. The others cost nothing, however many there are. */
    final Set<ServedConnection> busy = new ReferenceLinkedOpenHashSet<>();

    private final SchedulerActions actions;
    private final SchedulerGuard guard;
    private final HostScheduler scheduler;
    private final SchedulerNews news;
    private final Adapter adapter;
    private final FetchMeter meter;
    private final LongWaits longWaits;

    /**
     * The longest that the event loop has kept a timer waiting, whether for its own work, a collection or a pause. Every lease
     * that the agent keeps is renewed by such a timer.
     */
    private final RecentLongest longestTurn;

    private Mode mode = Mode.ACTIVE;
    private Trial trial = Trial.ALL;
    private long nowNanos;
    private long alarmNanos = NO_ALARM;
    private boolean settleRequested;
    private Runnable onTick = () -> {};
    private BooleanSupplier needsTicks = () -> true;
    private long tickNanos = TICK_NANOS;
    private long ticks;

    public Session(
            Timers timers,
            Cache cache,
            Runnable clearMarks,
            Function<HostScheduler.Actions, HostScheduler> newScheduler,
            Function<Observer, Adapter> newAdapter) {
        this.timers = timers;
        this.clearMarks = clearMarks;
        this.nowNanos = timers.nanoTime();
        this.longestTurn = new RecentLongest(nowNanos);
        this.meter = new FetchMeter(shuffle -> mode == Mode.PASS_THROUGH || !trial.includes(shuffle), nowNanos);
        this.actions = new SchedulerActions(this, timers, cache);
        this.guard = new SchedulerGuard(newScheduler.apply(actions), () -> timers.execute(this::applyActivity));
        this.scheduler = guard.guarded;
        this.longWaits = new LongWaits(scheduler, nowNanos);
        this.news = new SchedulerNews(this, scheduler, meter);
        this.adapter = newAdapter.apply(news);
    }

    /** {@code onTick} runs at each tick. */
    public void start(Runnable onTick) {
        this.onTick = onTick;
        adapter.watch();
        tickLater();
    }

    /** It is asked after each batch of events during a rest, which it then ends at once. */
    public void restUnless(BooleanSupplier needsTicks) {
        this.needsTicks = needsTicks;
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
            for (ServedConnection connection : busy) {
                List.copyOf(connection.held).forEach(fetch -> fetch.owner.releaseIfOutOfTrial());
            }
        }
    }

    /** The server sent these blocks without the scheduler hearing of their requests. */
    public void sentEarlier(List<Block> blocks) {
        if (!blocks.isEmpty()) {
            scheduler.sentEarlier(blocks, heard());
        }
    }

    /** Whether it holds, steers and reads ahead. */
    public boolean isActive() {
        return mode == Mode.ACTIVE && guard.problem().isEmpty();
    }

    /** On which disks the agent cannot read shuffles ahead. Safe from any thread. */
    public Optional<String> loadProblem() {
        return actions.loads.describe("the agent cannot open or read their files on disk %s. Run foreflow doctor");
    }

    public HostScheduler.Actions actions() {
        return actions;
    }

    public SchedulerGuard guard() {
        return guard;
    }

    public HostScheduler scheduler() {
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

    /** Whether the scheduler follows any fetch, or has just done so. */
    public boolean isFollowingFetches() {
        return !busy.isEmpty();
    }

    public int heldRequests() {
        return busy.stream().mapToInt(connection -> connection.held.size()).sum();
    }

    /** In about the last minute. */
    public long longestTurnNanos() {
        return longestTurn.nanos();
    }

    /** As of the last {@link #readClock}. */
    public long nowNanos() {
        return nowNanos;
    }

    /** Call it before each batch of events, so that one read of many small messages costs one reading. */
    public long readClock() {
        nowNanos = timers.nanoTime();
        return nowNanos;
    }

    /** The controller's lease is over. Falling back does not rest on the scheduler remembering every fetch that it steered. */
    public void lapsed(long eventNanos) {
        long heardNanos = heard(eventNanos);
        clearMarks.run();
        busy.forEach(connection -> connection.fetches().forEach(fetch -> connection.steer(fetch, Steering.DEFAULT)));
        scheduler.lapsed(heardNanos);
    }

    void heldTooLong(long heldNanos) {
        if (Long.bitCount(++counts.heldTooLong) == 1) {
            LOG.warn(
                    "The scheduler has not released a request in {} s, so it goes anyway ({} so far)",
                    TimeUnit.NANOSECONDS.toSeconds(heldNanos),
                    counts.heldTooLong);
        }
    }

    /** The scheduler is about to hear of an event. Returns its time, which never runs backwards, whichever clock reading came first. */
    public long heard(long eventNanos) {
        nowNanos = eventNanos - nowNanos > 0 ? eventNanos : nowNanos;
        requestSettle();
        return nowNanos;
    }

    /** The same, for an event of the present batch. */
    long heard() {
        return heard(nowNanos);
    }

    /** Brings connections and the cache into line with {@link #isActive}. */
    private void applyActivity() {
        readClock();
        if (!isActive()) {
            actions.stop();
        }

        clearMarks.run();
        busy.removeIf(connection -> !connection.tick());
        endRestIfNeeded();
    }

    private void tickLater() {
        tickNanos = mayRest() ? RESTING_TICK_NANOS : TICK_NANOS;
        long delayNanos = timers.untilRoundNanos(tickNanos);
        long dueNanos = timers.nanoTime() + delayNanos;
        long ticksBefore = ticks;
        timers.after(delayNanos, () -> {
            if (ticks == ticksBefore) {
                longestTurn.age(readClock());
                longestTurn.add(nowNanos - dueNanos);
                tick();
            }
        });
    }

    private void tick() {
        ticks++;
        busy.removeIf(connection -> !connection.tick());
        longWaits.look(busy, nowNanos).ifPresent(LOG::info);
        onTick.run();
        requestSettle();
        tickLater();
    }

    private boolean mayRest() {
        return busy.isEmpty() && !needsTicks.getAsBoolean();
    }

    private void endRestIfNeeded() {
        if (tickNanos != TICK_NANOS && !mayRest()) {
            tick();
        }
    }

    private void requestSettle() {
        if (!settleRequested) {
            settleRequested = true;
            timers.execute(this::settle);
        }
    }

    /** Work that is left when the scheduler's budget is spent waits for sockets and timers, so that no lease lapses behind it. */
    private void settle() {
        long delayNanos = scheduler.advance(readClock());
        if (guard.problem().isPresent()) {
            // The request stands, so that none is made again.
            return;
        }
        if (delayNanos == 0) {
            timers.execute(this::settle);
        } else {
            settleRequested = false;
            setAlarm(delayNanos);
        }
        endRestIfNeeded();
    }

    private void setAlarm(long delayNanos) {
        // The next tick comes in time for any longer delay.
        long dueNanos = nowNanos + delayNanos;
        if (delayNanos < tickNanos && (alarmNanos == NO_ALARM || dueNanos - alarmNanos < 0)) {
            alarmNanos = dueNanos;
            timers.after(delayNanos, () -> {
                alarmNanos = alarmNanos == dueNanos ? NO_ALARM : alarmNanos;
                requestSettle();
            });
        }
    }
}
