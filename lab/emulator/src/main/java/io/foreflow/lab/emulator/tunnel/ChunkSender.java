package io.foreflow.lab.emulator.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;

/**
 * Cuts one direction's bytes into numbered chunks, and keeps each until the other end has consumed it.
 *
 * <p>Silence never proves a loss, since a chunk may wait for seconds in a low class. A chunk is lost when something
 * sent after it on the same route has arrived, and after a silence a small probe is sent to be that something.
 */
final class ChunkSender {
    /** Puts frames on the wire, either as payload or as control bytes. */
    interface Sender {
        long routeOf(boolean payload);

        void send(TunnelFrame frame, boolean payload);
    }

    private enum State {
        DUE,
        TRAVELLING,
        ARRIVED
    }

    private static final class Unconsumed {
        final long sequence;
        final ByteBuf bytes;
        final boolean payload;
        State state = State.DUE;
        long serial;
        long route;

        Unconsumed(long sequence, ByteBuf bytes, boolean payload) {
            this.sequence = sequence;
            this.bytes = bytes;
            this.payload = payload;
        }
    }

    private static final long PATIENCE_MIN_NANOS = 200_000_000;
    private static final long PATIENCE_MAX_NANOS = 800_000_000;

    private final int chunkBytes;
    private final int windowBytes;
    private final TunnelCounts counts;
    private final ArrayDeque<ByteBuf> queue = new ArrayDeque<>(4);
    private final ArrayDeque<Unconsumed> window = new ArrayDeque<>(4);

    // Positions in the stream of bytes.
    private long written;
    private long payloadWritten;
    private long cut;
    private long consumed;

    private long nextSequence;
    private long serial;
    private boolean ending;
    private boolean endCut;
    private long quietSinceNanos;
    private long patienceNanos = PATIENCE_MIN_NANOS;

    ChunkSender(int chunkBytes, int windowBytes, TunnelCounts counts) {
        this.chunkBytes = chunkBytes;
        this.windowBytes = windowBytes;
        this.counts = counts;
    }

    void add(ByteBuf bytes, boolean payload) {
        if (ending || !bytes.isReadable()) {
            bytes.release();
            return;
        }
        written += bytes.readableBytes();
        payloadWritten = payload ? written : payloadWritten;
        queue.add(bytes);
    }

    void end() {
        ending = true;
    }

    /** How much of a window may go unacknowledged without slowing its sender. Both ends have the same sizes. */
    int slackBytes() {
        return Math.min(windowBytes / 4, windowBytes - chunkBytes);
    }

    boolean hasUncut() {
        return cut < written;
    }

    boolean holdsBytes() {
        return consumed < written;
    }

    boolean hasRoom() {
        return written - consumed < windowBytes;
    }

    /** Whether the other end has consumed everything, the end included. */
    boolean isFinished() {
        return endCut && window.isEmpty();
    }

    /** Sends what was lost, and then what the window has room for. */
    void transmit(Sender sender, long nowNanos) {
        if (window.isEmpty()) {
            quietSinceNanos = nowNanos;
        }
        cutChunks();
        for (Unconsumed chunk : window) {
            if (chunk.state == State.DUE) {
                counts.sent(chunk.bytes.readableBytes(), chunk.serial != 0);
                chunk.state = State.TRAVELLING;
                chunk.serial = ++serial;
                chunk.route = sender.routeOf(chunk.payload);
                sender.send(new TunnelFrame.Chunk(chunk.serial, chunk.sequence, chunk.bytes), chunk.payload);
            }
        }
    }

    void acknowledged(TunnelFrame.Ack ack, long nowNanos) {
        while (!window.isEmpty() && window.getFirst().sequence < ack.consumed()) {
            ByteBuf bytes = window.removeFirst().bytes;
            consumed += bytes.readableBytes();
            bytes.release();
            progressed(nowNanos);
        }
        for (Unconsumed chunk : window) {
            long ahead = chunk.sequence - ack.consumed();
            if (chunk.state != State.ARRIVED && ahead < ChunkReceiver.CHUNKS_MAX && (ack.held() >>> ahead & 1) != 0) {
                chunk.state = State.ARRIVED;
                progressed(nowNanos);
            } else if (chunk.state == State.TRAVELLING && chunk.route == ack.route() && chunk.serial < ack.serial()) {
                chunk.state = State.DUE;
            }
        }
    }

    /** After a silence, probes the routes that chunks are on. Returns true if there is something to transmit. */
    boolean chase(Sender sender, long nowNanos) {
        if (window.isEmpty() || nowNanos - quietSinceNanos < patienceNanos) {
            return false;
        }
        quietSinceNanos = nowNanos;
        patienceNanos = Math.min(2 * patienceNanos, PATIENCE_MAX_NANOS);
        boolean due = false;
        boolean payloadWaits = false;
        boolean controlWaits = false;
        for (Unconsumed chunk : window) {
            if (chunk.state != State.TRAVELLING) {
                continue;
            }
            if (chunk.route != sender.routeOf(chunk.payload)) {
                // A probe may not follow it, since that steering has been withdrawn.
                chunk.state = State.DUE;
                due = true;
            } else if (chunk.payload) {
                payloadWaits = true;
            } else {
                controlWaits = true;
            }
        }
        if (payloadWaits) {
            probe(sender, true);
        }
        if (controlWaits) {
            probe(sender, false);
        }
        return due;
    }

    void probe(Sender sender, boolean payload) {
        sender.send(new TunnelFrame.Probe(++serial), payload);
    }

    void release() {
        queue.forEach(ByteBuf::release);
        queue.clear();
        window.forEach(chunk -> chunk.bytes.release());
        window.clear();
        consumed = written;
        ending = true;
    }

    private void progressed(long nowNanos) {
        quietSinceNanos = nowNanos;
        patienceNanos = PATIENCE_MIN_NANOS;
    }

    private void cutChunks() {
        while (window.size() < ChunkReceiver.CHUNKS_MAX && (cut < written || (ending && !endCut))) {
            int size = (int) Math.min(chunkBytes, written - cut);
            if (cut + size - consumed > windowBytes) {
                return;
            }
            // A header travels with the payload behind it, which saves a packet for each fetch.
            window.add(new Unconsumed(nextSequence++, take(size), cut < payloadWritten));
            cut += size;
            endCut = size == 0;
        }
    }

    private ByteBuf take(int size) {
        ByteBuf chunk = ByteBufAllocator.DEFAULT.buffer(size, size);
        while (chunk.isWritable()) {
            ByteBuf first = queue.getFirst();
            chunk.writeBytes(first, Math.min(first.readableBytes(), chunk.writableBytes()));
            if (!first.isReadable()) {
                queue.removeFirst().release();
            }
        }
        return chunk;
    }
}
