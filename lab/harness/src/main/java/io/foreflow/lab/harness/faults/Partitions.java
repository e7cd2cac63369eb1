package io.foreflow.lab.harness.faults;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.harness.faults.Relays.Direction;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Effect.Fault;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The cuts in force, on the fabric's links and on the controllers' connections alike. */
final class Partitions {
    /** The members of a group still reach each other. */
    private record Cut(Fault.Kind kind, List<NodeId> group) {
        boolean severs(Direction direction) {
            boolean fromInside = group.contains(direction.from());
            return fromInside != group.contains(direction.to())
                    && kind != (fromInside ? Fault.Kind.DEAFEN : Fault.Kind.MUTE);
        }
    }

    private final FabricAdmin fabric;
    private final Relays relays;
    private final List<Direction> links = new ArrayList<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final Set<Direction> cutLinks = new HashSet<>();

    Partitions(FabricAdmin fabric, Relays relays, Cluster hardware) {
        this.fabric = fabric;
        this.relays = relays;
        for (int host = 0; host < hardware.hosts(); host++) {
            addLink(new NodeId(Role.AGENT, host), new NodeId(Role.LEAF, hardware.rackOf(host)));
        }
        for (int rack = 0; rack < hardware.racks(); rack++) {
            for (int spine = 0; spine < hardware.spines(); spine++) {
                addLink(new NodeId(Role.LEAF, rack), new NodeId(Role.SPINE, spine));
            }
        }
    }

    /** Returns what heals it. */
    synchronized Runnable cut(Fault.Kind kind, List<NodeId> group) {
        Cut cut = new Cut(kind, group);
        cuts.add(cut);
        publish();
        return () -> heal(cut);
    }

    private synchronized void heal(Cut cut) {
        cuts.remove(cut);
        publish();
    }

    private void publish() {
        List<Cut> inForce = List.copyOf(cuts);
        relays.cut(direction -> isSevered(inForce, direction));
        for (Direction link : links) {
            boolean severed = isSevered(inForce, link);
            if (severed && cutLinks.add(link)) {
                fabric.cut(link.from(), link.to());
            } else if (!severed && cutLinks.remove(link)) {
                fabric.mend(link.from(), link.to());
            }
        }
    }

    private static boolean isSevered(List<Cut> cuts, Direction direction) {
        return cuts.stream().anyMatch(cut -> cut.severs(direction));
    }

    private void addLink(NodeId one, NodeId other) {
        links.add(new Direction(one, other));
        links.add(new Direction(other, one));
    }
}
