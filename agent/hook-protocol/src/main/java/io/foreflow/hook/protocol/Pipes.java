package io.foreflow.hook.protocol;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.ByteChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;

/** One side's ends of a pair of named pipes. */
public final class Pipes implements AutoCloseable {
    private final ByteChannel in;
    private final ByteChannel out;

    private Pipes(ByteChannel in, ByteChannel out) {
        this.in = in;
        this.out = out;
    }

    /** Never waits for the other side. If that is not there, reading and writing fail at once. */
    public static Pipes open(SecureDirectoryStream<Path> door, Path in, Path out) throws IOException {
        ByteChannel reading = end(door, in, READ);
        try {
            return new Pipes(reading, end(door, out, WRITE));
        } catch (IOException e) {
            reading.close();
            throw e;
        }
    }

    private static ByteChannel end(SecureDirectoryStream<Path> door, Path pipe, StandardOpenOption end)
            throws IOException {
        // Linux opens both ends at once without waiting, and the pipe then seems to have a reader and a writer.
        try (ByteChannel unused = door.newByteChannel(pipe, EnumSet.of(READ, WRITE))) {
            return door.newByteChannel(pipe, EnumSet.of(end));
        }
    }

    public ReadableByteChannel in() {
        return in;
    }

    public WritableByteChannel out() {
        return out;
    }

    /** Ends any read or write that is waiting. */
    @Override
    public void close() throws IOException {
        try {
            in.close();
        } finally {
            out.close();
        }
    }
}
