package io.foreflow.lab.emulator.switches;

import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;

/** What makes packets one flow: source, destination and the sender's flow number, packed into a long. */
final class FlowKey {
    private FlowKey() {}

    static long of(ByteBuf packet) {
        return (long) Packet.source(packet) << 48
                | (long) Packet.destination(packet) << 32
                | Integer.toUnsignedLong(Packet.flow(packet));
    }
}
