package io.foreflow.lab.emulator.tunnel;

import io.foreflow.common.model.Steering;
import io.netty.buffer.ByteBuf;

/**
 * One end of a two-way byte stream: a socket, or a connection through the tunnel. One thread owns it. Buffers change
 * owner with each call, writes need no flush, and everything is safe to call after it has closed.
 */
public interface Duplex {
    /** Is never called from within a write. */
    interface Listener {
        void received(ByteBuf bytes);

        /** The other end has sent its last byte. It may still be reading. */
        void inputEnded();

        /** {@link #isWritable} has become true. */
        void drained();

        /** Comes once and last, unless this end aborted. It is a failure unless both directions had ended. */
        void closed();

        /** Bytes may be about to leave, so now is the time to {@link #steer} them. */
        default void aboutToSend() {}
    }

    /** Starts reading. Nothing is heard before. */
    void start(Listener listener);

    void setReading(boolean reading);

    /** Whether there is room. Writes are taken regardless, so the writer bounds the queue by asking. */
    boolean isWritable();

    /** Writes bytes that are never steered. */
    void write(ByteBuf bytes);

    /** Writes bytes that travel as {@link #steer} says. */
    default void writePayload(ByteBuf bytes) {
        write(bytes);
    }

    /** Applies to all payload that leaves from now on, retransmissions too. */
    default void steer(Steering steering, boolean large) {}

    /** Takes a new flow key, and so perhaps another hashed path. */
    default void rehash() {}

    /** Ends this direction after what has been written. */
    void endOutput();

    /** Drops whatever is queued, and shows the other end a failure. */
    void abort();
}
