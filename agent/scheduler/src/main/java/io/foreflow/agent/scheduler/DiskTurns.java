package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Spends each turn that a disk's gate offers: on a load that a policy proposes, or else on the fetch that is next. */
final class DiskTurns implements DiskGate.Valve {
    /** A disk is given another load while it has less than this many seeks' worth in flight, so that it never runs dry. */
    private static final int DEPTH_SEEKS = 8;

    /** Passes let the disk's queue drain for a fetch that they cannot read, once it has waited this long. */
    private static final long SHUT_OUT_NANOS = 1_000_000_000;

    private static final int LONG_STREAMS_MAX = 12;

    final Gates gates;
    final ReadAhead readAhead;
    final Steerer steerer;
    final Fetches fetches;

    private final BlockCache cache;
    private final Guide guide;
    private final Inventory inventory;
    private final boolean toldLimit;
    private final long seekBytes;
    private final long depthBytes;
    private long cacheVersion;

    long loadsExpired;

    DiskTurns(
            SchedulerSettings settings,
            double nicBytesPerSecond,
            HostScheduler.Actions actions,
            BlockCache cache,
            Inventory inventory,
            Guide guide) {
        this.cache = cache;
        this.guide = guide;
        this.inventory = inventory;
        gates = new Gates(settings, nicBytesPerSecond, cache.queuesLoads(), inventory, this);
        readAhead = new ReadAhead(settings, cache, inventory, guide, gates);
        steerer = new Steerer(actions, gates, readAhead);
        fetches = new Fetches(settings, actions, cache, guide, gates, readAhead, steerer);
        toldLimit = settings.streamsPerDisk().isPresent();
        seekBytes = settings.largeFetch().bytes();
        depthBytes = DEPTH_SEEKS * seekBytes;
    }

    void advance(long nowNanos) {
        cache.dropServed(nowNanos);
        fetches.holdArrivals(nowNanos);
        if (cacheVersion != cache.version()) {
            cacheVersion = cache.version();
            gates.touchAll();
        }
        queuePasses(nowNanos);
        do {
            fetches.routeAll(nowNanos);
            gates.all.forEach(gate -> releaseLong(gate, nowNanos));
            gates.decide(nowNanos);
        } while (!fetches.areRouted());
    }

    /** Ages every fetch and load. Call it about once a second. */
    void tick(long nowNanos) {
        // A fetch that has just become free to move on has not expired.
        fetches.routeAll(nowNanos);
        steerer.tick(nowNanos);
        for (CacheRead load :
                cache.loadsPast(load -> Deadlines.loadNanos((double) load.sizeBytes / seekBytes), nowNanos)) {
            loadsExpired++;
            loadEnded(load, Load.Outcome.FAILED, nowNanos);
        }
        fetches.tick(nowNanos);
        readAhead.sweep(nowNanos);
        gates.tick(nowNanos);
    }

    void loadEnded(CacheRead load, Load.Outcome outcome, long nowNanos) {
        boolean complete = outcome != Load.Outcome.FAILED;
        if (cache.loadEnded(load, complete)) {
            gates.touch(load.output.disk).ended(load, outcome == Load.Outcome.FROM_DISK, nowNanos);
            if (complete) {
                readAhead.evictions.loaded(load, nowNanos);
                readAhead.passes.memory.loaded(load, outcome);
            } else {
                gates.of(load.output.disk).loadFailed = true;
            }
            fetches.reroute(load.output);
        }
    }

    @Override
    public boolean use(int disk, @Nullable Read waiter, long nowNanos) {
        DiskGate gate = gates.of(disk);
        Block range = gate.loadFailed ? null : readAhead.propose(disk, waiter, nowNanos);
        Bundle bundle = waiter == null ? null : waiter.bundle;
        if (range != null && gate.loadingBytes() >= depthBytes) {
            return false;
        } else if (range != null) {
            load(range, waiter, nowNanos);
        } else if (waiter == null) {
            return false;
        } else if (!gate.loadFailed
                && readAhead.passes.loadsFirst(waiter)
                && fetches.stateOf(waiter) == BlockCache.State.ABSENT) {
            if (waiter.large && gate.loadingBytes() > 0 && waiter.sizeBytes > cache.freeBytes()) {
                return false;
            }
            Block block = waiter.block();
            load(cache.firstAbsent(waiter.output, block.firstPartition(), block.endPartition()), waiter, nowNanos);
        } else if (bundle == null || bundle.stage != Bundle.Stage.LOADING) {
            fetches.release(waiter, nowNanos);
        } else if (!gate.loadFailed && loadMissing(waiter, nowNanos)) {
            fetches.reroute(waiter);
        } else {
            fetches.admitUnloaded(bundle);
        }
        fetches.routeAll(nowNanos);
        return true;
    }

    @Override
    public void adjust(Read read) {
        steerer.adjust(read);
    }

    /** These loads wait in the kernel, so they need no turn at the gate. */
    private void queuePasses(long nowNanos) {
        Passes passes = readAhead.passes;
        if (passes.isIdle() || cache.seemsAllCached()) {
            return;
        }
        passes.memory.age(nowNanos);
        for (int disk = 0; disk < gates.all.size(); disk++) {
            DiskGate gate = gates.of(disk);
            long waitingTier = Long.MAX_VALUE;
            for (Read waiter : gate.waiting) {
                boolean shutOut = !passes.loadsFirst(waiter) && nowNanos - waiter.arrivedNanos > SHUT_OUT_NANOS;
                waitingTier = Math.min(waitingTier, shutOut ? -1 : guide.tierOf(waiter.output.shuffle));
            }
            // A short load takes a seek all the same.
            long queuedBytes = Math.max(gate.loadingBytes(), gate.streams() * seekBytes);
            for (Block run;
                    !gate.loadFailed && (run = passes.propose(disk, queuedBytes, waitingTier, nowNanos)) != null; ) {
                load(run, null, nowNanos);
                queuedBytes += Math.max(seekBytes, run.sizeBytes());
                gates.touch(disk);
            }
        }
    }

    /** The kernel reads far ahead of a long block, so a disk loses little to many at once, and no reducer idles. */
    private void releaseLong(DiskGate gate, long nowNanos) {
        while (cache.queuesLoads() && !toldLimit && gate.streams() < LONG_STREAMS_MAX) {
            Read best = null;
            for (Read waiter : gate.waiting) {
                boolean isLong =
                        waiter.large && readAhead.passes.takes(waiter.output) && !readAhead.passes.loadsFirst(waiter);
                best = isLong && (best == null || waiter.rank < best.rank) ? waiter : best;
            }
            if (best == null) {
                return;
            }
            fetches.release(best, nowNanos);
        }
    }

    private boolean loadMissing(Read read, long nowNanos) {
        Block block = read.block();
        boolean fits = !cache.holdsAny(read.output, block.firstPartition(), block.endPartition())
                && !read.output.removed
                && readAhead.evictions.makeRoomForAsked(read.sizeBytes);
        if (fits) {
            cache.setDone(read.output, block.firstPartition(), block.endPartition(), false);
            load(block, read, nowNanos);
        }
        return fits;
    }

    private void load(Block range, @Nullable Read waiter, long nowNanos) {
        LocalOutput output = Objects.requireNonNull(inventory.find(range.output()));
        CacheRead load = cache.load(output, range, nowNanos);
        load.rank = Math.min(
                guide.rankOf(output.shuffle, range.firstPartition()), waiter == null ? Long.MAX_VALUE : waiter.rank);
        gates.of(output.disk).run(load, nowNanos);
        fetches.reroute(output);
    }
}
