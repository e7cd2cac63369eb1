package io.foreflow.lab.emulator.tunnel;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a connection tells the other, after the {@link Packet} header. All fields are big-endian.
 *
 * <pre>
 * u8 kind, u64 the sender's end, u64 the receiver's end, and then
 *   1 Open    u16 port
 *   2 Chunk   u64 serial, u64 sequence, the bytes
 *   3 Probe   u64 serial
 *   4 Ack     u64 consumed, u64 held, u64 serial, u64 route
 *   5 Reset
 * </pre>
 */
sealed interface TunnelFrame {
    int ENDS_BYTES = 1 + 2 * Long.BYTES;

    /** Asks for a connection to a service. It is the only frame that does not know the receiver's end. */
    record Open(int port) implements TunnelFrame {}

    /**
     * A piece of the stream, or its end if empty.
     *
     * @param serial counts the sender's transmissions, so a repeat has a new one
     */
    record Chunk(long serial, long sequence, ByteBuf bytes) implements TunnelFrame {}

    /** Asks for an acknowledgement, from behind whatever was sent on its route. */
    record Probe(long serial) implements TunnelFrame {}

    /**
     * The receiver's whole state, so any later one makes up for a lost one.
     *
     * @param consumed how many chunks have been handed on
     * @param held bit {@code i} is set if chunk {@code consumed + i} has arrived
     * @param serial of the latest chunk or probe to arrive
     * @param route that it took
     */
    record Ack(long consumed, long held, long serial, long route) implements TunnelFrame {}

    record Reset() implements TunnelFrame {}

    /** A frame and the two ends that it is between. */
    record Addressed(long from, long to, TunnelFrame frame) {
        int sizeBytes() {
            if (frame instanceof Chunk chunk) {
                return ENDS_BYTES + 2 * Long.BYTES + chunk.bytes.readableBytes();
            } else if (frame instanceof Ack) {
                return ENDS_BYTES + 4 * Long.BYTES;
            } else if (frame instanceof Probe) {
                return ENDS_BYTES + Long.BYTES;
            }
            return ENDS_BYTES + (frame instanceof Open ? Short.BYTES : 0);
        }

        void writeTo(ByteBuf out) {
            if (frame instanceof Open open) {
                writeEnds(out, 1).writeShort(open.port);
            } else if (frame instanceof Chunk chunk) {
                writeEnds(out, 2)
                        .writeLong(chunk.serial)
                        .writeLong(chunk.sequence)
                        .writeBytes(chunk.bytes, chunk.bytes.readerIndex(), chunk.bytes.readableBytes());
            } else if (frame instanceof Probe probe) {
                writeEnds(out, 3).writeLong(probe.serial);
            } else if (frame instanceof Ack ack) {
                writeEnds(out, 4)
                        .writeLong(ack.consumed)
                        .writeLong(ack.held)
                        .writeLong(ack.serial)
                        .writeLong(ack.route);
            } else {
                writeEnds(out, 5);
            }
        }

        private ByteBuf writeEnds(ByteBuf out, int kind) {
            return out.writeByte(kind).writeLong(from).writeLong(to);
        }

        /** Null if the bytes are malformed. A chunk's bytes are a slice that is not retained. */
        static @Nullable Addressed read(ByteBuf in) {
            if (in.readableBytes() < ENDS_BYTES) {
                return null;
            }
            int kind = in.readByte();
            long from = in.readLong();
            long to = in.readLong();
            int rest = in.readableBytes();
            TunnelFrame frame =
                    switch (kind) {
                        case 1 -> rest == Short.BYTES ? new Open(in.readUnsignedShort()) : null;
                        case 2 -> rest >= 2 * Long.BYTES ? new Chunk(in.readLong(), in.readLong(), in.slice()) : null;
                        case 3 -> rest == Long.BYTES ? new Probe(in.readLong()) : null;
                        case 4 ->
                            rest == 4 * Long.BYTES
                                    ? new Ack(in.readLong(), in.readLong(), in.readLong(), in.readLong())
                                    : null;
                        case 5 -> rest == 0 ? new Reset() : null;
                        default -> null;
                    };
            return frame == null ? null : new Addressed(from, to, frame);
        }
    }

    /** Packs the header fields that choose a packet's queues. Packets with equal routes stay in order. */
    static long route(int flow, int label, int priority) {
        return Integer.toUnsignedLong(flow) << 16 | (long) label << 8 | priority;
    }
}
