package io.foreflow.common.model;

import java.util.function.IntToLongFunction;

/** A map output whose sizes are given, with no index file behind it: for benchmarks and tests. */
public class ListedOutput implements MapOutput {
    private final Shuffle shuffle;
    private final long attempt;
    private final int disk;
    private final long[] offsets;

    /** {@code sizeBytes} is asked once for each partition, in order. */
    public ListedOutput(Shuffle shuffle, long attempt, int disk, int partitions, IntToLongFunction sizeBytes) {
        this.shuffle = shuffle;
        this.attempt = attempt;
        this.disk = disk;
        this.offsets = new long[partitions + 1];
        for (int partition = 0; partition < partitions; partition++) {
            offsets[partition + 1] = offsets[partition] + sizeBytes.applyAsLong(partition);
        }
    }

    @Override
    public Shuffle shuffle() {
        return shuffle;
    }

    @Override
    public long attempt() {
        return attempt;
    }

    @Override
    public int disk() {
        return disk;
    }

    @Override
    public int partitions() {
        return offsets.length - 1;
    }

    @Override
    public long offsetOf(int partition) {
        return offsets[partition];
    }
}
