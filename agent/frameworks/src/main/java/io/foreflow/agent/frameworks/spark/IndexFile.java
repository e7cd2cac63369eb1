package io.foreflow.agent.frameworks.spark;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Spark's index: where each partition starts, then the data's length, as big-endian longs. */
record IndexFile(OutputId id, Path path, long[] offsets) {
    /** Spark's own limit for a sorted shuffle. */
    private static final int PARTITIONS_MAX = 1 << 24;

    /** Empty if the file is gone or is no index. */
    static Optional<IndexFile> read(Path file) {
        return Optional.ofNullable(OutputId.ofIndex(file))
                .flatMap(id -> Optional.ofNullable(readOffsets(file)).map(offsets -> new IndexFile(id, file, offsets)));
    }

    private static long @Nullable [] readOffsets(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            long size = channel.size();
            long count = size / Long.BYTES;
            if (size % Long.BYTES != 0 || count < 2 || count > PARTITIONS_MAX + 1) {
                return null;
            }
            long[] offsets = read(channel, 0, (int) count);
            for (int i = 1; i < count; i++) {
                if (offsets[i] < offsets[i - 1]) {
                    return null;
                }
            }
            return offsets[0] == 0 ? offsets : null;
        } catch (IOException e) {
            return null;
        }
    }

    static long[] read(Path file, int first, int end) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return read(channel, first, end);
        }
    }

    private static long[] read(FileChannel channel, int first, int end) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate((end - first) * Long.BYTES);
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, (long) first * Long.BYTES + bytes.position()) < 0) {
                throw new EOFException();
            }
        }
        long[] offsets = new long[end - first];
        bytes.flip().asLongBuffer().get(offsets);
        return offsets;
    }
}
