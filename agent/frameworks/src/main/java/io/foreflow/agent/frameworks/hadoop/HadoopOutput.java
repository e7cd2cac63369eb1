package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.OffsetCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** A map's {@code file.out} and its index, which are often on different disks. */
final class HadoopOutput extends IndexedOutput {
    private final Path index;
    private final Path data;
    private final boolean old;

    HadoopOutput(LocalDirs.Finished map, boolean old, OffsetCache cache) {
        super(
                map.attempt().shuffle(),
                (long) map.attempt().task() << Integer.SIZE | map.attempt().number(),
                map.disk(),
                map.offsets(),
                cache);
        index = map.index();
        data = map.data();
        this.old = old;
    }

    @Override
    protected long[] readOffsets(int firstPartition, int endPartition) throws IOException {
        long[] offsets = SpillIndex.read(index);
        if (offsets == null || offsets.length != partitions() + 1) {
            throw new IOException(index + " has gone or changed");
        }
        return Arrays.copyOfRange(offsets, firstPartition, endPartition);
    }

    @Override
    public boolean isFetchedByOwnHost() {
        return true;
    }

    @Override
    public boolean isAskedAgainIfAbandoned() {
        return true;
    }

    @Override
    public boolean isKeptAliveByTrickle() {
        return true;
    }

    @Override
    public boolean isOlderThanWatch() {
        return old;
    }

    /** Each is a new JVM. */
    @Override
    public boolean hasSlowStartingReducers() {
        return true;
    }

    @Override
    public Path dataFile() {
        return data;
    }
}
