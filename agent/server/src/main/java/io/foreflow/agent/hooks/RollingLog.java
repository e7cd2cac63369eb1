package io.foreflow.agent.hooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a log as it grows, and as it is rolled over or truncated. Commons IO's Tailer ends for good if it looks in mid-rollover. */
final class RollingLog implements Closeable {
    private final Path path;
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    private @Nullable FileChannel file;
    private @Nullable Object fileKey;
    private long position;

    RollingLog(Path path) {
        this.path = path;
    }

    /** Some more whole lines, or none at the end. It can be called again after a failure. */
    List<String> read() throws IOException {
        // Asked first, so that the old file's last lines are read before it is given up.
        Object currentKey =
                Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        List<String> lines = file == null ? List.of() : read(file);
        if (!lines.isEmpty() || currentKey.equals(fileKey)) {
            return lines;
        }
        FileChannel next = FileChannel.open(path);
        close();
        file = next;
        fileKey = currentKey;
        position = 0;
        return read(next);
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private List<String> read(FileChannel open) throws IOException {
        position = open.size() < position ? 0 : position;
        open.read(buffer.clear(), position);
        int end = buffer.position();
        while (end > 0 && buffer.get(end - 1) != '\n') {
            end--;
        }
        end = end == 0 && !buffer.hasRemaining() ? buffer.capacity() : end;
        position += end;
        return new String(buffer.array(), 0, end, UTF_8).lines().toList();
    }
}
