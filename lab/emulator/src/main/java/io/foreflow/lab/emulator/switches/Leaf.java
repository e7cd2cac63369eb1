package io.foreflow.lab.emulator.switches;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A rack's switch. It shapes its hosts' NICs in both directions, and picks the spine for what leaves the rack. */
final class Leaf extends Switch {
    private final int rack;
    private final NodeId self;
    private final long bufferBytes;
    private final History history;
    private final Int2ObjectMap<Nic> nics = new Int2ObjectLinkedOpenHashMap<>();
    private final long[] largeBytesByBasis = new long[Steering.Basis.values().length];

    Leaf(Topology topology, int rack, long bufferBytes, History history, long nowNanos) {
        super(topology);
        this.history = history;
        this.rack = rack;
        this.bufferBytes = bufferBytes;
        self = new NodeId(Role.LEAF, rack);
        for (int host = 0; isHost(host); host++) {
            if (topology.rackOf(host) == rack) {
                nics.put(host, new Nic(new NodeId(Role.AGENT, host), nowNanos));
            }
        }
        nics.values().forEach(nic -> ports.add(nic.fromHost));
        nics.values().forEach(nic -> ports.add(nic.toHost));
        nics.values().forEach(nic -> wires.add(nic.wire));
        for (int spine = 0; spine < topology.spines(); spine++) {
            addTrunk(self, new NodeId(Role.SPINE, spine), bufferBytes, nowNanos);
        }
    }

    @Override
    Role downstreamRole() {
        return Role.AGENT;
    }

    @Override
    @Nullable
    Cable wireTo(NodeId neighbour) {
        if (neighbour.role() == Role.SPINE) {
            return trunks.get(neighbour.index()).wire;
        }
        return nics.containsKey(neighbour.index()) ? nic(neighbour.index()).wire : null;
    }

    @Override
    boolean receive(NodeId neighbour, ByteBuf packet, long nowNanos) {
        int destination = Packet.destination(packet);
        if (neighbour.role() == Role.AGENT) {
            if (Packet.source(packet) != neighbour.index() || !isHost(destination)) {
                return false;
            }
            nic(neighbour.index()).receive(packet, nowNanos);
        } else if (Hello.is(packet)) {
            trunks.get(neighbour.index()).heard(packet);
        } else if (nics.containsKey(destination)) {
            nic(destination).toHost.offer(packet, nowNanos);
        } else {
            return false;
        }
        return true;
    }

    /** A link that the lab has killed is not waited for. */
    @Override
    boolean isReady() {
        return trunks.stream().allMatch(trunk -> trunk.isUp() || trunk.isDead());
    }

    @Override
    void beat(long nowNanos) {
        for (Trunk trunk : trunks) {
            BitSet heard = new BitSet();
            heard.set(rack, trunk.hears());
            trunk.sendHello(heard, nowNanos);
            if (!trunk.isUp()) {
                trunk.port.evacuate(packet -> sendHashed(packet, nowNanos), nowNanos);
            }
        }
    }

    @Override
    void apply(Conditions conditions, long nowNanos) {
        super.apply(conditions, nowNanos);
        for (Nic nic : nics.values()) {
            nic.cutFromHost = conditions.isCut(nic.host, self);
            nic.wire.setCut(conditions.isCut(self, nic.host));
        }
    }

    @Override
    Tally tally() {
        long placed = largeBytesByBasis[Steering.Basis.ASSIGNMENT.ordinal()];
        long planned = largeBytesByBasis[Steering.Basis.STANDING_PLAN.ordinal()];
        long hashed = largeBytesByBasis[Steering.Basis.DEFAULT.ordinal()];
        return super.tally().plus(new Tally(placed + planned + hashed, placed, planned, 0, 0, 0, 0, 0, 0));
    }

    private Nic nic(int host) {
        return Objects.requireNonNull(nics.get(host));
    }

    private void route(ByteBuf packet, long nowNanos) {
        int destinationRack = topology.rackOf(Packet.destination(packet));
        if (destinationRack == rack) {
            nic(Packet.destination(packet)).toHost.offer(packet, nowNanos);
            return;
        }
        int pinned = rules.lookUpFlow(FlowKey.of(packet));
        int spine = pinned != RuleTable.MISS ? pinned : rules.lookUp(destinationRack, Packet.label(packet));
        boolean ruled = spine != RuleTable.MISS && trunks.get(spine).reaches(destinationRack);
        if (Packet.isLarge(packet)) {
            Steering.Basis basis = ruled ? Packet.basis(packet) : Steering.Basis.DEFAULT;
            largeBytesByBasis[basis.ordinal()] += packet.readableBytes() - Packet.HEADER_BYTES;
        }
        if (ruled && pinned == RuleTable.MISS) {
            nic(Packet.source(packet)).noteMark();
        }
        if (ruled) {
            sendUp(packet, spine, nowNanos);
        } else {
            sendHashed(packet, nowNanos);
        }
    }

    /** Rendezvous hashing, so that a spine that goes down or comes back moves only its own flows. */
    private void sendHashed(ByteBuf packet, long nowNanos) {
        int destinationRack = topology.rackOf(Packet.destination(packet));
        long flowHash = HashCommon.murmurHash3(FlowKey.of(packet));
        int best = RuleTable.MISS;
        long bestScore = Long.MIN_VALUE;
        for (int spine = 0; spine < trunks.size(); spine++) {
            long score = HashCommon.murmurHash3(flowHash + spine);
            if (score >= bestScore && trunks.get(spine).reaches(destinationRack)) {
                best = spine;
                bestScore = score;
            }
        }
        if (best == RuleTable.MISS) {
            packet.release();
        } else {
            sendUp(packet, best, nowNanos);
        }
    }

    private void sendUp(ByteBuf packet, int spine, long nowNanos) {
        flows.count(packet, spine);
        trunks.get(spine).port.offer(packet, nowNanos);
    }

    /** A host's link. The queue of {@link #fromHost} stands for the host's own, so it pushes back and does not drop. */
    private final class Nic implements Port.Sink {
        final NodeId host;
        final Cable wire = new Cable();
        final Port fromHost;
        final Port toHost;
        boolean cutFromHost;
        private boolean sentMarks;

        Nic(NodeId host, long nowNanos) {
            this.host = host;
            long rate = topology.nic().bytesPerSecond();
            fromHost = new Port(Kind.NIC, Conditions.directionName(host, self), rate, Long.MAX_VALUE, this, nowNanos);
            toHost = new Port(Kind.NIC, Conditions.directionName(self, host), rate, bufferBytes, wire, nowNanos);
        }

        /** So that the checker can tell an agent that steered nothing from one whose record is lost. */
        void noteMark() {
            if (!sentMarks) {
                sentMarks = true;
                history.record("saw_marks", "host", host.index(), "last_us", HistoryFiles.wallMicrosAgo(0));
            }
        }

        void receive(ByteBuf packet, long nowNanos) {
            if (cutFromHost) {
                packet.release();
                return;
            }
            fromHost.offer(packet, nowNanos);
            if (fromHost.queuedBytes() > bufferBytes) {
                wire.setReading(false);
            }
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void accept(ByteBuf packet, long nowNanos) {
            if (fromHost.queuedBytes() <= bufferBytes / 2) {
                wire.setReading(true);
            }
            route(packet, nowNanos);
        }
    }
}
