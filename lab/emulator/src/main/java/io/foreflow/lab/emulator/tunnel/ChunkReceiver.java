package io.foreflow.lab.emulator.tunnel;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Puts one direction's chunks back in order, and drops repeats. */
final class ChunkReceiver {
    /** The most chunks that a sender has unconsumed: one for each bit of an acknowledgement. */
    static final int CHUNKS_MAX = Long.SIZE;

    private final @Nullable ByteBuf[] ring = new ByteBuf[CHUNKS_MAX];
    private long consumed;
    private long held;

    boolean isEmpty() {
        return held == 0;
    }

    /** Retains the bytes and returns true, unless they are a repeat or beyond the window. */
    boolean offer(long sequence, ByteBuf bytes) {
        long ahead = sequence - consumed;
        if (ahead < 0 || ahead >= CHUNKS_MAX || (held >>> ahead & 1) != 0) {
            return false;
        }
        held |= 1L << ahead;
        ring[slot(sequence)] = bytes.retain();
        return true;
    }

    /** The next chunk in order, if it has arrived. */
    @Nullable
    ByteBuf poll() {
        int slot = slot(consumed);
        ByteBuf bytes = ring[slot];
        if (bytes != null) {
            ring[slot] = null;
            consumed++;
            held >>>= 1;
        }
        return bytes;
    }

    TunnelFrame.Ack acknowledge(long serial, long route) {
        return new TunnelFrame.Ack(consumed, held, serial, route);
    }

    void release() {
        for (int i = 0; i < ring.length; i++) {
            ByteBuf bytes = ring[i];
            ring[i] = null;
            if (bytes != null) {
                bytes.release();
            }
        }
    }

    private static int slot(long sequence) {
        return (int) sequence & (CHUNKS_MAX - 1);
    }
}
