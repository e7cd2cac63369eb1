package io.foreflow.controller.raft.disk;

import io.foreflow.common.BadInputException;
import io.foreflow.common.MachineFaultException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A replica's directory, whose files are named {@code KIND-NUMBER}.
 *
 * @param lockKey names the file that this process has locked, if it has
 */
record Directory(Path path, Optional<Object> lockKey) {
    static final String LOCK = "lock";

    /** Stored in every file. A release reads its own version and all earlier ones. */
    static final int FORMAT_VERSION = 1;

    /** The files could be read, and are not what they should be. */
    static class DamageException extends IOException {
        private static final long serialVersionUID = 1L;

        DamageException(String message) {
            super(message);
        }
    }

    static final class UnknownFormatException extends DamageException {
        private static final long serialVersionUID = 1L;

        UnknownFormatException(int version) {
            super("it is in format " + version + ", and this release reads format " + FORMAT_VERSION);
        }
    }

    Directory(Path path) {
        this(path, Optional.empty());
    }

    /** Call with the lock held. Nothing is then done in another directory that takes this one's place. */
    static Directory locked(Path path) throws IOException {
        return new Directory(path, Optional.of(lockKeyIn(path)));
    }

    private static Object lockKeyIn(Path path) throws IOException {
        return Files.readAttributes(path.resolve(LOCK), BasicFileAttributes.class)
                .fileKey();
    }

    /** A disk that is mounted late has a log of its own, which this one's files would damage. */
    void requireSame() throws IOException {
        if (lockKey.isPresent() && !lockKey.get().equals(lockKeyIn(path))) {
            throw new IOException(path + " is no longer the directory that this process opened, as after a late mount");
        }
    }

    static void requireKnownFormat(int version) throws IOException {
        if (version != FORMAT_VERSION) {
            throw new UnknownFormatException(version);
        }
    }

    static void writeFully(FileChannel file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }

    /** Unlike {@link CompletableFuture#supplyAsync}, it takes work that may throw an {@link IOException}. */
    static <T> CompletableFuture<T> on(Executor thread, Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                result.complete(work.call());
            } catch (Exception | Error e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    Path file(String kind, long number) throws IOException {
        return file(nameOf(kind, number));
    }

    Path file(String name) throws IOException {
        requireSame();
        return path.resolve(name);
    }

    static String nameOf(String kind, long number) {
        return kind + "-" + number;
    }

    /** The numbers of one kind of file, in order. */
    List<Long> numbers(String kind) throws IOException {
        Pattern name = Pattern.compile(kind + "-\\d{1,18}");
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name.asMatchPredicate())
                    .map(found -> Long.valueOf(found.substring(kind.length() + 1)))
                    .sorted()
                    .toList();
        }
    }

    void deleteBelow(String kind, long end) throws IOException {
        for (long number : numbers(kind)) {
            if (number < end) {
                Files.delete(file(kind, number));
            }
        }
    }

    /** Atomic, and survives a power cut. */
    void rename(Path from, Path to) throws IOException {
        requireSame();
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync();
    }

    void sync() throws IOException {
        sync(path);
    }

    void syncAll(String kind) throws IOException {
        for (long number : numbers(kind)) {
            sync(file(kind, number));
        }
    }

    private static void sync(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    /** Throws {@link BadInputException} unless this process's user owns the log. */
    void requireOwner() {
        try {
            List<Long> logs = numbers(SegmentLog.LOG);
            Path oldest = logs.isEmpty() ? path : file(SegmentLog.LOG, logs.get(0));
            if (!Files.getOwner(oldest).equals(Files.getOwner(Path.of("/proc/self")))) {
                String owner = Files.getOwner(oldest).getName();
                throw new BadInputException(path + " belongs to " + owner + ", who could not use another's files in it."
                        + " Nothing was changed. Run this as that user, as with 'sudo -u " + owner + "'");
            }
        } catch (IOException e) {
            throw new MachineFaultException(path + " cannot be read", e);
        }
    }

    /** Throws {@link BadInputException} if a file of the log cannot be written, as when root has made it. */
    void requireWritable() {
        try {
            for (String kind : List.of(SegmentLog.LOG, SegmentLog.SPARE)) {
                for (long number : numbers(kind)) {
                    Path file = file(kind, number);
                    if (!Files.isWritable(file)) {
                        throw new BadInputException(
                                file + " belongs to " + Files.getOwner(file).getName()
                                        + ", and this user cannot write it. Give the directory and its files to this user");
                    }
                }
            }
        } catch (IOException e) {
            throw new MachineFaultException(path + " cannot be read", e);
        }
    }

    long sizeBytes() throws IOException {
        requireSame();
        try (Stream<Path> files = Files.list(path)) {
            // File.length gives zero for a file that has just gone.
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
