package io.foreflow.controller.switches;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;

/** Checks the names that an operator gives switches and their ports. */
final class SwitchNames {
    private SwitchNames() {}

    static NodeId parse(String name, Topology topology) {
        int racks = topology.countRacks();
        return NodeId.parse(name)
                .filter(node -> (node.role() == Role.LEAF && node.index() < racks)
                        || (node.role() == Role.SPINE && node.index() < topology.spines()))
                .orElseThrow(() -> new BadInputException("'" + name + "' is no switch of the topology, which has leaf0"
                        + " to leaf" + (racks - 1) + " and spine0 to spine" + (topology.spines() - 1)));
    }

    /** It goes into a shell script unquoted. */
    static void requirePort(String port) {
        if (!port.matches("\\w[\\w.-]{0,14}")) {
            throw new BadInputException("'" + port + "' is not the name of a Linux interface, such as swp1");
        }
    }
}
