package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.measure.FetchMeter;
import io.foreflow.agent.proxy.BytesInTransit;
import io.foreflow.agent.proxy.Deferred;
import io.foreflow.agent.proxy.Duplex;
import io.foreflow.agent.proxy.Relay;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.plan.Observer;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the pure scheduler and everything that talks to it: passes events in, carries decisions out, and lets
 * it advance after each batch. Nothing here calls the scheduler from within one of its actions.
 */
final class Dispatcher implements HostScheduler.Actions, Observer, Guidance {
    private static final long SAMPLE_NANOS = 30_000_000;
    /** This part of the memory is never read ahead into, since the cache is emptied only by sending. */
    private static final int TRANSIT_RESERVE_DIVISOR = 20;

    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

    private static final long NO_ALARM = Long.MIN_VALUE;

    /** So that a scheduler which asks again at once does not spin. */
    private static final long REFUSAL_NANOS = 1_000_000_000;

    /**
     * The sizes that connections go by.
     *
     * @param memoryBytes what reading ahead and bytes in transit may take together
     */
    record Limits(long largeBytes, long memoryBytes) {}

    private final Timers timers;
    private final Limits limits;
    private final ProvenReaders provenReaders = new ProvenReaders();
    private final BytesInTransit transit;
    private final Cache cache;
    /** Takes the DSCP marks off all sockets at once. Steering alone does not, and misses those that are between fetches. */
    private final Runnable clearMarks;

    private final Deferred settle;
    private final FetchCounts counts = new FetchCounts();
    private final Set<ServedConnection> connections = new ReferenceLinkedOpenHashSet<>();
    private final ReferenceLinkedOpenHashSet<ServedConnection> wantingTurn = new ReferenceLinkedOpenHashSet<>();
    private final HostScheduler scheduler;
    private final Adapter adapter;
    private final FetchMeter meter;

    private Mode mode = Mode.ACTIVE;
    private long nowNanos;
    private long alarmNanos = NO_ALARM;

    Dispatcher(
            Timers timers,
            Limits limits,
            BytesInTransit transit,
            Cache cache,
            Runnable clearMarks,
            Function<HostScheduler.Actions, HostScheduler> newScheduler,
            Function<Observer, Adapter> newAdapter) {
        this.timers = timers;
        this.limits = limits;
        this.transit = transit;
        this.cache = cache;
        this.clearMarks = clearMarks;
        this.settle = new Deferred(timers, this::settle);
        this.meter = new FetchMeter(() -> mode == Mode.PASS_THROUGH, timers.nanoTime());
        this.scheduler = newScheduler.apply(this);
        this.adapter = newAdapter.apply(this);
    }

    void start() {
        adapter.watch();
        timers.every(SAMPLE_NANOS, () -> {
            readClock();
            connections.forEach(ServedConnection::tick);
            settle.request();
        });
    }

    Mode mode() {
        return mode;
    }

    void setMode(Mode mode) {
        meter.observation().setObserving(mode == Mode.OBSERVE, timers.nanoTime());
        this.mode = mode;
        readClock();
        connections.forEach(ServedConnection::applySteering);
        clearMarks.run();
        connections.forEach(this::wantsTurn);
    }

    Relay serve(Duplex client, int clientHost, Duplex server) {
        if (mode == Mode.PASS_THROUGH) {
            return new Relay(client, server) {
                @Override
                protected void fromServer(ByteBuf bytes) {
                    meter.passedThrough(bytes.readableBytes());
                    super.fromServer(bytes);
                }

                @Override
                protected void passedUnseen(int bytes) {
                    meter.passedThrough(bytes);
                }
            };
        }
        readClock();
        ServedConnection connection = new ServedConnection(client, clientHost, server, this);
        connections.add(connection);
        return connection;
    }

    @Override
    public void release(Fetch fetch) {
        ServedFetch served = (ServedFetch) fetch;
        served.owner.release(served);
    }

    @Override
    public void steer(Fetch fetch, Steering steering) {
        ServedFetch served = (ServedFetch) fetch;
        served.owner.steer(served, steering);
    }

    @Override
    public void rehash(Fetch fetch) {
        ServedFetch served = (ServedFetch) fetch;
        served.owner.rehash(served);
    }

    @Override
    public void load(Load load) {
        if (isActive()) {
            cache.load(rangeOf(load.range())).thenAccept(outcome -> timers.execute(() -> loadEnded(load, outcome)));
        } else {
            timers.after(REFUSAL_NANOS, () -> loadEnded(load, Load.Outcome.FAILED));
        }
    }

    @Override
    public void drop(Block range) {
        cache.drop(rangeOf(range));
    }

    @Override
    public boolean queuesLoads() {
        return cache.queuesLoads();
    }

    @Override
    public void refresh(Block range) {
        if (isActive()) {
            cache.refresh(rangeOf(range));
        }
    }

    @Override
    public void loadIndex(MapOutput output) {
        if (isActive() && output instanceof IndexedOutput indexed) {
            indexed.indexPath()
                    .ifPresent(index ->
                            cache.startLoad(new Cache.Range(index.disk(), index.file(), 0, index.sizeBytes())));
        }
    }

    @Override
    public void readOn(MapOutput output, long offset, long lengthBytes) {
        if (isActive()) {
            cache.startLoad(new Cache.Range(output.disk(), adapter.fileOf(output), offset, lengthBytes));
        }
    }

    @Override
    public long memoryBytes() {
        if (!isActive()) {
            return 0;
        }
        long transitBytes = Math.max(transit.heldBytes(), limits.memoryBytes / TRANSIT_RESERVE_DIVISOR);
        return Math.min(cache.spareBytes(), limits.memoryBytes - transitBytes);
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        meter.outputWritten(output, nowNanos);
        scheduler.outputWritten(output, heard(nowNanos));
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        meter.outputRemoved(output, nowNanos);
        scheduler.outputRemoved(output, heard(nowNanos));
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        meter.reducerSeen(shuffle, firstPartition, endPartition, nowNanos);
        scheduler.reducerSeen(shuffle, firstPartition, endPartition, heard(nowNanos));
    }

    @Override
    public void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        scheduler.reducerEnded(shuffle, firstPartition, endPartition, heard(nowNanos));
    }

    @Override
    public void shuffleReadAgain(Shuffle shuffle, long nowNanos) {
        scheduler.shuffleReadAgain(shuffle, heard(nowNanos));
    }

    @Override
    public void resumed(long nowNanos) {
        scheduler.resumed(heard(nowNanos));
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        scheduler.advised(advice, heard(nowNanos));
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        scheduler.assigned(assignments, heard(nowNanos));
    }

    @Override
    public void lapsed(long nowNanos) {
        clearMarks.run();
        heard(nowNanos);
        // The promise to fall back does not rest on the scheduler remembering every fetch that it steered.
        connections.forEach(ServedConnection::unsteer);
        scheduler.lapsed(this.nowNanos);
    }

    HostScheduler scheduler() {
        return scheduler;
    }

    Adapter adapter() {
        return adapter;
    }

    FetchMeter meter() {
        return meter;
    }

    FetchCounts counts() {
        return counts;
    }

    Set<ServedConnection> connections() {
        return connections;
    }

    int heldRequests() {
        return connections.stream().mapToInt(ServedConnection::heldRequests).sum();
    }

    Conversation converse(Conversation.Listener listener) {
        return adapter.serve(listener);
    }

    ProvenReaders provenReaders() {
        return provenReaders;
    }

    void heldTooLong(OpenRequest open) {
        if (Long.bitCount(++counts.heldTooLong) == 1) {
            LOG.warn(
                    "The scheduler has not released a request in {} s, so it goes anyway ({} so far)",
                    TimeUnit.NANOSECONDS.toSeconds(nowNanos - open.arrivalNanos),
                    counts.heldTooLong);
        }
    }

    boolean isActive() {
        return mode == Mode.ACTIVE;
    }

    boolean isLarge(ServedFetch fetch) {
        return fetch.sizeBytes >= limits.largeBytes;
    }

    /** As of the last {@link #readClock}, which one read of many small messages does only once. */
    long nowNanos() {
        return nowNanos;
    }

    long readClock() {
        nowNanos = timers.nanoTime();
        return nowNanos;
    }

    void after(long delayNanos, Runnable task) {
        timers.after(delayNanos, task);
    }

    void wantsTurn(ServedConnection connection) {
        wantingTurn.add(connection);
        settle.request();
    }

    void closed(ServedConnection connection) {
        connections.remove(connection);
    }

    private Cache.Range rangeOf(Block block) {
        return new Cache.Range(
                block.output().disk(), adapter.fileOf(block.output()), block.offset(), block.sizeBytes());
    }

    private void loadEnded(Load load, Load.Outcome outcome) {
        counts.readAheadBytes +=
                outcome == Load.Outcome.FAILED ? 0 : load.range().sizeBytes();
        scheduler.loadEnded(load, outcome, readClock());
        settle.request();
    }

    /** Keeps the scheduler's time from running backwards, whichever of two clock readings was taken first. */
    private long heard(long eventNanos) {
        nowNanos = eventNanos - nowNanos > 0 ? eventNanos : nowNanos;
        settle.request();
        return nowNanos;
    }

    private void settle() {
        readClock();
        long delayNanos;
        do {
            while (!wantingTurn.isEmpty()) {
                wantingTurn.removeFirst().takeTurn();
            }
            delayNanos = scheduler.advance(nowNanos);
        } while (!wantingTurn.isEmpty());
        // The next sample comes in time for any longer delay.
        long dueNanos = nowNanos + delayNanos;
        if (delayNanos < SAMPLE_NANOS && (alarmNanos == NO_ALARM || dueNanos - alarmNanos < 0)) {
            alarmNanos = dueNanos;
            timers.after(delayNanos, () -> {
                alarmNanos = alarmNanos == dueNanos ? NO_ALARM : alarmNanos;
                settle.request();
            });
        }
    }
}
