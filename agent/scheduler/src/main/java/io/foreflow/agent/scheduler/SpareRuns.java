package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.Set;

/**
 * Shapes runs while memory holds all that running reducers need, so that gangs need not take turns. A run then takes in
 * every running neighbour, and reads on for coming reducers as far as its shuffle's share of the memory allows.
 */
final class SpareRuns {
    /** One run from every file of the shuffles that are being read takes at most this part of the memory. */
    private static final double MEMORY_SHARE = 0.85;

    /** While launches are out of order, most of a longer run would be given up unused. */
    private static final double OUT_OF_ORDER_SHARE = 0.45;

    private static final long BUSY_NANOS = 5_000_000_000L;

    private final BlockCache cache;
    private final Runs runs;
    /** The shuffles that share the memory. */
    private final Set<LocalShuffle> busy = new ReferenceOpenHashSet<>();

    private long busyBytes;

    SpareRuns(BlockCache cache, Runs runs) {
        this.cache = cache;
        this.runs = runs;
    }

    void reducerSeen(LocalShuffle shuffle) {
        if (hasMuchLeft(shuffle) && busy.add(shuffle)) {
            busyBytes += shuffle.sizeBytes;
        }
    }

    void sweep(long nowNanos) {
        busy.removeIf(shuffle -> !hasMuchLeft(shuffle) || nowNanos - shuffle.activeNanos > BUSY_NANOS);
        busyBytes = busy.stream().mapToLong(shuffle -> shuffle.sizeBytes).sum();
    }

    private static boolean hasMuchLeft(LocalShuffle shuffle) {
        return 3 * shuffle.remainingBytes > shuffle.sizeBytes;
    }

    /** The run of the running reducers from this partition on. */
    Block running(LocalOutput output, int first) {
        return runs.extend(output, first, first + 1, maxBytes(), at -> at > first && output.shuffle.seen.get(at));
    }

    /** That run, lengthened. A device takes about a seek's worth in one request, so it ends just short of a whole one. */
    Block lengthened(LocalOutput output, int first) {
        Block running = running(output, first);
        LocalShuffle shuffle = output.shuffle;
        double share =
                (double) shuffle.sizeBytes / (double) (busyBytes + (busy.contains(shuffle) ? 0 : shuffle.sizeBytes));
        double seeks = MEMORY_SHARE * share * cache.capacityBytes() / shuffle.outputs.size() / runs.seekBytes;
        seeks = shuffle.launches.areOutOfOrder() ? Math.min(seeks, Math.max(1, seeks * OUT_OF_ORDER_SHARE)) : seeks;
        // Reducers start in order, so those just before a running one are running too, though nothing has said so.
        long usualBytes = (long) (Math.max(1, seeks) * runs.seekBytes);
        int from = runs.extend(
                        output, first, first + 1, usualBytes, at -> at < first && shuffle.launches.mayBeRunning(at))
                .firstPartition();
        long runningSeeks = output.file.sizeBytes(from, running.endPartition()) / runs.seekBytes + 1;
        double bytes = (seeks >= 1 ? Math.max((long) seeks, runningSeeks) : seeks) * runs.seekBytes;
        return runs.extend(output, from, running.endPartition(), Math.min((long) bytes, maxBytes()), at -> at > first);
    }

    private long maxBytes() {
        return Math.min(runs.usualBytes, cache.capacityBytes() / 8);
    }
}
