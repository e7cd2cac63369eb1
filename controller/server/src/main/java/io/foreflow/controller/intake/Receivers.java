package io.foreflow.controller.intake;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;

/** The receivers of a topology. */
public record Receivers(int hosts, int racks, int spines) {
    public static Receivers of(Topology topology) {
        return new Receivers(topology.hosts().size(), topology.countRacks(), topology.spines());
    }

    public int size() {
        return hosts + racks + spines;
    }

    boolean contains(NodeId node) {
        return node.index()
                < switch (node.role()) {
                    case AGENT -> hosts;
                    case LEAF -> racks;
                    case SPINE -> spines;
                    case CONTROLLER, RELAY, OPERATOR -> 0;
                };
    }
}
