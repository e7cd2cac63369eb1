package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.switches.RuleTable;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.receiver.SwitchReceiver;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** A leaf or a spine: the production session and rule table, forwarding with no queues. */
final class SwitchMachine extends ReceiverNode {
    private RuleTable rules;
    private long[] sentBytes;

    SwitchMachine(World world, NodeId id) {
        super(world, id);
    }

    @Override
    Receiver newReceiver(ReceiverIo surroundings) {
        rules = new RuleTable(World.TOPOLOGY.ruleCapacity(), World.TOPOLOGY.spines());
        sentBytes = new long[trunks().size()];
        SwitchReceiver session = new SwitchReceiver(id, rules::install, surroundings, time.now());
        loop.every(250 * MS, () -> session.report(counters()));
        return session;
    }

    @Override
    void onPacket(byte[] packet) {
        ByteBuf header = Unpooled.wrappedBuffer(packet);
        int host = Packet.destination(header);
        int rack = World.TOPOLOGY.rackOf(host);
        if (isLeaf() && rack == id.index()) {
            forward(world.agents.get(host), packet);
            return;
        }
        int port = isLeaf() ? spineFor(rack, header) : rack;
        sentBytes[port] += packet.length;
        forward(trunks().get(port), packet);
    }

    private int spineFor(int rack, ByteBuf header) {
        int ruled = receiver.isLeased(time.now()) ? rules.lookUp(rack, Packet.label(header)) : RuleTable.MISS;
        if (ruled != RuleTable.MISS) {
            usedGuidance();
            world.tally.ruledPackets++;
        }
        int spine = ruled != RuleTable.MISS ? ruled : Math.floorMod(Packet.flow(header), sentBytes.length);
        return isUp(spine) ? spine : (spine + 1) % sentBytes.length;
    }

    private Counters counters() {
        Counters.Builder counters =
                Counters.newBuilder().setSampledNanos(time.now()).setRulesInstalled(rules.size());
        for (int port = 0; port < sentBytes.length; port++) {
            counters.addPorts(
                    PortCounters.newBuilder().setBytes(sentBytes[port]).setUp(isUp(port)));
        }
        return counters.build();
    }

    private boolean isLeaf() {
        return id.role() == NodeId.Role.LEAF;
    }

    private boolean isUp(int port) {
        return trunks().get(port).life.isAlive();
    }

    private List<SwitchMachine> trunks() {
        return isLeaf() ? world.spines : world.leaves;
    }
}
