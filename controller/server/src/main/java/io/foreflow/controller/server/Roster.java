package io.foreflow.controller.server;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;

/** The receivers of a topology, each with a slot of its own: agents first, then leaves, then spines. */
record Roster(int hosts, int racks, int spines) {
    static Roster of(Topology topology) {
        return new Roster(topology.hosts().size(), topology.countRacks(), topology.spines());
    }

    int size() {
        return hosts + racks + spines;
    }

    /** -1 for a node that is not a receiver here. */
    int slotOf(NodeId node) {
        int index = node.index();
        return switch (node.role()) {
            case AGENT -> index < hosts ? index : -1;
            case LEAF -> index < racks ? hosts + index : -1;
            case SPINE -> index < spines ? hosts + racks + index : -1;
            case CONTROLLER, RELAY, OPERATOR -> -1;
        };
    }
}
