package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Decides how long the blocks that {@link Passes} has read keep their memory. A block that is fetched frees it by itself.
 * No request comes for the others: their reducers read the files themselves, or have been passed over.
 */
final class PassMemory {
    /** Runs for running reducers may fill this part of the memory. The rest is for single blocks that are asked for. */
    private static final double RUNNING_SHARE = 0.9;

    /** Blocks whose reducers were passed over keep this part. */
    private static final double PASSED_OVER_SHARE = 0.35;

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

    private final BlockCache cache;
    private final Map<LocalShuffle, ReadingFront> fronts;
    private final long seekBytes;

    /** When each last waited for a load. */
    private final Map<LocalTask, Long> localTasks = new LinkedHashMap<>();

    /** Loads of which some block may still be held, oldest first. */
    private final List<CacheRead> loads = new ArrayList<>();

    private long agedNanos;
    private long searchedNanos;

    PassMemory(BlockCache cache, Map<LocalShuffle, ReadingFront> fronts, long seekBytes) {
        this.cache = cache;
        this.fronts = fronts;
        this.seekBytes = seekBytes;
    }

    static double heldShareOf(LocalShuffle shuffle) {
        return (double) shuffle.heldBytes / (double) shuffle.sizeBytes;
    }

    void loaded(CacheRead load, Load.Outcome outcome) {
        if (fronts.containsKey(load.output.shuffle)) {
            loads.add(load);
            cache.found(outcome == Load.Outcome.WAS_CACHED);
        }
    }

    /** The kernel frees the oldest pages first, so what maps write would push out what has been read from the disk. */
    void writtenBesideReaders(LocalOutput output) {
        if (!loads.isEmpty()) {
            cache.dropUnheld(output);
        }
    }

    void startedHere(LocalShuffle shuffle, int first, int end, long nowNanos) {
        localTasks.put(new LocalTask(shuffle, first, end), nowNanos);
    }

    void endedHere(LocalShuffle shuffle, int first, int end) {
        LocalTask task = new LocalTask(shuffle, first, end);
        if (localTasks.remove(task) != null) {
            outputsOf(task).forEach(output -> cache.served(output, first, end));
        }
    }

    void forget(LocalShuffle shuffle) {
        localTasks.keySet().removeIf(task -> task.shuffle == shuffle);
        loads.removeIf(load -> load.output.shuffle == shuffle);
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
            ReadingFront front = Objects.requireNonNull(fronts.get(output.shuffle));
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
                && (output.sizeBytes(partition) > Passes.BLOCK_SEEKS_MAX * seekBytes
                        || nowNanos - waitedNanos > LINGER_NANOS);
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

    boolean fits(Block range, double share) {
        return cache.heldBytes() + range.sizeBytes() <= share * cache.capacityBytes();
    }

    /** Takes blocks that have long lain unasked, and then those of shuffles that hold far more than their share. */
    boolean makeRoom(Block run, LocalShuffle shuffle, long nowNanos) {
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
            if (front != null && (front.isDisordered() || heldShareOf(front.shuffle) > 3 * mine)) {
                IntPredicate spare = front.isDisordered() ? front::isFarAhead : front::isComing;
                if (cache.evict(load.output, load.first, load.end, spare) > 0) {
                    front.predictAgain();
                }
            }
        }
        searchedNanos = fits(run, RUNNING_SHARE) ? searchedNanos : nowNanos;
        return fits(run, RUNNING_SHARE);
    }
}
