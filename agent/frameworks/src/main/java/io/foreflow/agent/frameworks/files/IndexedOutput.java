package io.foreflow.agent.frameworks.files;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.nio.file.Path;
import java.util.Optional;

/** A map output that is one data file, cut into partitions by an index. */
public abstract class IndexedOutput implements MapOutput {
    /** Where an index lies, which may be on another disk than its data. */
    public record IndexPath(int disk, Path file, long sizeBytes) {}

    private final Shuffle shuffle;
    private final long attempt;
    private final int disk;
    private final Offsets offsets;
    private final long partitionMaxBytes;
    private final boolean old;

    protected IndexedOutput(Shuffle shuffle, long attempt, int disk, Part.Index index) {
        this.shuffle = shuffle;
        this.attempt = attempt;
        this.disk = disk;
        this.offsets = index.offsets();
        this.old = index.old();
        this.partitionMaxBytes = offsets.partitionMaxBytes();
    }

    public abstract Path dataFile();

    /** Empty unless tasks read the index for each block that they take from the file themselves. */
    public Optional<IndexPath> indexPath() {
        return Optional.empty();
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
        return offsets.partitions();
    }

    @Override
    public final long offsetOf(int partition) {
        return offsets.offsetOf(partition);
    }

    @Override
    public final long partitionMaxBytes() {
        return partitionMaxBytes;
    }

    @Override
    public final boolean isOlderThanWatch() {
        return old;
    }

    @Override
    public String toString() {
        return shuffle.name() + "/" + attempt;
    }
}
