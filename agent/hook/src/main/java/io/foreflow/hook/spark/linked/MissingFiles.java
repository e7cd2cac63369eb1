package io.foreflow.hook.spark.linked;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Says why Spark has failed to open a file, on the thread that tried. It matters since a client tries again after a closed
 * connection, which other tasks share, and never after a refusal.
 */
final class MissingFiles {
    /** A request can be this late without the hook too, as when TCP sends it again. */
    private static final long PROMPT_NANOS = MILLISECONDS.toNanos(200);

    private static final int NEIGHBOURS_MAX = 1024;

    private MissingFiles() {}

    /** Whether the file may have been there when plain Spark would have looked. */
    static boolean isLate(long askedNanos) {
        return System.nanoTime() - askedNanos >= PROMPT_NANOS;
    }

    static boolean tellsOfDeletion(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof NoSuchFileException) {
                return isDeleted(Paths.get(((NoSuchFileException) cause).getFile()));
            }
        }
        return false;
    }

    /** Only its own directory can prove that, which that of a disk that is away, failing or shut to the server cannot. */
    static boolean isDeleted(Path file) {
        Path directory = file.resolveSibling(".");
        return Files.isDirectory(directory) && Files.notExists(file, NOFOLLOW_LINKS) && Files.isDirectory(directory);
    }

    /**
     * How long at least a directory above it has been deleted or out of sight, on a disk that is still there. The nearest that is left has
     * then changed since the request came, as a bare mount point has not.
     */
    static OptionalLong nanosWithoutDirectory(Path file, long askedNanos) {
        long askedMillis = System.currentTimeMillis() - NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
        try {
            for (Path lost = file.getParent(); lost != null; lost = lost.getParent()) {
                if (isDeleted(lost)) {
                    long changedMillis =
                            Files.getLastModifiedTime(lost.resolveSibling(".")).toMillis();
                    return changedMillis > askedMillis && !wasRenamed(lost, file)
                            ? OptionalLong.of(MILLISECONDS.toNanos(System.currentTimeMillis() - changedMillis))
                            : OptionalLong.empty();
                }
            }
        } catch (IOException | UncheckedIOException e) {
            // Then the disk is failing.
        }
        return OptionalLong.empty();
    }

    private static boolean wasRenamed(Path directory, Path file) throws IOException {
        Path within = directory.relativize(file);
        try (Stream<Path> neighbours = Files.list(directory.resolveSibling("."))) {
            return neighbours.limit(NEIGHBOURS_MAX).anyMatch(other -> Files.exists(other.resolve(within)));
        }
    }
}
