package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Steering;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each fetch along its one way: it waits for its turn on its connection, is then a cache hit or goes to its disk's
 * gate, and is released. Whenever something changes that a held fetch depends on, {@link #route} works out afresh where
 * it belongs.
 */
final class Fetches implements DiskGate.Valve {
    /** A disk is given another load while it has less than this many seeks' worth in flight, so that it never runs dry. */
    private static final int DEPTH_SEEKS = 8;

    /** The next gang waits for the memory that a gang holds, so its blocks go in the first class of large fetches. */
    private static final int GANG_PRIORITY = 1;

    /** Passes let the disk's queue drain for a fetch that they cannot read, once it has waited this long. */
    private static final long SHUT_OUT_NANOS = 1_000_000_000;

    private static final int LONG_STREAMS_MAX = 12;

    private final HostScheduler.Actions actions;
    private final BlockCache cache;
    private final Guide guide;
    private final Inventory inventory;
    final Gates gates;
    final ReadAhead readAhead;
    private final BundleAdmission bundles;
    private final boolean toldLimit;
    private final long seekBytes;
    private final long depthBytes;
    /** While a connection owes more, a disk would wait for it. */
    private final long owedForMissBytes;
    /** While it owes more, hits would only delay what else comes on it. */
    private final long owedForHitBytes;

    /** In order of arrival. A bundle is here by its first fetch. */
    private final Set<Read> held = new ReferenceLinkedOpenHashSet<>();

    private final List<Read> arrived = new ArrayList<>();
    private final Deque<Read> unrouted = new ArrayDeque<>();
    /** Large fetches that have been released and are at no gate. */
    private final Set<Read> sending = new ReferenceLinkedOpenHashSet<>();

    private int open;
    private long cacheVersion;
    long moves;
    long holdMaxNanos;
    long deadlinesExpired;

    Fetches(
            SchedulerSettings settings,
            double nicBytesPerSecond,
            HostScheduler.Actions actions,
            BlockCache cache,
            Inventory inventory,
            Guide guide) {
        this.actions = actions;
        this.cache = cache;
        this.guide = guide;
        this.inventory = inventory;
        gates = new Gates(settings, nicBytesPerSecond, inventory, this);
        readAhead = new ReadAhead(settings, cache, inventory, guide, gates);
        bundles = new BundleAdmission(settings, cache, gates, bundle -> unrouted.add(bundle.first()));
        toldLimit = settings.streamsPerDisk().isPresent();
        seekBytes = settings.largeFetch().bytes();
        depthBytes = DEPTH_SEEKS * seekBytes;
        owedForMissBytes = seekBytes / 2;
        owedForHitBytes = (cache.queuesLoads() ? 12 : 4) * seekBytes;
    }

    boolean isIdle() {
        return open == 0 && readAhead.isIdle();
    }

    void requested(Read read, long nowNanos) {
        open++;
        read.output.asked(read);
        readAhead.requested(read, nowNanos);
        cache.refresh(read.output, read.block().firstPartition(), nowNanos);
        arrived.add(read);
    }

    /** The server has begun a fetch that was not released. */
    void started(Read read, long nowNanos) {
        if (read.isHeld()) {
            letGo(read, nowNanos);
        }
    }

    void progressed(Read read, long bytes, long nowNanos) {
        if (bytes > 0 && !read.isHeld()) {
            addOwed(read.connection, -Math.min(bytes, read.remainingBytes()));
        }
        read.sentBytes += bytes;
        read.activeNanos = bytes > 0 ? nowNanos : read.activeNanos;
        if (read.stage == Read.Stage.RUNNING) {
            gates.progressed(read, bytes, nowNanos);
            readOn(read);
        }
    }

    void ended(Read read, boolean complete, long nowNanos) {
        open--;
        boolean wasReleased = !read.isHeld();
        if (wasReleased) {
            addOwed(read.connection, -read.remainingBytes());
            sending.remove(read);
        } else {
            stopHolding(read, nowNanos);
        }
        if (read.stage == Read.Stage.RUNNING) {
            gates.touch(read.output.disk).ended(read, complete, nowNanos);
        }
        boolean wasHit = read.stage == Read.Stage.CACHED;
        moveTo(read, Read.Stage.ENDED);
        LocalOutput output = read.output;
        int first = read.block().firstPartition();
        int end = read.block().endPartition();
        output.answered(read);
        if (wasReleased && !(wasHit && complete)) {
            cache.evict(output, first, end, partition -> !output.isAskedFor(partition));
        }
        if (complete && output.shuffle.live && !output.removed) {
            cache.served(output, first, end);
        } else if (complete) {
            cache.evict(output, first, end, partition -> true);
        } else {
            cache.setDone(output, first, end, false);
        }
        if (read.bundle != null) {
            bundles.changed();
            unrouted.add(read.bundle.first());
        }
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
            reroute(load.output);
        }
    }

    /** Some of the output's blocks have entered or left the cache. */
    void reroute(LocalOutput output) {
        output.forEachAsked(unrouted::add);
    }

    void advance(long nowNanos) {
        arrived.forEach(this::bundle);
        arrived.forEach(this::hold);
        arrived.clear();
        cache.dropServed(nowNanos);
        bundles.admit(nowNanos);
        if (cacheVersion != cache.version()) {
            cacheVersion = cache.version();
            gates.touchAll();
        }
        queuePasses(nowNanos);
        do {
            routeAll(nowNanos);
            gates.all.forEach(gate -> releaseLong(gate, nowNanos));
            gates.decide(nowNanos);
        } while (!unrouted.isEmpty());
    }

    /** Ages every fetch. Call it about once a second. */
    void tick(long nowNanos) {
        // A fetch that has just become free to move on has not expired.
        routeAll(nowNanos);
        for (Read read : sending) {
            read.effectivePriority = DiskGate.priorityOf(read, nowNanos);
            adjust(read);
        }
        for (CacheRead load :
                cache.loadsPast(load -> Deadlines.loadNanos((double) load.sizeBytes / seekBytes), nowNanos)) {
            deadlinesExpired++;
            loadEnded(load, Load.Outcome.FAILED, nowNanos);
        }
        for (Read read : held.stream()
                .takeWhile(read -> nowNanos - read.arrivedNanos >= Deadlines.OVERDUE_NANOS)
                .toList()) {
            if (read.isHeld() && hasExpired(read, nowNanos)) {
                deadlinesExpired++;
                read.overdue = true;
                release(read, nowNanos);
            }
        }
        readAhead.sweep(nowNanos);
        bundles.changed();
        gates.tick(nowNanos);
    }

    /** For the fetches whose sequence numbers lie in {@code [first, end)}. */
    void revise(Consumer<Read> revision, long first, long end) {
        Consumer<Read> inRange = read -> {
            if (read.sequence >= first && read.sequence < end) {
                revision.accept(read);
                if (read.stage == Read.Stage.RUNNING || read.stage == Read.Stage.WAITING) {
                    gates.touch(read.output.disk);
                }
            }
        };
        gates.forEachRead(inRange);
        readAhead.queued.forEach(inRange);
        sending.forEach(inRange.andThen(this::adjust));
    }

    @Override
    public boolean use(int disk, @Nullable Read waiter, long nowNanos) {
        DiskGate gate = gates.of(disk);
        Block range = gate.loadFailed ? null : readAhead.propose(disk, waiter, nowNanos);
        Bundle bundle = waiter != null && isLoadingBundle(waiter) ? waiter.bundle : null;
        if (range != null && gate.loadingBytes() >= depthBytes) {
            return false;
        } else if (range != null) {
            load(range, waiter, nowNanos);
        } else if (waiter == null) {
            return false;
        } else if (!gate.loadFailed
                && readAhead.passes.loadsFirst(waiter)
                && stateOf(waiter) == BlockCache.State.ABSENT) {
            if (waiter.large && gate.loadingBytes() > 0 && waiter.sizeBytes > cache.freeBytes()) {
                return false;
            }
            Block block = waiter.block();
            load(cache.firstAbsent(waiter.output, block.firstPartition(), block.endPartition()), waiter, nowNanos);
        } else if (bundle == null) {
            release(waiter, nowNanos);
        } else if (!gate.loadFailed && loadMissing(waiter, nowNanos)) {
            unrouted.add(waiter);
        } else {
            bundle.stage = Bundle.Stage.ADMITTED;
            bundle.reads.forEach(this::withdraw);
            unrouted.add(bundle.first());
        }
        routeAll(nowNanos);
        return true;
    }

    @Override
    public void adjust(Read read) {
        Steering told = read.steering;
        int priority = read.basis == Steering.Basis.DEFAULT ? 0 : read.effectivePriority;
        if (read.stage == Read.Stage.CACHED && readAhead.gangs.isInGang(read)) {
            priority = Math.min(priority, GANG_PRIORITY);
        }
        long cap = read.yielding && !readAhead.passes.takes(read.output) ? read.capBytesPerSecond : 0;
        if (told.basis() == read.basis
                && told.label() == read.label
                && told.priority() == priority
                && told.rateCapBytesPerSecond() == cap) {
            return;
        }
        moves += told.label() != read.label && read.sentBytes > 0 ? 1 : 0;
        read.steering = new Steering(read.basis, read.label, priority, cap);
        actions.steer(read.fetch, read.steering);
    }

    /** These loads wait in the kernel, so they need no turn at the gate. */
    private void queuePasses(long nowNanos) {
        Passes passes = readAhead.passes;
        if (passes.isIdle()) {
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
            release(best, nowNanos);
        }
    }

    private void bundle(Read first) {
        if (first.isHeld() && !first.fetch.followers().isEmpty()) {
            List<Read> reads = new ArrayList<>(List.of(first));
            first.fetch.followers().stream()
                    .map(follower -> follower.read)
                    .filter(Objects::nonNull)
                    .forEach(reads::add);
            Bundle bundle = new Bundle(reads);
            reads.forEach(read -> read.bundle = bundle);
            guide.apply(first);
            bundles.offer(bundle);
        }
    }

    private void hold(Read read) {
        if (read.isHeld() && (read.bundle == null || read.bundle.first() == read)) {
            held.add(read);
            read.connection.add(read);
            unrouted.add(read);
        }
    }

    private void routeAll(long nowNanos) {
        while (!unrouted.isEmpty()) {
            Read read = unrouted.remove();
            route(read.bundle == null ? read : read.bundle.first(), nowNanos);
        }
    }

    private void route(Read read, long nowNanos) {
        if (!read.isHeld()) {
            if (read.bundle != null) {
                read.bundle.reads.forEach(this::withdraw);
            }
            return;
        }
        boolean isNext = read.connection.mayGo(read, nowNanos);
        if (read.bundle != null && !(isNext && isReady(read.bundle))) {
            return;
        }
        BlockCache.State state = stateOf(read);
        long owedBytes = isNext ? read.connection.owedBytes : Long.MAX_VALUE;
        if (state == BlockCache.State.LOADING) {
            moveTo(read, Read.Stage.LOADING);
        } else if (state == BlockCache.State.LOADED) {
            moveTo(read, Read.Stage.QUEUED);
            if (owedBytes <= owedForHitBytes) {
                release(read, nowNanos);
            }
        } else {
            moveTo(read, owedBytes <= owedForMissBytes ? Read.Stage.WAITING : Read.Stage.BLOCKED);
        }
    }

    /** Sends the blocks that a loading bundle lacks to their gates. Returns whether its first fetch may go on. */
    private boolean isReady(Bundle bundle) {
        boolean loaded = true;
        for (Read read : bundle.reads) {
            BlockCache.State state = read.isHeld() && read.sizeBytes > 0 ? stateOf(read) : BlockCache.State.LOADED;
            loaded &= state == BlockCache.State.LOADED;
            if (bundle.stage == Bundle.Stage.LOADING && read.isHeld()) {
                moveTo(read, state == BlockCache.State.ABSENT ? Read.Stage.WAITING : Read.Stage.QUEUED);
            }
        }
        bundle.stage = loaded ? Bundle.Stage.ADMITTED : bundle.stage;
        return bundle.stage == Bundle.Stage.ADMITTED;
    }

    private static boolean isLoadingBundle(Read read) {
        return read.bundle != null && read.bundle.stage == Bundle.Stage.LOADING;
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
        reroute(output);
    }

    private void release(Read read, long nowNanos) {
        letGo(read, nowNanos);
        actions.release(read.fetch);
    }

    private void letGo(Read read, long nowNanos) {
        boolean hit = stateOf(read) == BlockCache.State.LOADED;
        stopHolding(read, nowNanos);
        if (read.stage != Read.Stage.WAITING) {
            guide.apply(read);
        }
        guide.started(read, gates.of(read.output.disk).profile);
        moveTo(read, hit ? Read.Stage.CACHED : Read.Stage.RUNNING);
        addOwed(read.connection, read.remainingBytes());
        if (!hit) {
            if (read.output.shuffle.live) {
                cache.setDone(
                        read.output, read.block().firstPartition(), read.block().endPartition(), true);
            }
            gates.touch(read.output.disk).run(read, nowNanos);
            readOn(read);
        } else {
            read.fetch.wasReadAhead = true;
            cache.refresh(read.output, read.block().firstPartition(), nowNanos);
            if (read.large) {
                sending.add(read);
                adjust(read);
            }
        }
        if (read.bundle != null) {
            unrouted.add(read);
        }
    }

    private void readOn(Read read) {
        if (read.large && readAhead.passes.takes(read.output)) {
            cache.readOn(read);
        }
    }

    private void stopHolding(Read read, long nowNanos) {
        if (held.remove(read)) {
            holdMaxNanos = Math.max(holdMaxNanos, nowNanos - read.arrivedNanos);
            read.connection.remove(read);
            read.connection.forEachNextInStream(unrouted::add);
        }
    }

    private void withdraw(Read read) {
        if (read.isHeld()) {
            moveTo(read, Read.Stage.QUEUED);
        }
    }

    private void moveTo(Read read, Read.Stage stage) {
        if (stage == read.stage) {
            return;
        } else if (read.stage == Read.Stage.WAITING) {
            gates.touch(read.output.disk).withdraw(read);
        } else if (read.stage == Read.Stage.BLOCKED) {
            readAhead.queued.remove(read);
        }
        read.stage = stage;
        if (stage == Read.Stage.WAITING) {
            guide.apply(read);
            gates.touch(read.output.disk).enqueue(read);
        } else if (stage == Read.Stage.BLOCKED) {
            guide.apply(read);
            readAhead.queued.add(read);
            gates.touch(read.output.disk);
        }
    }

    private void addOwed(Connection connection, long bytes) {
        long before = connection.owedBytes;
        connection.owedBytes += bytes;
        if ((before <= owedForMissBytes) != (connection.owedBytes <= owedForMissBytes)
                || (before <= owedForHitBytes) != (connection.owedBytes <= owedForHitBytes)) {
            connection.forEachNextInStream(unrouted::add);
        }
    }

    private BlockCache.State stateOf(Read read) {
        // The passes go on all the same, and so find out when that stops being true.
        if (readAhead.passes.memory.seemsAllCached() && readAhead.passes.loadsFirst(read)) {
            return BlockCache.State.LOADED;
        }
        return cache.stateOf(
                read.output, read.block().firstPartition(), read.block().endPartition());
    }

    /**
     * Letting a fetch go helps only if the server could start on it. Nor does it help where the reader needs a whole
     * chunk, which a disk that is moving through its queue brings sooner than one that has collapsed.
     */
    private boolean hasExpired(Read read, long nowNanos) {
        MapOutput file = read.output.file;
        if (nowNanos - read.arrivedNanos < Deadlines.holdNanos(file)
                || read.connection.owedBytes > owedForMissBytes
                || !read.connection.mayGo(read, nowNanos)) {
            return false;
        }
        boolean waitsForDisks =
                read.stage == Read.Stage.WAITING || read.stage == Read.Stage.LOADING || read.bundle != null;
        return !waitsForDisks
                || (!toldLimit
                        && (file.isKeptAliveByTrickle()
                                || gates.of(read.output.disk).isStuck(nowNanos)));
    }
}
