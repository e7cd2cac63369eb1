package io.foreflow.scheduler;

import io.foreflow.core.model.Shuffle;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Arrays;

/** This host's part of one shuffle. */
final class LocalShuffle {
    final Shuffle id;
    final ReferenceLinkedOpenHashSet<LocalOutput> outputs = new ReferenceLinkedOpenHashSet<>(2);
    /** Reducers that may fetch large blocks: their end partition and host, by first partition. */
    final Int2LongLinkedOpenHashMap reducers = new Int2LongLinkedOpenHashMap(2);

    long[] remainingBytesByDisk = new long[0];
    long remainingBytes;
    /** No partition of any output here is larger. */
    long partitionMaxBytes;
    /** What the planner last heard of {@link #remainingBytes}. */
    long reportedBytes;

    LocalShuffle(Shuffle id) {
        this.id = id;
    }

    void addRemaining(int disk, long bytes) {
        if (disk >= remainingBytesByDisk.length) {
            remainingBytesByDisk = Arrays.copyOf(remainingBytesByDisk, disk + 1);
        }
        remainingBytesByDisk[disk] += bytes;
        remainingBytes += bytes;
    }
}
