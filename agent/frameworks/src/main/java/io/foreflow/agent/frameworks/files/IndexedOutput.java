package io.foreflow.agent.frameworks.files;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.nio.file.Path;

/** A map output that is one data file, cut into partitions by an index. */
public abstract class IndexedOutput implements MapOutput {
    private final Shuffle shuffle;
    private final long attempt;
    private final int disk;
    private final Offsets offsets;
    private final long partitionMaxBytes;

    protected IndexedOutput(Shuffle shuffle, long attempt, int disk, Offsets offsets) {
        this.shuffle = shuffle;
        this.attempt = attempt;
        this.disk = disk;
        this.offsets = offsets;
        this.partitionMaxBytes = offsets.partitionMaxBytes();
    }

    public abstract Path dataFile();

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
    public String toString() {
        return shuffle.name() + "/" + attempt;
    }
}
