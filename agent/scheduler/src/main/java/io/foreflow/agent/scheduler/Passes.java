package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.ReadingFront.Need;
import io.foreflow.common.model.Block;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the page cache for reducers that take their own host's blocks straight from the files, as Spark's do. The
 * agent cannot hold such a read, and one that misses costs the disk a seek for a few kB. So the pages must be on their
 * way before the reducer comes to them: each disk goes through a shuffle's files in the reducers' own order, and queues
 * a run from each with the kernel for as far as memory allows. journal/page-cache.md has what each rule gains.
 */
final class Passes {
    /** Blocks of more seeks' worth than this gain nothing from a run. */
    static final int BLOCK_SEEKS_MAX = 8;

    private static final int RUN_SEEKS_MAX = 16;

    /** Runs that only coming reducers need may fill this part. */
    private static final double PREDICTED_SHARE = 0.75;

    /** One pass over all files takes this part of the memory. */
    private static final double PASS_SHARE = 0.55;

    /** Long blocks of reducers on this host may fill this part. */
    private static final double LONG_LOCAL_SHARE = 0.6;

    /** How much a disk has queued at most, in seeks' worth, for running reducers and for coming ones. */
    private static final int RUNNING_DEPTH_SEEKS = 256;

    private static final int PREDICTED_DEPTH_SEEKS = 16;

    /** A stage's first reducers show themselves in any order, so its queue deepens only this fast. */
    private static final long GATHER_NANOS_PER_SEEK = 4_000_000;

    private final boolean loadsAreQueued;
    private final BlockCache cache;
    private final Guide guide;
    private final Runs runs;
    private final long seekBytes;
    private final Map<LocalShuffle, ReadingFront> fronts = new LinkedHashMap<>();

    final PassMemory memory;

    /** Those blocks of reducers on this host that are long enough to be read by themselves. */
    private final PerDisk<Deque<Need>> localBlocks = new PerDisk<>(disk -> new ArrayDeque<>());

    Passes(boolean loadsAreQueued, BlockCache cache, Guide guide, Runs runs) {
        this.loadsAreQueued = loadsAreQueued;
        this.cache = cache;
        this.guide = guide;
        this.runs = runs;
        this.seekBytes = runs.seekBytes;
        this.memory = new PassMemory(cache, fronts, seekBytes);
    }

    /** Whether this output's shuffle is read in passes, and not by the other policies. */
    boolean takes(LocalOutput output) {
        return loadsAreQueued && !output.file.isFetchedByOwnHost();
    }

    /** Whether a fetch that misses is to be loaded before it is released, since the server would read it in pieces. */
    boolean loadsFirst(Read read) {
        return takes(read.output)
                && read.output.shuffle.live
                && !read.output.removed
                && read.sizeBytes <= Math.min(cache.capacityBytes() / 4, 2L * BLOCK_SEEKS_MAX * seekBytes);
    }

    boolean isIdle() {
        return fronts.isEmpty();
    }

    void outputWritten(LocalOutput output) {
        ReadingFront front = fronts.get(output.shuffle);
        if (front != null) {
            front.add(output);
        } else {
            memory.writtenBesideReaders(output);
        }
    }

    void running(LocalShuffle shuffle, int first, int end, long nowNanos) {
        frontOf(shuffle, nowNanos).running(first, end);
    }

    void runningHere(LocalShuffle shuffle, int first, int end, long nowNanos) {
        if (!frontOf(shuffle, nowNanos).runningHere(first, end)) {
            return;
        }
        memory.startedHere(shuffle, first, end, nowNanos);
        shuffle.outputs.stream()
                .filter(output -> end <= output.file.partitions())
                .sorted(Comparator.comparingLong(output -> output.file.attempt()))
                .forEach(output -> {
                    cache.refresh(output, first, nowNanos);
                    for (int partition = first; partition < end; partition++) {
                        if (output.sizeBytes(partition) >= seekBytes / 2) {
                            localBlocks.of(output.disk).add(new Need(output, partition, true));
                        }
                    }
                });
    }

    void missed(LocalOutput output, int partition, long nowNanos) {
        frontOf(output.shuffle, nowNanos).missed(output, partition);
    }

    void forget(LocalShuffle shuffle) {
        fronts.remove(shuffle);
        memory.forget(shuffle);
    }

    /** Returns what a disk that has this much queued should queue next. A fetch of a higher tier may be waiting for it. */
    @Nullable
    Block propose(int disk, long queuedBytes, long waitingTier, long nowNanos) {
        if (queuedBytes >= RUNNING_DEPTH_SEEKS * seekBytes || waitingTier < 0) {
            return null;
        }
        Block local = nextLocal(disk);
        if (local != null) {
            boolean isLong = local.sizeBytes() > BLOCK_SEEKS_MAX * seekBytes;
            return memory.fits(local, isLong ? LONG_LOCAL_SHARE : 1) ? local : null;
        }
        ReadingFront best = null;
        Need need = null;
        long unreadBytes = 0;
        for (ReadingFront front : fronts.values()) {
            Need next = front.next(disk);
            unreadBytes += next != null || front.isBusy(nowNanos) ? front.shuffle.sizeBytes : 0;
            if (next != null) {
                boolean hasGathered = queuedBytes / seekBytes * GATHER_NANOS_PER_SEEK <= nowNanos - front.begunNanos;
                if (hasGathered && (need == null || goesBefore(next, need))) {
                    best = front;
                    need = next;
                }
            }
        }
        if (best == null || need == null || guide.tierOf(best.shuffle) > waitingTier) {
            return null;
        }
        Block run = runFrom(best, need, usualBytes(best, need, unreadBytes));
        if (!need.isRunning()) {
            return queuedBytes < PREDICTED_DEPTH_SEEKS * seekBytes && memory.fits(run, PREDICTED_SHARE) ? run : null;
        } else if (memory.makeRoom(run, best.shuffle, nowNanos)) {
            return run;
        }
        Block shorter = runFrom(best, need, 0);
        return queuedBytes < 2 * seekBytes && memory.fits(shorter, 1) ? shorter : null;
    }

    private ReadingFront frontOf(LocalShuffle shuffle, long nowNanos) {
        return fronts.computeIfAbsent(shuffle, key -> {
            // A reader that missed an index would wait behind the whole queue, once for each file.
            cache.loadIndexes(shuffle);
            return new ReadingFront(shuffle, cache, seekBytes, nowNanos);
        });
    }

    private @Nullable Block nextLocal(int disk) {
        Deque<Need> blocks = localBlocks.of(disk);
        for (Need need = blocks.peek(); need != null; need = blocks.peek()) {
            LocalOutput output = need.output();
            if (fronts.containsKey(output.shuffle)
                    && !output.removed
                    && cache.lacks(output, need.partition())
                    && output.sizeBytes(need.partition()) <= cache.capacityBytes() / 4) {
                return new Block(output.file, need.partition(), need.partition() + 1);
            }
            blocks.remove();
        }
        return null;
    }

    private boolean goesBefore(Need one, Need other) {
        LocalShuffle mine = one.output().shuffle;
        LocalShuffle theirs = other.output().shuffle;
        if (one.isRunning() != other.isRunning()) {
            return one.isRunning();
        } else if (guide.tierOf(mine) != guide.tierOf(theirs)) {
            return guide.tierOf(mine) < guide.tierOf(theirs);
        }
        return PassMemory.heldShareOf(mine) < PassMemory.heldShareOf(theirs);
    }

    /**
     * How long a run is if running reducers need no more. Each shuffle has its size's share of the memory, so that the
     * two sides of a join are read equally far ahead. A device takes about a seek's worth in one request, so a run ends
     * just short of a whole number of those.
     */
    private long usualBytes(ReadingFront front, Need need, long unreadBytes) {
        if (need.isRunning() && !front.isCrowdedAround(need.partition())) {
            return 0;
        }
        double share = (double) front.shuffle.sizeBytes / (double) unreadBytes;
        double seeks = PASS_SHARE * share * cache.capacityBytes() / front.shuffle.outputs.size() / seekBytes;
        seeks = Math.min(seeks, front.isDisordered() ? 1 : RUN_SEEKS_MAX);
        return (long) ((seeks > 0.75 ? Math.round(seeks) : seeks) * seekBytes);
    }

    private Block runFrom(ReadingFront front, Need need, long usualBytes) {
        LocalOutput output = need.output();
        int first = need.partition();
        long maxBytes = Math.min(RUN_SEEKS_MAX * seekBytes, cache.capacityBytes() / 8);
        int end = extend(output, first, maxBytes, front::isRunning);
        long wholeSeeksBytes = (output.file.sizeBytes(first, end) / seekBytes + 1) * seekBytes;
        if (usualBytes > 0) {
            long bytes = usualBytes < seekBytes ? usualBytes : Math.max(usualBytes, wholeSeeksBytes);
            end = Math.max(end, extend(output, first, Math.min(bytes, maxBytes), partition -> true));
        }
        return new Block(output.file, first, end);
    }

    private int extend(LocalOutput output, int first, long maxBytes, IntPredicate test) {
        return runs.extend(output, first, first + 1, maxBytes, partition -> partition > first && test.test(partition))
                .endPartition();
    }
}
