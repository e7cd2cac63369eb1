package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.agent.measure.CacheSample;
import java.io.IOException;
import java.nio.file.Path;

/** Finds whether one page is cached by asking for it, since Linux does not say so of other users' files. It may wait for the disk. */
public record PageProbe(Path file, long offset) implements CacheSample.Page {
    @Override
    public boolean isCached() throws IOException {
        try (RegularFile open = RegularFile.open(file)) {
            return Kernel.startReading(open, offset, offset + 1, Kernel.PAGE_BYTES) == 0;
        }
    }
}
