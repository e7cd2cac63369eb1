package io.foreflow.agent.session;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.ReadOn;
import io.foreflow.agent.server.Cache;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Steering;
import java.util.Optional;
import java.util.function.Consumer;

/** Carries out the scheduler's decisions, on connections and on the cache. None of them calls the scheduler back. */
final class SchedulerActions implements HostScheduler.Actions {
    /** So that a scheduler which asks again at once does not spin. */
    private static final long REFUSAL_NANOS = 1_000_000_000;

    private final Session session;
    private final Timers timers;
    private final Cache cache;
    private final long memoryMaxBytes;

    SchedulerActions(Session session, Timers timers, Cache cache, long memoryMaxBytes) {
        this.session = session;
        this.timers = timers;
        this.cache = cache;
        this.memoryMaxBytes = memoryMaxBytes;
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
            cache.load(rangeOf(load.range()), load.delayNanos())
                    .thenAccept(outcome -> timers.execute(() -> loadEnded(load, outcome)));
        } else {
            timers.after(REFUSAL_NANOS, () -> loadEnded(load, Load.Outcome.FAILED));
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
        Consumer<Load.Outcome> ended =
                outcome -> session.scheduler().readOnEnded(run, outcome, session.heard(timers.nanoTime()));
        if (session.isActive()) {
            cache.load(
                            new Cache.Range(
                                    output.disk(), session.adapter().fileOf(output), run.offset(), run.lengthBytes()),
                            run.delayNanos())
                    .thenAccept(outcome -> timers.execute(() -> ended.accept(outcome)));
        } else {
            timers.execute(() -> ended.accept(Load.Outcome.FAILED));
        }
    }

    @Override
    public long memoryBytes() {
        return session.isActive() ? Math.max(0, Math.min(cache.spareBytes(), memoryMaxBytes)) : 0;
    }

    @Override
    public long hostMemoryBytes() {
        return cache.hostSpareBytes();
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

    /** The agent has stopped acting. */
    void stop() {
        cache.cancelDrops();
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

    private void loadEnded(Load load, Load.Outcome outcome) {
        if (outcome != Load.Outcome.FAILED) {
            session.counts().readAheadBytes += load.range().sizeBytes();
            session.meter().loaded(load.range(), timers.nanoTime());
        }
        if (outcome == Load.Outcome.FROM_DISK) {
            Block run = load.range();
            session.meter()
                    .saved()
                    .readInOneRun(run.sizeBytes(), run.sizeBytes() / (run.endPartition() - run.firstPartition()));
        }
        session.scheduler().loadEnded(load, outcome, session.heard(timers.nanoTime()));
    }
}
