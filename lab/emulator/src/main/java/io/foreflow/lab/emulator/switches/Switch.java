package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.wire.Counters;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What leaves and spines share: the forwarding plane. One thread owns it, and time is an argument. */
abstract sealed class Switch permits Leaf, Spine {
    final Topology topology;
    final RuleTable rules;
    final FlowCounters flows = new FlowCounters();

    /** By spine on a leaf, and by rack on a spine. */
    final List<Trunk> trunks = new ArrayList<>();

    /** In the order that packets pass them, so that one sweep takes a packet right through. */
    final List<Port> ports = new ArrayList<>();

    final List<Cable> wires = new ArrayList<>();

    Switch(Topology topology) {
        this.topology = topology;
        rules = new RuleTable(topology.ruleCapacity(), topology.spines());
    }

    /** The role of the neighbours that connect to this switch. */
    abstract NodeId.Role downstreamRole();

    /** Null if that node is no neighbour. */
    abstract @Nullable Cable wireTo(NodeId neighbour);

    /** Takes a packet with a sound header and returns true, or returns false if the neighbour may not send it. */
    abstract boolean receive(NodeId neighbour, ByteBuf packet, long nowNanos);

    /** Call every {@link Hello#INTERVAL_MILLIS}. */
    abstract void beat(long nowNanos);

    /** Whether it has what it needs from the switches above it. */
    abstract boolean isReady();

    void apply(Conditions conditions, long nowNanos) {
        trunks.forEach(trunk -> trunk.apply(conditions, nowNanos));
    }

    /** Sends what is due. Call it after each batch of the calls above, and again soon for as long as it returns true. */
    boolean advance(long nowNanos) {
        boolean waiting = false;
        for (Port port : ports) {
            waiting |= port.advance(nowNanos);
        }
        for (Cable wire : wires) {
            wire.flush();
        }
        return waiting;
    }

    Counters count(long nowNanos) {
        Counters.Builder counters =
                Counters.newBuilder().setSampledNanos(nowNanos).setRulesInstalled(rules.size());
        trunks.forEach(trunk -> counters.addPorts(trunk.count(nowNanos)));
        return counters.build();
    }

    FlowPort.Sample sampleFlows() {
        return new FlowPort.Sample(
                flows.sample(), trunks.stream().map(Trunk::isUp).toList());
    }

    /** Since the start. */
    Tally tally() {
        long dropped = ports.stream().mapToLong(Port::droppedPackets).sum();
        return new Tally(0, 0, 0, rules.peak(), rules.refused(), dropped, flows.moves(), 0, 0);
    }

    final void addTrunk(NodeId near, NodeId far, long bufferBytes, long nowNanos) {
        Trunk trunk = new Trunk(near, far, topology.uplink().bytesPerSecond(), bufferBytes, nowNanos);
        trunks.add(trunk);
        ports.add(trunk.port);
        wires.add(trunk.wire);
    }

    final boolean isHost(int host) {
        return host < topology.hosts().size();
    }
}
