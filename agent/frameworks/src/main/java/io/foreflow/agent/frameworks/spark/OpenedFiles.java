package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import java.util.Optional;

/**
 * Matches the files that tasks say they are reading with a DataNode's blocks, whose names tell nothing. A file and its last
 * block differ in length by whole blocks, and so agree in their last 20 bits.
 */
final class OpenedFiles {
    private static final int BLOCK_UNIT_BYTES = 1 << 20;
    private static final int FILES_MAX = 512;

    /** A task reads its file's footer first. A later reader is likelier to be another host's. */
    private static final long FRESH_NANOS = 3_000_000_000L;

    private record Opening(String application, long nanos) {}

    private final Recent<Long, Opening> openings = new Recent<>(FILES_MAX);

    void opened(String application, long fileBytes, long nowNanos) {
        openings.put(fileBytes % BLOCK_UNIT_BYTES, new Opening(application, nowNanos));
    }

    Optional<String> readerOf(long blockBytes, long nowNanos) {
        long oddBytes = blockBytes % BLOCK_UNIT_BYTES;
        return Optional.ofNullable(openings.get(oddBytes))
                .filter(opening -> oddBytes != 0 && nowNanos - opening.nanos < FRESH_NANOS)
                .map(Opening::application);
    }
}
