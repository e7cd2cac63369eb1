package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Shuffle;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This host's part of one shuffle. */
final class LocalShuffle {
    private static final int MEDIAN_SAMPLE_PARTITIONS = 63;
    private static final long UNMEASURED = -1;

    final Shuffle id;
    final ReferenceLinkedOpenHashSet<LocalOutput> outputs = new ReferenceLinkedOpenHashSet<>(2);
    /** Reducers that may fetch large blocks: their end partition and host, by first partition. */
    final Int2LongLinkedOpenHashMap reducers = new Int2LongLinkedOpenHashMap(2);
    /** Partitions that are predicted map by map, and not from {@link #reducers}. */
    final Int2ObjectOpenHashMap<SplitPartition> split = new Int2ObjectOpenHashMap<>(0);
    /** How often a request has contradicted {@link #reducers}, by first partition. */
    final Int2IntOpenHashMap contradictions = new Int2IntOpenHashMap(0);

    /** How many stages have read it before the present one, by any host's word. */
    int earlierReads;
    /** How many of those repeats this host's own logs have shown. */
    int stagesRepeatingHere;

    /** The shuffle has at least this many maps. */
    int maps;
    /** No reducer of an adaptive shuffle is known to read more. */
    int rangeMaxPartitions = 1;

    long[] remainingBytesByDisk = new long[0];
    long remainingBytes;
    long sizeBytes;
    /** No partition of any output here is larger. */
    long partitionMaxBytes;
    /** What the planner last heard of {@link #remainingBytes}. */
    long reportedBytes;

    // What reading ahead knows.
    /** The partitions whose reducers have started. */
    final BitSet seen = new BitSet(0);

    Launches launches = new Launches(seen, 0);
    /** It is being read ahead. */
    boolean live;

    long activeNanos;
    long heldBytes;
    /** They change with its files until its first reducer has started. */
    @Nullable
    Gangs gangs;
    /** What has been fetched of it from the cache. */
    long hitBytes;
    /** How many requests in a row were for blocks that had been served, and the partition of the first. */
    int repeats;

    int firstRepeated;
    /** It is being read again, and reducers of the earlier read may still be running. */
    boolean hasStragglers;

    private long medianBytes = UNMEASURED;
    private boolean adaptive;

    LocalShuffle(Shuffle id) {
        this.id = id;
    }

    void add(LocalOutput output) {
        outputs.add(output);
        adaptive = outputs.first().file.isAdaptive();
        gangs = seen.isEmpty() ? null : gangs;
        sizeBytes += output.remainingBytes;
        addRemaining(output.disk, output.remainingBytes);
        maps = Math.max(maps, output.file.place() + 1);
        medianBytes = UNMEASURED;
    }

    /** Into the order of their maps, which is the order in which a task reads its own host's files. */
    void sortOutputs() {
        outputs.stream()
                .sorted(Comparator.comparingLong(output -> output.file.attempt()))
                .toList()
                .forEach(outputs::addAndMoveToLast);
    }

    int partitions() {
        return outputs.first().file.partitions();
    }

    /** Whether both are being read, and most likely by the same tasks. */
    boolean isReadWith(LocalShuffle other) {
        return !seen.isEmpty()
                && !other.seen.isEmpty()
                && partitions() == other.partitions()
                && id.name().regionMatches(0, other.id.name(), 0, id.name().lastIndexOf('/') + 1);
    }

    boolean isAdaptive() {
        return adaptive;
    }

    /** How much larger a partition is than most, going by this host's outputs. */
    double timesMedian(int partition) {
        if (medianBytes == UNMEASURED) {
            long[] sample = IntStream.range(0, Math.min(partitions(), MEDIAN_SAMPLE_PARTITIONS))
                    .mapToLong(at -> sizeBytes(at, at + 1))
                    .sorted()
                    .toArray();
            medianBytes = sample[sample.length / 2];
        }
        return (double) sizeBytes(partition, partition + 1) / (double) Math.max(1, medianBytes);
    }

    long sizeBytes(int first, int end) {
        long bytes = 0;
        for (LocalOutput output : outputs) {
            bytes += end <= output.file.partitions() ? output.file.sizeBytes(first, end) : 0;
        }
        return bytes;
    }

    void addRemaining(int disk, long bytes) {
        if (disk >= remainingBytesByDisk.length) {
            remainingBytesByDisk = Arrays.copyOf(remainingBytesByDisk, disk + 1);
        }
        remainingBytesByDisk[disk] += bytes;
        remainingBytes += bytes;
    }
}
