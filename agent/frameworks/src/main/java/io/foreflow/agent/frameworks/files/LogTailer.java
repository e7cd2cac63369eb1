package io.foreflow.agent.frameworks.files;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.common.model.Names;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** A log that is further ahead is skipped to this far from its end, so that it does not keep the others waiting. */
    private static final int BACKLOG_BYTES_MAX = 512 * 1024;

    private static final int BUFFER_BYTES = 16 * 1024;
    private static final int GONE_MAX = 256;
    private static final int GONE_BYTES_MAX = 16 * 1024;
    private static final int SIBLINGS_MAX = 256;

    /** Hears one log, on the watcher's thread. */
    public interface Reader {
        /** A line is old if it was written before the watch began. Of those, only the first in each log are read. */
        void line(String text, boolean old);

        /** About how much of the heap it keeps of those lines. A new reader takes the place of one that finds no room. */
        default int keptBytes() {
            return 0;
        }
    }

    private static final class Tail {
        Reader reader;
        ByteArrayOutputStream line = new ByteArrayOutputStream(0);
        /** The file's device and inode. */
        final Optional<Object> key;

        long position;
        int chargedBytes;

        Tail(Path file, Reader reader) {
            this.key = keyOf(file);
            this.reader = reader;
        }

        void read(RegularFile file, long end, byte[] buffer, boolean old) throws IOException {
            while (position < end) {
                int count = file.read(buffer, (int) Math.min(buffer.length, end - position), position);
                if (count == 0) {
                    return;
                }
                position += count;
                int start = 0;
                for (int i = 0; i < count; i++) {
                    if (buffer[i] == '\n') {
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
            dropLine();
        }

        /** And its buffer, which is as long as the longest line has been. */
        void dropLine() {
            line = new ByteArrayOutputStream(0);
        }

        private void append(byte[] buffer, int start, int end) {
            line.write(buffer, start, Math.min(end - start, LINE_BYTES_MAX - line.size()));
        }
    }

    private final Quota quota;
    private final String fileName;
    private final boolean isOfTasks;
    private final Predicate<Path> isForeign;
    private final Function<Path, Reader> readers;
    private final Map<Path, Tail> tails = new HashMap<>();
    /** Of logs that have just gone, and may have been rotated. */
    private final Map<Path, Tail> gone = new Recent<>(GONE_MAX);

    private final byte[] buffer = new byte[BUFFER_BYTES];

    /** It serves one watcher, which must follow all writes. It passes over the root's entries that are foreign. */
    public LogTailer(Quota quota, String fileName, Predicate<Path> isForeign, Function<Path, Reader> readers) {
        this(quota, fileName, false, isForeign, readers);
    }

    private LogTailer(
            Quota quota,
            String fileName,
            boolean isOfTasks,
            Predicate<Path> isForeign,
            Function<Path, Reader> readers) {
        this.quota = quota;
        this.fileName = fileName;
        this.isOfTasks = isOfTasks;
        this.isForeign = isForeign;
        this.readers = readers;
    }

    /** For containers that begin a log for each task. There may be thousands of old ones, so no old line is read. */
    public static LogTailer ofTasks(Quota quota, String prefix, Function<Path, Reader> readers) {
        return new LogTailer(quota, prefix, true, directory -> false, readers);
    }

    /** The application that a log belongs to. */
    public static String applicationOf(Path log) {
        return Names.printable(log.getName(log.getNameCount() - DEPTH).toString());
    }

    public static String containerOf(Path log) {
        return log.getName(log.getNameCount() - 2).toString();
    }

    /** Reads a log's first lines, on the caller's thread, until they are enough. */
    public static void readHead(Path log, Reader reader, BooleanSupplier isEnough) {
        try (RegularFile file = RegularFile.open(log)) {
            Tail head = new Tail(log, reader);
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int end = BUFFER_BYTES; end <= HEAD_BYTES && !isEnough.getAsBoolean(); end += BUFFER_BYTES) {
                head.read(file, end, buffer, true);
            }
        } catch (IOException e) {
            LOG.debug("{}", Names.printable(e.toString()));
        }
    }

    @Override
    public String applicationAt(List<String> directory) {
        return directory.isEmpty() ? "" : directory.get(0);
    }

    @Override
    public boolean wants(List<String> directory, String name) {
        return directory.size() < DEPTH - 1 || (directory.size() == DEPTH - 1 && isLog(name));
    }

    private boolean isLog(String name) {
        return isOfTasks ? name.startsWith(fileName) : name.equals(fileName);
    }

    /** A container is dormant if its log is, and an application if all its containers are. */
    @Override
    public boolean isDormant(Path root, Path directory) {
        if (root.equals(directory.getParent()) && isForeign.test(directory)) {
            return true;
        } else if (!isStale(directory)) {
            return false;
        } else if (root.relativize(directory).getNameCount() > 1) {
            return isStale(directory.resolve(fileName));
        }
        try (Stream<Path> containers = Files.list(directory)) {
            return containers.allMatch(container -> isDormant(root, container));
        } catch (IOException | UncheckedIOException e) {
            return true;
        }
    }

    @Override
    public boolean appeared(Path file, boolean old) {
        if (!isLog(file.getFileName().toString())) {
            return false;
        }
        Tail before = gone.remove(file);
        if (before != null && !old) {
            readRotated(file, before);
        }
        Tail tail = new Tail(file, readers.apply(file));
        tails.put(file, tail);
        read(file, tail, old);
        charge(file, tail);
        return true;
    }

    @Override
    public void written(Path file) {
        Tail tail = Objects.requireNonNull(tails.get(file));
        read(file, tail, false);
        charge(file, tail);
    }

    @Override
    public void removed(Path file) {
        Tail tail = tails.remove(file);
        if (tail != null) {
            quota.keepText(applicationOf(file), tail.chargedBytes, 0);
            if (tail.chargedBytes <= GONE_BYTES_MAX) {
                gone.put(file, tail);
            }
        }
    }

    private void charge(Path file, Tail tail) {
        if (tail.line.size() == 0) {
            tail.dropLine();
        }
        int bytes = tail.reader.keptBytes() + (tail.line.size() == 0 ? 0 : LINE_BYTES_MAX);
        if (bytes != tail.chargedBytes && !quota.keepText(applicationOf(file), tail.chargedBytes, bytes)) {
            tail.reader = readers.apply(file);
            tail.dropLine();
            bytes = 0;
        }
        tail.chargedBytes = bytes;
    }

    /** A log is written to under its new name until the next is opened, and a task's end may be among those lines. */
    private void readRotated(Path log, Tail tail) {
        try (Stream<Path> siblings = Files.list(log.resolveSibling("."))) {
            siblings.limit(SIBLINGS_MAX)
                    .filter(other -> !other.endsWith(fileName) && keyOf(other).equals(tail.key))
                    .forEach(rotated -> read(rotated, tail, false));
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("{}", Names.printable(e.toString()));
        }
    }

    private static Optional<Object> keyOf(Path file) {
        return Optional.ofNullable(TreeWatcher.attributesOf(file, LinkOption.NOFOLLOW_LINKS))
                .map(BasicFileAttributes::fileKey);
    }

    /** Opens the file each time, because logs outlive their writers and nothing says when one is finished. */
    private void read(Path path, Tail tail, boolean old) {
        try (RegularFile file = RegularFile.open(path)) {
            long size = file.sizeBytes();
            if (size < tail.position) {
                tail.jumpTo(0);
            }
            tail.read(file, Math.min(size, isOfTasks ? 0 : HEAD_BYTES), buffer, old);
            long unreadMaxBytes = old ? 0 : BACKLOG_BYTES_MAX;
            if (size - tail.position > unreadMaxBytes) {
                tail.jumpTo(size - unreadMaxBytes);
            }
            tail.read(file, size, buffer, false);
        } catch (IOException e) {
            LOG.debug("{}", Names.printable(e.toString()));
        }
    }

    /** A file that does not exist is stale. */
    private static boolean isStale(Path path) {
        return System.currentTimeMillis() - path.toFile().lastModified() > DORMANT_AFTER.toMillis();
    }
}
