package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.ReadingFront.Need;
import io.foreflow.common.model.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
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

    /** Runs for running reducers may fill this part of the memory. The rest is for single blocks that are asked for. */
    private static final double RUNNING_SHARE = 0.9;

    /** Runs that only coming reducers need may fill this part. */
    private static final double PREDICTED_SHARE = 0.75;

    /** One pass over all files takes this part of the memory. */
    private static final double PASS_SHARE = 0.55;

    /** Blocks whose reducers were passed over keep this part. */
    private static final double PASSED_OVER_SHARE = 0.35;

    /** Long blocks of reducers on this host may fill this part. */
    private static final double LONG_LOCAL_SHARE = 0.6;

    /** How much a disk has queued at most, in seeks' worth, for running reducers and for coming ones. */
    private static final int RUNNING_DEPTH_SEEKS = 256;

    private static final int PREDICTED_DEPTH_SEEKS = 16;

    /** A stage's first reducers show themselves in any order, so its queue deepens only this fast. */
    private static final long GATHER_NANOS_PER_SEEK = 4_000_000;

    /** How long a reducer that reads a file itself usually takes over a block that is in memory. */
    private static final long LINGER_NANOS = 500_000_000;

    /** Its end says that it has had its blocks. A join's reducer may come to its second shuffle only after this long. */
    private static final long LOCAL_LINGER_NANOS = 8_000_000_000L;

    /** Where launches are out of order, a block that has lain unasked this long gives way to running reducers. */
    private static final long STALE_NANOS = 3_000_000_000L;

    /** A search for memory that has failed is not repeated sooner than this. */
    private static final long SEARCH_NANOS = 50_000_000;

    /** A reducer that reads the files itself. */
    private record LocalTask(LocalShuffle shuffle, int first, int end) {}

    private final boolean loadsAreQueued;
    private final BlockCache cache;
    private final Guide guide;
    private final Runs runs;
    private final long seekBytes;
    private final Map<LocalShuffle, ReadingFront> fronts = new LinkedHashMap<>();

    /** When each last waited for a load. */
    private final Map<LocalTask, Long> localTasks = new LinkedHashMap<>();

    /** Those blocks of theirs that are long enough to be read by themselves. */
    private final PerDisk<Deque<Need>> localBlocks = new PerDisk<>(disk -> new ArrayDeque<>());

    /** Loads of which some block may still be held, oldest first. */
    private final List<CacheRead> loads = new ArrayList<>();

    private long agedNanos;
    private long searchedNanos;

    Passes(boolean loadsAreQueued, BlockCache cache, Guide guide, Runs runs) {
        this.loadsAreQueued = loadsAreQueued;
        this.cache = cache;
        this.guide = guide;
        this.runs = runs;
        this.seekBytes = runs.seekBytes;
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
        } else if (!loads.isEmpty()) {
            // The kernel frees the oldest pages first, so what maps write would push out what has been read ahead.
            cache.dropUnheld(output);
        }
    }

    void running(LocalShuffle shuffle, int first, int end, long nowNanos) {
        frontOf(shuffle, nowNanos).running(first, end);
    }

    void runningHere(LocalShuffle shuffle, int first, int end, long nowNanos) {
        if (!frontOf(shuffle, nowNanos).runningHere(first, end)) {
            return;
        }
        localTasks.put(new LocalTask(shuffle, first, end), nowNanos);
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

    void endedHere(LocalShuffle shuffle, int first, int end) {
        LocalTask task = new LocalTask(shuffle, first, end);
        if (localTasks.remove(task) != null) {
            outputsOf(task).forEach(output -> cache.served(output, first, end));
        }
    }

    void missed(LocalOutput output, int partition, long nowNanos) {
        frontOf(output.shuffle, nowNanos).missed(output, partition);
    }

    void forget(LocalShuffle shuffle) {
        fronts.remove(shuffle);
        localTasks.keySet().removeIf(task -> task.shuffle == shuffle);
    }

    void loaded(CacheRead load) {
        if (fronts.containsKey(load.output.shuffle)) {
            loads.add(load);
        }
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
            return fits(local, isLong ? LONG_LOCAL_SHARE : 1) ? local : null;
        }
        ReadingFront best = null;
        Need need = null;
        long unreadBytes = 0;
        for (ReadingFront front : fronts.values()) {
            Need next = front.next(disk);
            if (next != null) {
                unreadBytes += front.shuffle.sizeBytes;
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
            return queuedBytes < PREDICTED_DEPTH_SEEKS * seekBytes && fits(run, PREDICTED_SHARE) ? run : null;
        } else if (makeRoom(run, best.shuffle, nowNanos)) {
            return run;
        }
        Block shorter = runFrom(best, need, 0);
        return queuedBytes < 2 * seekBytes && fits(shorter, 1) ? shorter : null;
    }

    /** Frees the memory of blocks that no request will come for, and sees that those still to be read are there. */
    void age(long nowNanos) {
        if (Math.abs(nowNanos - agedNanos) < LINGER_NANOS) {
            return;
        }
        agedNanos = nowNanos;
        fronts.values().forEach(ReadingFront::age);
        loads.removeIf(
                load -> !fronts.containsKey(load.output.shuffle) || !cache.holdsAny(load.output, load.first, load.end));
        localTasks.entrySet().removeIf(entry -> age(entry, nowNanos));
        long passedOverBytes = 0;
        for (CacheRead load : loads.stream()
                .sorted(Comparator.comparingInt(load -> load.first))
                .toList()) {
            LocalOutput output = load.output;
            ReadingFront front = frontOf(output.shuffle, nowNanos);
            if (nowNanos - load.endedNanos >= LINGER_NANOS) {
                cache.leave(output, load.first, load.end, front::isPresumedRead);
                cache.leave(output, load.first, load.end, at -> isLongUnread(load, at, nowNanos));
                // The server may be seconds behind with what has been released to it.
                output.forEachAsked(read -> cache.refresh(output, read.block().firstPartition(), nowNanos));
            }
            // Spark comes back for the lowest first.
            for (int at = load.first; at < load.end; at++) {
                passedOverBytes += front.isPassedOver(at) && cache.holds(output, at) ? output.sizeBytes(at) : 0;
            }
            if (passedOverBytes > PASSED_OVER_SHARE * cache.capacityBytes()) {
                cache.evict(output, load.first, load.end, front::isPassedOver);
            }
        }
    }

    /** Returns whether the task is taken to have read all of its blocks. */
    private boolean age(Map.Entry<LocalTask, Long> entry, long nowNanos) {
        LocalTask task = entry.getKey();
        List<LocalOutput> outputs = outputsOf(task);
        if (outputs.stream().anyMatch(output -> cache.isLoadingAny(output, task.first, task.end))) {
            entry.setValue(nowNanos);
        }
        boolean endsUnheard = outputs.stream().anyMatch(output -> output.file.isFetchedUnseen());
        boolean isOver = nowNanos - entry.getValue() > (endsUnheard ? 2 * LINGER_NANOS : LOCAL_LINGER_NANOS);
        for (LocalOutput output : outputs) {
            if (isOver) {
                cache.leave(output, task.first, task.end, partition -> true);
            } else {
                cache.refresh(output, task.first, nowNanos);
            }
        }
        return isOver;
    }

    /**
     * Sizeable blocks cannot keep their memory for as long as small ones. Their reducer may read the file itself, or be
     * one of several that share the partition.
     */
    private boolean isLongUnread(CacheRead load, int partition, long nowNanos) {
        LocalOutput output = load.output;
        if (output.sizeBytes(partition) < seekBytes) {
            return false;
        }
        Long waitedNanos = localTasks.get(new LocalTask(output.shuffle, partition, partition + 1));
        boolean isRead = waitedNanos != null
                && (output.sizeBytes(partition) > BLOCK_SEEKS_MAX * seekBytes || nowNanos - waitedNanos > LINGER_NANOS);
        return isRead || (output.shuffle.split.containsKey(partition) && nowNanos - load.endedNanos > STALE_NANOS);
    }

    private boolean isLocal(LocalShuffle shuffle, int partition) {
        return localTasks.keySet().stream()
                .anyMatch(task -> task.shuffle == shuffle && task.first <= partition && partition < task.end);
    }

    private static List<LocalOutput> outputsOf(LocalTask task) {
        return task.shuffle.outputs.stream()
                .filter(output -> task.end <= output.file.partitions())
                .toList();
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
        return heldShareOf(mine) < heldShareOf(theirs);
    }

    private static double heldShareOf(LocalShuffle shuffle) {
        return (double) shuffle.heldBytes / (double) shuffle.sizeBytes;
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

    private boolean fits(Block range, double share) {
        return cache.heldBytes() + range.sizeBytes() <= share * cache.capacityBytes();
    }

    /** Takes blocks that have long lain unasked, and then those of shuffles that hold far more than their share. */
    private boolean makeRoom(Block run, LocalShuffle shuffle, long nowNanos) {
        if (fits(run, RUNNING_SHARE) || Math.abs(nowNanos - searchedNanos) < SEARCH_NANOS) {
            return fits(run, RUNNING_SHARE);
        }
        for (int i = 0; i < loads.size() && !fits(run, RUNNING_SHARE); i++) {
            CacheRead load = loads.get(i);
            ReadingFront front = fronts.get(load.output.shuffle);
            if (front != null && front.isDisordered() && nowNanos - load.endedNanos > STALE_NANOS) {
                cache.evict(
                        load.output,
                        load.first,
                        load.end,
                        at -> !load.output.isAskedFor(at) && !isLocal(front.shuffle, at));
            }
        }
        double mine = (double) (shuffle.heldBytes + run.sizeBytes()) / (double) shuffle.sizeBytes;
        for (int i = loads.size() - 1; i >= 0 && !fits(run, RUNNING_SHARE); i--) {
            CacheRead load = loads.get(i);
            ReadingFront front = fronts.get(load.output.shuffle);
            if (front != null
                    && (front.isDisordered() || heldShareOf(front.shuffle) > 3 * mine)
                    && cache.evict(
                                    load.output,
                                    load.first,
                                    load.end,
                                    front.isDisordered() ? front::isFarAhead : front::isComing)
                            > 0) {
                front.predictAgain();
            }
        }
        searchedNanos = fits(run, RUNNING_SHARE) ? searchedNanos : nowNanos;
        return fits(run, RUNNING_SHARE);
    }
}
