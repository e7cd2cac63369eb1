package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.Reading;
import io.foreflow.wire.PortCounters;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/** One end of the link between a leaf and a spine, and what that end knows of the link's health. */
final class Trunk {
    final Cable wire = new Cable();
    final Port port;

    private final NodeId near;
    private final NodeId far;
    private final int rack;
    private final int spine;
    private BitSet farRacks = new BitSet();
    private int missedHellos = Hello.MISSED_MAX;
    private boolean dead;

    Trunk(NodeId near, NodeId far, long bytesPerSecond, long bufferBytes, long nowNanos) {
        this.near = near;
        this.far = far;
        boolean atLeaf = near.role() == NodeId.Role.LEAF;
        rack = (atLeaf ? near : far).index();
        spine = (atLeaf ? far : near).index();
        String name = Conditions.directionName(near, far);
        port = new Port(Reading.Kind.UPLINK, name, bytesPerSecond, bufferBytes, wire, nowNanos);
    }

    void apply(Conditions conditions, long nowNanos) {
        Conditions.Link link = conditions.uplink(rack, spine);
        dead = link.capacity() == 0;
        wire.setCut(dead || conditions.isCut(near, far));
        port.setCondition(link, nowNanos);
    }

    /** Takes ownership. */
    void heard(ByteBuf hello) {
        farRacks = Hello.takeRacks(hello);
        missedHellos = 0;
    }

    void sendHello(BitSet racks, long nowNanos) {
        missedHellos = Math.min(missedHellos + 1, Hello.MISSED_MAX);
        wire.accept(Hello.of(racks), nowNanos);
    }

    boolean isDead() {
        return dead;
    }

    boolean hears() {
        return !dead && missedHellos < Hello.MISSED_MAX && wire.isPlugged();
    }

    /** Whether the link works in both directions. */
    boolean isUp() {
        return hears() && farRacks.get(rack);
    }

    /** At a leaf: whether both links of the path through this spine are up. */
    boolean reaches(int destinationRack) {
        return isUp() && farRacks.get(destinationRack);
    }

    PortCounters count(long nowNanos) {
        return PortCounters.newBuilder()
                .setBytes(port.countBytes(nowNanos))
                .setQueuedBytes(port.queuedBytes())
                .setUp(isUp())
                .build();
    }
}
