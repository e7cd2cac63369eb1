package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spends each turn that a disk's gate offers: on a load that a policy proposes, or else on the fetch that is next. */
final class DiskTurns implements DiskGate.Valve {
    /** A disk is given another load while it has less than this many seeks' worth in flight, so that it never runs dry. */
    private static final int DEPTH_SEEKS = 8;

    /** How many seeks' worth may wait in the kernel's queue before only running reducers may add to it. */
    private static final int QUEUE_SEEKS = 16;

    /** A stage's first reducers show themselves in any order, so its queue deepens only this fast. */
    private static final long GATHER_NANOS_PER_SEEK = 2_000_000;

    final Gates gates;
    final ReadAhead readAhead;
    final Steerer steerer;
    final Fetches fetches;
    final PerDisk<LongReads> longReads;

    private final ShortRuns shortRuns;
    private final BlockCache cache;
    private final Guide guide;
    private final Inventory inventory;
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
        gates = new Gates(settings, nicBytesPerSecond, actions, inventory, this);
        readAhead = new ReadAhead(settings, cache, inventory, guide, gates);
        steerer = new Steerer(actions, gates, guide, cache.chores);
        longReads = new PerDisk<>(disk -> new LongReads(
                actions, cache, gates.of(disk).kernel, settings.largeFetch().bytes()));
        fetches = new Fetches(settings, actions, cache, guide, gates, readAhead, steerer, longReads);
        seekBytes = settings.largeFetch().bytes();
        shortRuns = new ShortRuns(cache, gates, seekBytes);
        depthBytes = DEPTH_SEEKS * seekBytes;
    }

    /** Returns whether it has left something undone, for lack of budget. */
    boolean advance(long nowNanos) {
        fetches.holdArrivals(nowNanos);
        if (cacheVersion != cache.version()) {
            cacheVersion = cache.version();
            gates.touchAll();
            for (int disk = 0; cache.queuesLoads() && disk < gates.all.size(); disk++) {
                gates.touch(disk);
            }
        }
        fetches.routeAll(nowNanos);
        for (DiskGate gate; !cache.budget.isSpent() && (gate = gates.takeUndecided()) != null; ) {
            long startSteps = cache.budget.spentSteps();
            long turns = gate.queue.turns;
            cache.budget.spend(1 + gate.streams());
            if (cache.queuesLoads()) {
                readLong(gate, nowNanos);
                fillQueue(gate, nowNanos);
            }
            gate.decide(nowNanos);
            if (cache.queuesLoads()) {
                readLong(gate, nowNanos);
            }
            // A gate that has had a whole budget, and has begun nothing, would do the same again for ever.
            if (cache.budget.isSpent() && (gate.queue.turns != turns || !cache.budget.isWholeSince(startSteps))) {
                gates.touch(gate.disk);
            }
        }
        return cache.budget.isSpent();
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
        for (int disk = 0; cache.queuesLoads() && disk < gates.all.size(); disk++) {
            DiskGate gate = gates.of(disk);
            LongReads reads = longReads.of(disk);
            loadsExpired += reads.expire(nowNanos);
            reads.judgeLateness(
                    Stream.concat(gate.queue.oldest(), blockedOn(disk)).filter(readAhead::isLong),
                    gate.profile,
                    nowNanos);
        }
        fetches.tick(nowNanos);
        readAhead.sweep(nowNanos);
        gates.tick(nowNanos);
        gates.all.forEach(gate -> shortRuns.judge(gate, nowNanos));
    }

    void loadEnded(CacheRead load, Load.Outcome outcome, long nowNanos) {
        if (cache.loadEnded(load, outcome)) {
            gates.touch(load.output.disk).loadEnded(load, outcome, nowNanos);
            if (outcome != Load.Outcome.FAILED) {
                readAhead.evictions.loaded(load, nowNanos);
            }
            fetches.reroute(load.output, load.first, load.end);
        }
    }

    void readOnEnded(ReadOn run, Load.Outcome outcome, long nowNanos) {
        longReads.of(run.read.output.disk).ended(run, outcome, nowNanos);
        gates.touch(run.read.output.disk);
    }

    @Override
    public boolean use(int disk, @Nullable Read next, long nowNanos) {
        if (cache.budget.isSpent()) {
            return false;
        }
        DiskGate gate = gates.of(disk);
        // A long fetch waits at the gate, but takes its turn from LongReads.
        Read waiter = next != null && readAhead.isLong(next) ? oldestShort(gate) : next;
        if (longReads.of(disk).isOwedTime() && (waiter == null || !(waiter.overdue || waiter.keepsAlive))) {
            return false;
        }
        Block range = gate.loadFailed || (next != null && !next.vouchedFor) ? null : propose(gate, next, nowNanos);
        if (range != null && mustWait(gate, range)) {
            return false;
        } else if (range != null) {
            load(range, waiter, nowNanos);
        } else if (waiter == null) {
            return false;
        } else if (!gate.loadFailed
                && readAhead.loadsFirst(waiter)
                && fetches.stateOf(waiter) == BlockCache.State.ABSENT) {
            Block absent = cache.firstAbsent(waiter.output, waiter.firstPartition, waiter.endPartition);
            if (!gate.takesAnotherLoad()) {
                return false;
            } else if (absent.sizeBytes() <= cache.freeBytes()) {
                loadAsked(absent, waiter, nowNanos);
            } else if (waiter.large && gate.loadingBytes() > 0) {
                return false;
            } else {
                useUnloaded(waiter, nowNanos);
            }
        } else {
            useUnloaded(waiter, nowNanos);
        }
        fetches.routeAll(nowNanos);
        return true;
    }

    private @Nullable Block propose(DiskGate gate, @Nullable Read next, long nowNanos) {
        ReadPolicy policy =
                readAhead.pays(gate.disk) && shortRuns.areDue(gate, next, nowNanos) ? shortRuns : readAhead::propose;
        return policy.propose(gate.disk, next, nowNanos);
    }

    private void useUnloaded(Read waiter, long nowNanos) {
        int disk = waiter.output.disk;
        Bundle bundle = waiter.bundle;
        if (bundle != null && bundle.stage == Bundle.Stage.GATHERING) {
            fetches.givePlace(bundle, disk);
        } else if (bundle == null || bundle.stage != Bundle.Stage.LOADING) {
            fetches.release(waiter, nowNanos);
        } else if (!gates.of(disk).loadFailed && loadMissing(waiter, nowNanos)) {
            fetches.reroute(waiter);
        } else {
            fetches.admitUnloaded(bundle);
        }
    }

    @Override
    public void adjust(Read read) {
        steerer.adjust(read);
    }

    /**
     * A reducer that reads a file itself cannot be held, and each miss of its costs a seek. But it waits for a page that
     * is on its way, so its gang's runs are queued with the kernel ahead of it, and need no turn at the gate.
     */
    private void fillQueue(DiskGate gate, long nowNanos) {
        int disk = gate.disk;
        while (!cache.budget.isSpent()
                && gate.takesAnotherLoad()
                && !gate.loadFailed
                && !longReads.of(disk).isOwedTime()
                && !gate.wasOverdueLately()) {
            // A short load takes a seek all the same.
            long queuedSeeks = Math.max(gate.loadingBytes() / seekBytes, gate.streams());
            Read waiter = gate.queue.next(nowNanos);
            Block range = shortRuns.areDue(gate, waiter, nowNanos)
                    ? propose(gate, waiter, nowNanos)
                    : readAhead.proposeMore(disk, waiter, queuedSeeks < QUEUE_SEEKS, nowNanos);
            LocalOutput output = range == null ? null : inventory.find(range.output());
            if (range == null
                    || output == null
                    || !readAhead.isQueued(output)
                    || queuedSeeks * GATHER_NANOS_PER_SEEK > nowNanos - output.shuffle.launches.begunNanos) {
                return;
            }
            load(range, waiter, nowNanos);
            fetches.routeAll(nowNanos);
        }
    }

    private void readLong(DiskGate gate, long nowNanos) {
        LongReads reads = longReads.of(gate.disk);
        for (Read read; !cache.budget.isSpent() && (read = reads.nextToRelease()) != null; ) {
            read.pastGate = true;
            fetches.release(read, nowNanos);
            fetches.routeAll(nowNanos);
        }
        reads.fill(gate.queue, () -> blockedOn(gate.disk), readAhead::isLong, nowNanos);
    }

    /** The oldest large fetches that wait for their connections. */
    private Stream<Read> blockedOn(int disk) {
        return readAhead.queued.largeOn(disk).stream().limit(QueuedFetches.CHOICES_MAX);
    }

    private @Nullable Read oldestShort(DiskGate gate) {
        return Stream.concat(gate.queue.oldest(), Stream.ofNullable(gate.queue.mostUrgent()))
                .filter(read -> !readAhead.isLong(read))
                .findFirst()
                .orElse(null);
    }

    /** A long load tells no progress, and so would make a slow test of whether the disk can bear a second stream. */
    private boolean mustWait(DiskGate gate, Block range) {
        return gate.loadingBytes() >= depthBytes
                || !gate.takesAnotherLoad()
                || (range.sizeBytes() > depthBytes && gate.isBusy() && !gate.profile.isWidthKnown());
    }

    private boolean loadMissing(Read read, long nowNanos) {
        Block block = read.block();
        boolean fits = !cache.holdsAny(read.output, block.firstPartition(), block.endPartition())
                && !read.output.removed
                && readAhead.evictions.makeRoomForAsked(read.sizeBytes, nowNanos);
        if (fits) {
            loadAsked(block, read, nowNanos);
        }
        return fits;
    }

    /** Another fetch of the same block may have marked it done, and it would then be freed as soon as it arrived. */
    private void loadAsked(Block range, Read waiter, long nowNanos) {
        cache.setDone(waiter.output, range.firstPartition(), range.endPartition(), false);
        load(range, waiter, nowNanos);
    }

    private void load(Block range, @Nullable Read waiter, long nowNanos) {
        LocalOutput output = Objects.requireNonNull(inventory.find(range.output()));
        CacheRead load = cache.load(output, readAhead.notTooShort(output, range), nowNanos);
        load.rank = Math.min(
                guide.rankOf(output.shuffle, range.firstPartition()), waiter == null ? Long.MAX_VALUE : waiter.rank);
        cache.budget.spend(gates.of(output.disk).streams());
        gates.of(output.disk).run(load, nowNanos);
        longReads.of(output.disk).overtakenBy(load);
        fetches.reroute(output, load.first, load.end);
    }
}
