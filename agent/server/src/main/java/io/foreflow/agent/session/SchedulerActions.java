package io.foreflow.agent.session;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.scheduler.CacheCheck;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.ReadOn;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.queue.SharedDisks;
import io.foreflow.agent.server.Cache;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Carries out the scheduler's decisions, on connections and on the cache. None of them calls the scheduler back. */
final class SchedulerActions implements HostScheduler.Actions, SharedDisks {
    /** So that a scheduler which asks again at once does not spin. */
    private static final long REFUSAL_NANOS = 1_000_000_000;

    /** By disk. */
    final Failures loads;

    private final Session session;
    private final Timers timers;
    private final Cache cache;

    SchedulerActions(Session session, Timers timers, Cache cache) {
        this.session = session;
        this.timers = timers;
        this.cache = cache;
        this.loads = new Failures(timers::nanoTime);
    }

    @Override
    public void release(Fetch fetch) {
        ServedFetch served = (ServedFetch) fetch;
        served.isRunning = true;
        served.owner.release(served.chunk);
    }

    @Override
    public void steer(Fetch fetch, Steering steering) {
        ServedFetch served = (ServedFetch) fetch;
        served.owner.connection.steer(served, steering);
    }

    /** A real connection's ports are fixed. Only the simulator's baselines ask for this. */
    @Override
    public void rehash(Fetch fetch) {}

    @Override
    public void load(Load load) {
        if (session.isActive()) {
            load(rangeOf(load.range()), diskBytes -> loadEnded(load, diskBytes));
        } else {
            timers.after(REFUSAL_NANOS, () -> loadEnded(load, -1));
        }
    }

    @Override
    public void check(CacheCheck check) {
        Consumer<Boolean> answer = isCached ->
                timers.execute(() -> session.scheduler().checkEnded(check, isCached, session.heard(timers.nanoTime())));
        if (session.isActive()) {
            cache.isCached(rangeOf(check.block())).thenAccept(answer);
        } else {
            answer.accept(false);
        }
    }

    @Override
    public void drop(Block range) {
        if (session.isActive()) {
            cache.drop(rangeOf(range));
        }
    }

    @Override
    public long deviceBytes(int disk) {
        return cache.deviceBytes(disk);
    }

    @Override
    public void refresh(Block range) {
        if (session.isActive()) {
            cache.refresh(rangeOf(range));
        }
    }

    @Override
    public void loadIndex(MapOutput output) {
        if (session.isActive()) {
            indexOf(output).ifPresent(cache::startLoad);
        }
    }

    @Override
    public void readOn(ReadOn run) {
        MapOutput output = run.output();
        if (session.isActive()) {
            load(
                    new Cache.Range(output.disk(), session.adapter().fileOf(output), run.offset(), run.lengthBytes()),
                    diskBytes -> readOnEnded(run, diskBytes));
        } else {
            timers.execute(() -> readOnEnded(run, -1));
        }
    }

    @Override
    public void hasTooManyBlocks(Shuffle shuffle) {
        session.adapter().reached(Shuffle.applicationOf(shuffle.name()), Limit.BLOCKS);
    }

    @Override
    public long memoryBytes() {
        return session.isActive() ? cache.spareBytes() : 0;
    }

    @Override
    public long hostMemoryBytes() {
        return cache.hostSpareBytes();
    }

    @Override
    public boolean mayAnyDiskSeek() {
        return cache.mayAnyDiskSeek();
    }

    @Override
    public void writeOut(MapOutput output) {
        if (session.isActive()) {
            cache.write(rangeOf(new Block(output, 0, output.partitions())));
        }
    }

    @Override
    public void keep(Block range) {
        if (session.isActive()) {
            cache.keep(rangeOf(range));
            indexOf(range.output()).ifPresent(cache::keep);
        }
    }

    @Override
    public @Nullable DiskQueue queueOf(int disk) {
        return cache.queueOf(disk);
    }

    @Override
    public void wake() {
        session.heard();
    }

    /** The agent has stopped acting. */
    void stop() {
        cache.cancelDrops();
    }

    private void load(Cache.Range range, LongConsumer ended) {
        cache.load(range)
                .thenAccept(diskBytes -> timers.execute(() -> {
                    loads.count(Integer.toString(range.disk()), diskBytes >= 0);
                    ended.accept(diskBytes);
                }));
    }

    private static Optional<Cache.Range> indexOf(MapOutput output) {
        return output instanceof IndexedOutput indexed
                ? indexed.indexPath().map(index -> new Cache.Range(index.disk(), index.file(), 0, index.sizeBytes()))
                : Optional.empty();
    }

    private Cache.Range rangeOf(Block block) {
        return new Cache.Range(
                block.output().disk(), session.adapter().fileOf(block.output()), block.offset(), block.sizeBytes());
    }

    private void readOnEnded(ReadOn run, long diskBytes) {
        Load.Outcome outcome = Load.Outcome.of(diskBytes, run.lengthBytes());
        session.scheduler().readOnEnded(run, outcome, session.heard(timers.nanoTime()));
    }

    private void loadEnded(Load load, long diskBytes) {
        Block run = load.range();
        Load.Outcome outcome = Load.Outcome.of(diskBytes, run.sizeBytes());
        if (outcome != Load.Outcome.FAILED) {
            session.counts().readAheadBytes += run.sizeBytes();
            session.meter().loaded(run, timers.nanoTime());
        }
        session.scheduler().loadEnded(load, outcome, session.heard(timers.nanoTime()));
    }
}
