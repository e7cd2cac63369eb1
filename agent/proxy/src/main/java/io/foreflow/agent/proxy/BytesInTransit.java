package io.foreflow.agent.proxy;

import java.util.function.LongSupplier;

/**
 * The bytes that one gateway has read and not yet delivered, in tunnel windows and sockets' queues, and their limit.
 * One thread owns it.
 *
 * <p>Connections share it as a switch's ports share a buffer: one may take more only while it holds less than is free.
 * So stalled connections always leave room for the others, and nobody waits for anything but its own bytes to leave.
 * The more sockets are backed up, the less each new one may take, so thousands of them still leave most of it free.
 */
public final class BytesInTransit {
    /** A third of the direct memory in {@code agent/jvm.options}. The rest allows for the allocator's gaps. */
    static final long LIMIT_MAX_BYTES = 256 << 20;

    private static final int SHARE_DIVISOR = 8;
    private static final int CROWD_SOCKETS = 32;

    /** What a connection that holds nothing may read even when nothing is free, so that none can be locked out. */
    static final int READ_MIN_BYTES = 1024;

    private final LongSupplier limitBytes;
    private long heldBytes;
    private int backedUpSockets;

    /** The limit may change, as the memory's other users come and go. */
    public BytesInTransit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** With no limit but {@link #LIMIT_MAX_BYTES}. */
    public static BytesInTransit unlimited() {
        return new BytesInTransit(() -> LIMIT_MAX_BYTES);
    }

    public long heldBytes() {
        return heldBytes;
    }

    public void add(long bytes) {
        heldBytes += bytes;
    }

    public void remove(long bytes) {
        heldBytes -= bytes;
    }

    /** Whether a connection that holds so much may take more. */
    public boolean admits(long ownBytes) {
        return ownBytes == 0 || ownBytes < Math.min(freeBytes(), shareBytes());
    }

    /** The most that one read may take now. Half, so that the first reader does not take it all. */
    int readMaxBytes() {
        return (int) Math.max(READ_MIN_BYTES, Math.min(shareBytes(), freeBytes() / 2));
    }

    public long freeBytes() {
        return Math.min(LIMIT_MAX_BYTES, limitBytes.getAsLong()) - heldBytes;
    }

    /** A socket has begun, or ceased, to have bytes that the kernel would not take. */
    void backedUp(boolean backedUp) {
        backedUpSockets += backedUp ? 1 : -1;
    }

    boolean isCrowded() {
        return backedUpSockets > CROWD_SOCKETS;
    }

    private long shareBytes() {
        return LIMIT_MAX_BYTES / SHARE_DIVISOR / Math.max(1, backedUpSockets);
    }
}
