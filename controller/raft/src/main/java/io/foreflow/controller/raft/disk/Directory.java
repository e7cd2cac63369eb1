package io.foreflow.controller.raft.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A replica's directory, whose files are named {@code KIND-NUMBER}. */
record Directory(Path path) {
    /** Stored in every file. A release reads its own version and all earlier ones. */
    static final int FORMAT_VERSION = 1;

    static final class UnknownFormatException extends IOException {
        private static final long serialVersionUID = 1L;

        UnknownFormatException(int version) {
            super("it is in format " + version + ", and this release reads format " + FORMAT_VERSION);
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

    Path file(String kind, long number) {
        return path.resolve(kind + "-" + number);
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

    /** Atomic, and survives a power cut. */
    void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync();
    }

    void sync() throws IOException {
        try (FileChannel directory = FileChannel.open(path)) {
            directory.force(true);
        }
    }

    long sizeBytes() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            // File.length gives zero for a file that has just gone.
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
