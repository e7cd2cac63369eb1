package io.foreflow.agent.frameworks.files;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads task logs, laid out as {@code ROOT/APPLICATION/CONTAINER/FILE}, line by line as they grow. */
public final class LogTailer implements TreeWatcher.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LogTailer.class);
    private static final int DEPTH = 3;

    /** A process says who it is within this much of its log. */
    private static final int HEAD_BYTES = 256 * 1024;

    /** Logs outlive their writers by days or for ever, and each watched directory uses up one of the user's watches. */
    private static final Duration DORMANT_AFTER = Duration.ofMinutes(30);

    /** Longer lines are cut here. */
    private static final int LINE_BYTES_MAX = 4096;

    /** Hears one log, on the watcher's thread. */
    public interface Reader {
        /** A line is old if it was written before the watch began. Of those, only the first in each log are read. */
        void line(String text, boolean old);
    }

    private static final class Tail {
        final Reader reader;
        final ByteArrayOutputStream line = new ByteArrayOutputStream(0);
        long position;

        Tail(Reader reader) {
            this.reader = reader;
        }

        void read(FileChannel channel, long end, ByteBuffer buffer, boolean old) throws IOException {
            while (position < end) {
                buffer.clear().limit((int) Math.min(buffer.capacity(), end - position));
                int count = channel.read(buffer, position);
                if (count <= 0) {
                    return;
                }
                position += count;
                int start = 0;
                for (int i = 0; i < count; i++) {
                    if (buffer.get(i) == '\n') {
                        append(buffer, start, i);
                        String text = line.toString(StandardCharsets.UTF_8);
                        line.reset();
                        reader.line(text, old);
                        start = i + 1;
                    }
                }
                append(buffer, start, count);
            }
        }

        void jumpTo(long newPosition) {
            position = newPosition;
            line.reset();
        }

        private void append(ByteBuffer buffer, int start, int end) {
            line.write(
                    buffer.array(), buffer.arrayOffset() + start, Math.min(end - start, LINE_BYTES_MAX - line.size()));
        }
    }

    private final TreeWatcher watcher;
    private final String fileName;
    private final Function<Path, Reader> readers;
    private final Map<Path, Tail> tails = new HashMap<>();
    private final ByteBuffer buffer = newBuffer();

    /** Needs a watcher that follows writes. */
    public LogTailer(TreeWatcher watcher, String fileName, Function<Path, Reader> readers) {
        this.watcher = watcher;
        this.fileName = fileName;
        this.readers = readers;
    }

    /** The application that a log belongs to. */
    public static String applicationOf(Path log) {
        return log.getName(log.getNameCount() - DEPTH).toString();
    }

    /** Reads a log's first lines, on the caller's thread. */
    public static void readHead(Path log, Reader reader) {
        try (FileChannel channel = FileChannel.open(log)) {
            new Tail(reader).read(channel, HEAD_BYTES, newBuffer(), true);
        } catch (IOException e) {
            LOG.debug("{} cannot be read", log, e);
        }
    }

    public void follow(Path root) {
        watcher.watch(root, this);
    }

    @Override
    public boolean wants(Path relative) {
        return relative.getNameCount() < DEPTH || (relative.getNameCount() == DEPTH && relative.endsWith(fileName));
    }

    /** A container is dormant if its log is, and an application if all its containers are. */
    @Override
    public boolean isDormant(Path root, Path directory) {
        if (!isStale(directory)) {
            return false;
        } else if (root.relativize(directory).getNameCount() > 1) {
            return isStale(directory.resolve(fileName));
        }
        File[] containers = directory.toFile().listFiles();
        return containers == null
                || Arrays.stream(containers).allMatch(container -> isDormant(root, container.toPath()));
    }

    @Override
    public void appeared(Path file, boolean old) {
        if (file.endsWith(fileName)) {
            tails.put(file, new Tail(readers.apply(file)));
            read(file, old);
        }
    }

    @Override
    public void written(Path file) {
        read(file, false);
    }

    @Override
    public void removed(Path file) {
        tails.remove(file);
    }

    @Override
    public void rootRemoved(Path root) {
        follow(root);
    }

    /** Opens the file each time, because logs outlive their writers and nothing says when one is finished. */
    private void read(Path file, boolean old) {
        Tail tail = tails.get(file);
        if (tail == null) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file)) {
            long size = channel.size();
            if (size < tail.position) {
                tail.jumpTo(0);
            }
            tail.read(channel, old ? Math.min(size, HEAD_BYTES) : size, buffer, old);
            if (tail.position < size) {
                tail.jumpTo(size);
            }
        } catch (IOException e) {
            LOG.debug("{} cannot be read", file, e);
        }
    }

    /** A file that does not exist is stale. */
    private static boolean isStale(Path path) {
        return System.currentTimeMillis() - path.toFile().lastModified() > DORMANT_AFTER.toMillis();
    }

    private static ByteBuffer newBuffer() {
        return ByteBuffer.allocate(32 * 1024);
    }
}
