package io.foreflow.agent.frameworks.files;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/** A map output whose offsets stay in its index file, and come through an {@link OffsetCache}. */
public abstract class IndexedOutput implements MapOutput {
    /** Enough for Spark's default of 200 partitions. More must not push running reducers' pages out of the cache. */
    private static final int OFFSETS_KEPT_AT_FIRST = 4 * OffsetCache.PAGE_OFFSETS;

    private final Shuffle shuffle;
    private final long attempt;
    private final int disk;
    private final int partitions;
    private final long lengthBytes;
    private final long partitionMaxBytes;
    private final OffsetCache cache;
    private final int owner;

    /** Takes the whole index as it was just read: one offset more than there are partitions. */
    protected IndexedOutput(Shuffle shuffle, long attempt, int disk, long[] offsets, OffsetCache cache) {
        this.shuffle = shuffle;
        this.attempt = attempt;
        this.disk = disk;
        this.partitions = offsets.length - 1;
        this.lengthBytes = offsets[partitions];
        this.partitionMaxBytes = IntStream.range(0, partitions)
                .mapToLong(partition -> offsets[partition + 1] - offsets[partition])
                .max()
                .orElse(0);
        this.cache = cache;
        this.owner = cache.newOwner();
        int kept = cache.hasRoomFor(partitions) ? partitions : Math.min(partitions, OFFSETS_KEPT_AT_FIRST);
        for (int first = 0; first < kept; first += OffsetCache.PAGE_OFFSETS) {
            cache.put(owner, first / OffsetCache.PAGE_OFFSETS, Arrays.copyOfRange(offsets, first, endOfPage(first)));
        }
    }

    /** Reads where partitions {@code [firstPartition, endPartition)} start. One small read, on any thread. */
    protected abstract long[] readOffsets(int firstPartition, int endPartition) throws IOException;

    public abstract Path dataFile();

    /** Leaves its room in the cache to others, once it has been reported gone. Reads that are under way still ask its sizes. */
    public final void forget() {
        for (int first = 0; first < partitions; first += OffsetCache.PAGE_OFFSETS) {
            cache.giveUp(owner, first / OffsetCache.PAGE_OFFSETS);
        }
    }

    /** Whether {@link #offsetOf} can answer without reading. */
    final boolean isAtHand(int partition) {
        return partition == 0
                || partition == partitions
                || cache.get(owner, partition / OffsetCache.PAGE_OFFSETS) != null;
    }

    /** Reads a page on any thread. What it returns puts the page into the cache, and is for the loop to run. */
    final Runnable fetchPage(int page) {
        long[] offsets = load(page * OffsetCache.PAGE_OFFSETS);
        return () -> cache.put(owner, page, offsets);
    }

    @Override
    public final Shuffle shuffle() {
        return shuffle;
    }

    @Override
    public final long attempt() {
        return attempt;
    }

    @Override
    public final int disk() {
        return disk;
    }

    @Override
    public final int partitions() {
        return partitions;
    }

    @Override
    public final long offsetOf(int partition) {
        if (partition == 0 || partition == partitions) {
            return partition == 0 ? 0 : lengthBytes;
        }
        int page = Objects.checkIndex(partition, partitions) / OffsetCache.PAGE_OFFSETS;
        long[] offsets = cache.get(owner, page);
        if (offsets == null) {
            offsets = load(page * OffsetCache.PAGE_OFFSETS);
            cache.put(owner, page, offsets);
        }
        return offsets[partition % OffsetCache.PAGE_OFFSETS];
    }

    /** Never negative, even between a true offset and a guessed one. */
    @Override
    public final long sizeBytes(int firstPartition, int endPartition) {
        return Math.max(0, offsetOf(endPartition) - offsetOf(firstPartition));
    }

    @Override
    public final long partitionMaxBytes() {
        return partitionMaxBytes;
    }

    @Override
    public String toString() {
        return shuffle.name() + "/" + attempt;
    }

    private long[] load(int first) {
        try {
            return readOffsets(first, endOfPage(first));
        } catch (IOException e) {
            // The output has just been deleted, so no fetch can succeed. Even sizes will do until it is reported gone.
            return IntStream.range(first, endOfPage(first))
                    .mapToLong(partition -> lengthBytes / partitions * partition)
                    .toArray();
        }
    }

    private int endOfPage(int first) {
        return Math.min(first + OffsetCache.PAGE_OFFSETS, partitions);
    }
}
