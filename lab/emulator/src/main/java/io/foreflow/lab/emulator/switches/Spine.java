package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Passes each packet down to its destination's rack, and tells every leaf which racks it can reach. */
final class Spine extends Switch {
    Spine(Topology topology, int spine, long bufferBytes, long nowNanos) {
        super(topology);
        int racks = topology.countRacks();
        for (int rack = 0; rack < racks; rack++) {
            addTrunk(new NodeId(Role.SPINE, spine), new NodeId(Role.LEAF, rack), bufferBytes, nowNanos);
        }
    }

    @Override
    Role downstreamRole() {
        return Role.LEAF;
    }

    @Override
    @Nullable
    Cable wireTo(NodeId neighbour) {
        return neighbour.index() < trunks.size() ? trunks.get(neighbour.index()).wire : null;
    }

    @Override
    boolean receive(NodeId neighbour, ByteBuf packet, long nowNanos) {
        if (Hello.is(packet)) {
            trunks.get(neighbour.index()).heard(packet);
            return true;
        }
        int destination = Packet.destination(packet);
        if (!isHost(destination)) {
            return false;
        }
        trunks.get(topology.rackOf(destination)).port.offer(packet, nowNanos);
        return true;
    }

    @Override
    boolean isReady() {
        return true;
    }

    @Override
    void beat(long nowNanos) {
        BitSet reachable = new BitSet();
        for (int rack = 0; rack < trunks.size(); rack++) {
            if (trunks.get(rack).isUp()) {
                reachable.set(rack);
            } else {
                trunks.get(rack).port.evacuate(ByteBuf::release, nowNanos);
            }
        }
        trunks.forEach(trunk -> trunk.sendHello(reachable, nowNanos));
    }
}
