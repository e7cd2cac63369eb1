package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.Steering;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.BitSet;

/**
 * The heartbeat between a leaf and a spine: a packet to no host, which takes none of the link's rate. Its payload is a
 * set of racks. A spine lists those that it has a working link to; a leaf lists its own if it hears the spine, so that a
 * link which is cut one way is down at both ends.
 */
final class Hello {
    static final long INTERVAL_MILLIS = 25;

    /** Silence is counted in a switch's own heartbeats, so that its own pause does not look like its neighbours'. */
    static final int MISSED_MAX = 10;

    private static final int NO_HOST = 0xFFFF;

    private Hello() {}

    static boolean is(ByteBuf packet) {
        return Packet.destination(packet) == NO_HOST;
    }

    static ByteBuf of(BitSet racks) {
        byte[] payload = racks.toByteArray();
        ByteBuf packet = Unpooled.buffer(Packet.HEADER_BYTES + payload.length);
        return Packet.writeHeader(packet, NO_HOST, NO_HOST, 0, Steering.DEFAULT, false, payload.length)
                .writeBytes(payload);
    }

    /** Releases the packet. */
    static BitSet takeRacks(ByteBuf packet) {
        BitSet racks = BitSet.valueOf(ByteBufUtil.getBytes(packet.skipBytes(Packet.HEADER_BYTES)));
        packet.release();
        return racks;
    }
}
