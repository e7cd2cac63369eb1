package io.foreflow.agent.proxy;

import java.util.function.LongSupplier;

/**
 * The bytes that one gateway has read and not yet delivered, in tunnel windows and sockets' queues, and their limit.
 * One thread owns it.
 *
 * <p>Connections share it as a switch's ports share a buffer: one may take more only while it holds less than is free.
 * So stalled connections always leave room for the others, and nobody waits for anything but its own bytes to leave.
 */
public final class BytesInTransit {
    /** What a connection that holds nothing may read even when nothing is free, so that none can be locked out. */
    static final int READ_MIN_BYTES = 1024;

    private final LongSupplier limitBytes;
    private long heldBytes;

    /** The limit may change, as the memory's other users come and go. */
    public BytesInTransit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Bounded only by each connection's window. */
    public static BytesInTransit unlimited() {
        return new BytesInTransit(() -> Long.MAX_VALUE);
    }

    public long heldBytes() {
        return heldBytes;
    }

    void add(long bytes) {
        heldBytes += bytes;
    }

    void remove(long bytes) {
        heldBytes -= bytes;
    }

    /** Whether a connection that holds so much may take more. */
    boolean admits(long ownBytes) {
        return ownBytes == 0 || ownBytes < freeBytes();
    }

    /** The most that one read may take now. Half, so that the first reader does not take it all. */
    int readMaxBytes() {
        return (int) Math.max(READ_MIN_BYTES, Math.min(Integer.MAX_VALUE, freeBytes() / 2));
    }

    public long freeBytes() {
        return limitBytes.getAsLong() - heldBytes;
    }
}
