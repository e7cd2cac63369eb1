package io.foreflow.adapters.spark;

import io.foreflow.adapters.files.IndexedOutput;
import io.foreflow.adapters.files.OffsetCache;
import io.foreflow.core.model.Shuffle;
import java.io.IOException;
import java.nio.file.Path;

/** A data file and its index. Paths are worked out when needed, since there may be 100,000 of these. */
final class SparkOutput extends IndexedOutput {
    private final OutputId id;
    private final Layout layout;
    private final Path indexDirectory;
    private final Path dataDirectory;

    SparkOutput(
            Shuffle shuffle,
            OutputId id,
            Layout layout,
            Store.Directory index,
            Store.Directory data,
            long[] offsets,
            OffsetCache cache) {
        super(shuffle, id.map(), data.disk(), offsets, cache);
        this.id = id;
        this.layout = layout;
        this.indexDirectory = index.path();
        this.dataDirectory = data.path();
    }

    @Override
    protected long[] readOffsets(int firstPartition, int endPartition) throws IOException {
        return IndexFile.read(layout.resolve(indexDirectory, id.indexName()), firstPartition, endPartition);
    }

    @Override
    public Path dataFile() {
        return layout.resolve(dataDirectory, id.dataName());
    }
}
