package io.foreflow.lab.emulator.tunnel;

import io.foreflow.common.model.Steering;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * The header that switches read. The payload after it is opaque to them. All fields are big-endian, and the accessors
 * expect the reader index at the packet's first byte.
 *
 * <pre>
 *  0  u32  length of the rest
 *  4  u16  source host
 *  6  u16  destination host
 *  8  u32  flow: the key for hashing and for fair sharing
 * 12  u8   path label, 0 for hashed routing
 * 13  u8   link class
 * 14  u8   {@link Steering.Basis}
 * 15  u8   1 if the payload is part of a large fetch, which switches count and otherwise ignore
 * </pre>
 *
 * <p>The first packet on a link is a greeting with no payload, whose source is the connecting side's number: a host's
 * to its leaf, or a rack's to a spine.
 */
public final class Packet {
    public static final int HEADER_BYTES = 16;
    public static final int SIZE_MAX_BYTES = 1 << 20;

    private static final Steering.Basis[] BASES = Steering.Basis.values();

    private Packet() {}

    /** Cuts a link's bytes into whole packets, header included. */
    public static LengthFieldBasedFrameDecoder decoder() {
        return new LengthFieldBasedFrameDecoder(SIZE_MAX_BYTES, 0, Integer.BYTES);
    }

    public static ByteBuf writeHeader(
            ByteBuf out, int source, int destination, int flow, Steering steering, boolean large, int payloadBytes) {
        return out.writeInt(HEADER_BYTES - Integer.BYTES + payloadBytes)
                .writeShort(source)
                .writeShort(destination)
                .writeInt(flow)
                .writeByte(steering.label())
                .writeByte(steering.priority())
                .writeByte(steering.basis().ordinal())
                .writeBoolean(large);
    }

    public static ByteBuf writeGreeting(ByteBuf out, int source) {
        return writeHeader(out, source, source, 0, Steering.DEFAULT, false, 0);
    }

    public static int source(ByteBuf packet) {
        return packet.getUnsignedShort(packet.readerIndex() + 4);
    }

    public static int destination(ByteBuf packet) {
        return packet.getUnsignedShort(packet.readerIndex() + 6);
    }

    public static int flow(ByteBuf packet) {
        return packet.getInt(packet.readerIndex() + 8);
    }

    public static int label(ByteBuf packet) {
        return packet.getUnsignedByte(packet.readerIndex() + 12);
    }

    public static int priority(ByteBuf packet) {
        return packet.getUnsignedByte(packet.readerIndex() + 13);
    }

    public static Steering.Basis basis(ByteBuf packet) {
        return BASES[packet.getUnsignedByte(packet.readerIndex() + 14)];
    }

    public static boolean isLarge(ByteBuf packet) {
        return packet.getBoolean(packet.readerIndex() + 15);
    }
}
