package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.Steering;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

final class Packets {
    private Packets() {}

    static ByteBuf of(int source, int destination, int flow, Steering steering, int sizeBytes) {
        int payloadBytes = sizeBytes - Packet.HEADER_BYTES;
        return Packet.writeHeader(Unpooled.buffer(sizeBytes), source, destination, flow, steering, true, payloadBytes)
                .writeZero(payloadBytes);
    }

    static ByteBuf inClass(int flow, int priority, int sizeBytes) {
        return of(0, 1, flow, new Steering(Steering.Basis.DEFAULT, Steering.HASHED, priority), sizeBytes);
    }
}
