package io.foreflow.hook.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;

/** Cuts what comes from a pipe into frames. */
public final class Inbox {
    private static final int READ_BYTES = 1 << 16;

    private final ReadableByteChannel pipe;
    private final int frameBytesMax;
    private ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);

    private Inbox(ReadableByteChannel pipe, int frameBytesMax) {
        this.pipe = pipe;
        this.frameBytesMax = frameBytesMax;
        buffer.flip();
    }

    public static Inbox ofEvents(ReadableByteChannel pipe) {
        return new Inbox(pipe, Events.CALL_BYTES_MAX + 4096);
    }

    /** Orders are short, so that bytes which are no orders are soon known for that. */
    public static Inbox ofOrders(ReadableByteChannel pipe) {
        return new Inbox(pipe, 1024);
    }

    /** Waits for at least one frame. Each begins at its type, and is valid until the next call. */
    public List<ByteBuffer> next() throws IOException {
        List<ByteBuffer> frames = readOnce();
        while (frames.isEmpty()) {
            frames = readOnce();
        }
        return frames;
    }

    /** The same for a pipe that never waits, so there may be none. */
    public List<ByteBuffer> readOnce() throws IOException {
        fill();
        List<ByteBuffer> frames = new ArrayList<>();
        while (buffer.remaining() >= wantedBytes()) {
            int length = buffer.getInt();
            ByteBuffer frame = buffer.slice();
            frame.limit(length);
            frames.add(frame);
            buffer.position(buffer.position() + length);
        }
        return frames;
    }

    private void fill() throws IOException {
        int capacity = Math.max(wantedBytes(), READ_BYTES);
        buffer = capacity == buffer.capacity()
                ? buffer.compact()
                : ByteBuffer.allocate(capacity).put(buffer);
        if (pipe.read(buffer) < 0) {
            throw new EOFException("the other end has gone");
        }
        buffer.flip();
    }

    /** How long the first frame is, as far as is known. */
    private int wantedBytes() throws IOException {
        if (buffer.remaining() < Integer.BYTES) {
            return Integer.BYTES;
        }
        int length = buffer.getInt(buffer.position());
        if (length < 1 || length > frameBytesMax) {
            throw new IOException("no frame has " + length + " bytes");
        }
        return Integer.BYTES + length;
    }
}
