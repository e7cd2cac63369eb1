package io.foreflow.agent.scheduler.inventory;

import io.foreflow.common.model.MapOutput;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** How one shuffle's bytes are spread over its partitions, going by an even sample of this host's outputs. */
public final class PartitionSizes {
    public static final int OUTPUTS_MAX = 64;

    private static final int MEDIAN_PARTITIONS = 63;
    private static final long UNMEASURED = -1;

    private final List<MapOutput> sample = new ArrayList<>(2);
    private long offered;
    private long sampleBytes;
    private long medianBytes = UNMEASURED;

    void add(MapOutput file) {
        offered++;
        long place = offered <= OUTPUTS_MAX ? offered - 1 : Math.floorMod(HashCommon.murmurHash3(offered), offered);
        if (place >= OUTPUTS_MAX) {
            return;
        } else if (place == sample.size()) {
            sample.add(file);
        } else {
            sampleBytes -= sizeBytes(sample.set((int) place, file));
        }
        sampleBytes += sizeBytes(file);
        medianBytes = UNMEASURED;
    }

    /** From 0 to 1. */
    double shareOf(int first, int end) {
        return (double) sizeBytes(first, end) / (double) Math.max(1, sampleBytes);
    }

    /** How much larger a partition is than most. */
    public double timesMedian(int partition) {
        if (medianBytes == UNMEASURED) {
            long[] sizes = IntStream.range(0, Math.min(sample.get(0).partitions(), MEDIAN_PARTITIONS))
                    .mapToLong(at -> sizeBytes(at, at + 1))
                    .sorted()
                    .toArray();
            medianBytes = sizes[sizes.length / 2];
        }
        return (double) sizeBytes(partition, partition + 1) / (double) Math.max(1, medianBytes);
    }

    private long sizeBytes(int first, int end) {
        long bytes = 0;
        for (MapOutput file : sample) {
            bytes += end <= file.partitions() ? file.sizeBytes(first, end) : 0;
        }
        return bytes;
    }

    private static long sizeBytes(MapOutput file) {
        return file.sizeBytes(0, file.partitions());
    }
}
