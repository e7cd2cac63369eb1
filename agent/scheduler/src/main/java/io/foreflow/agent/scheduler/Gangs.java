package io.foreflow.agent.scheduler;

import java.util.BitSet;

/**
 * Divides one shuffle's partitions into gangs: neighbours whose blocks make one run in each file, and fit in memory
 * together. Each host does this alone from its own files. Widths are powers of two where memory allows, so that hosts
 * which see slightly different sizes still end their gangs at the same partitions.
 */
final class Gangs {
    /** Blocks of more than this many seeks' worth lose too little to their seeks to wait for a gang. */
    private static final int BLOCK_SEEKS_MAX = 8;

    /** One gang takes at most this part of the memory, so that the next can be read while it is sent. */
    private static final double MEMORY_SHARE = 0.45;

    /** Or up to this much, where its runs would otherwise be shorter than so many seeks' worth. */
    private static final double TIGHT_SHARE = 0.8;

    private static final int SHORT_SEEKS = 3;

    private final LocalShuffle shuffle;
    private final long bytesMax;
    private final int width;
    /** Each gang's first partition, and the last gang's end, as far as they have been worked out. */
    private final BitSet bounds = new BitSet();

    Gangs(LocalShuffle shuffle, Runs runs, long memoryBytes) {
        this.shuffle = shuffle;
        double shortRunsBytes = (double) SHORT_SEEKS * runs.seekBytes * shuffle.outputs.size();
        bytesMax = 1 + (long) Math.max(MEMORY_SHARE * memoryBytes, Math.min(TIGHT_SHARE * memoryBytes, shortRunsBytes));
        double blockBytes = Math.max(1, (double) shuffle.sizeBytes / shuffle.partitions() / shuffle.outputs.size());
        width = blockBytes > BLOCK_SEEKS_MAX * runs.seekBytes
                ? 1
                : Integer.highestOneBit((int) (Math.sqrt(2) * runs.usualBytes / blockBytes));
        bounds.set(0);
    }

    boolean areSingle() {
        return width == 1;
    }

    int firstOf(int partition) {
        while (bounds.length() <= partition + 1) {
            bounds.set(cut(bounds.length() - 1));
        }
        return bounds.previousSetBit(partition);
    }

    int endOf(int partition) {
        return bounds.nextSetBit(firstOf(partition) + 1);
    }

    /** Where the gang that starts here ends. A width that does not fit is cut into even parts. */
    private int cut(int first) {
        int low = first + 1;
        int high = Math.max(low, Math.min(shuffle.partitions(), (first / width + 1) * width));
        long bytes = shuffle.sizeBytes(first, high);
        long partBytes = Math.min(bytesMax, bytes * 11 / 10 / (bytes / bytesMax + 1));
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (shuffle.sizeBytes(first, middle) <= partBytes) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
