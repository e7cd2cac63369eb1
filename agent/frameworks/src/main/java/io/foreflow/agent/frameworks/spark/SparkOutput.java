package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.OffsetCache;
import io.foreflow.common.model.Shuffle;
import java.io.IOException;
import java.nio.file.Path;

/** A data file and its index. Paths are worked out when needed, since there may be 100,000 of these. */
final class SparkOutput extends IndexedOutput {
    private final OutputId id;
    private final Store store;
    private final Path indexDirectory;
    private final Path dataDirectory;
    private final int place;

    boolean deleted;

    SparkOutput(
            Shuffle shuffle,
            IndexFile index,
            Store store,
            Store.Directory indexDirectory,
            Store.Directory dataDirectory,
            OffsetCache cache) {
        super(shuffle, index.id().map(), dataDirectory.disk(), index.offsets(), cache);
        this.id = index.id();
        this.store = store;
        this.indexDirectory = indexDirectory.path();
        this.dataDirectory = dataDirectory.path();
        this.place = store.maps.placeOf(id.map());
    }

    @Override
    public boolean isAdaptive() {
        return store.maps.isAdaptive();
    }

    @Override
    public int place() {
        return place;
    }

    @Override
    protected long[] readOffsets(int firstPartition, int endPartition) throws IOException {
        return IndexFile.read(store.layout.resolve(indexDirectory, id.indexName()), firstPartition, endPartition);
    }

    @Override
    public Path dataFile() {
        return store.layout.resolve(dataDirectory, id.dataName());
    }
}
