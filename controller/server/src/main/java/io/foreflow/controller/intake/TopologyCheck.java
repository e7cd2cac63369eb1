package io.foreflow.controller.intake;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.wire.TopologySummary;
import java.util.Optional;

/**
 * Compares a node's topology with the controller's. Files differ for a while whenever hosts are added, and that costs only
 * the placement of some transfers. But an agent that takes itself for another host would be guided as that host.
 */
public final class TopologyCheck {
    /** How the two differ. A node that is {@code refused} gets no lease. */
    public record Objection(String text, boolean refused) {}

    private final Topology topology;
    private final Receivers receivers;
    private final TopologySummary own;

    public TopologyCheck(Topology topology) {
        this.topology = topology;
        this.receivers = Receivers.of(topology);
        this.own = ControllerAccess.summarise(topology);
    }

    /** No other node may have a session. */
    public boolean lists(NodeId node) {
        return receivers.contains(node);
    }

    public Optional<Objection> judge(NodeId node, TopologySummary its) {
        // This controller may not yet have read of the agent's joining in its log.
        if (its.getOfRoster() && node.role() == NodeId.Role.AGENT) {
            return Optional.empty();
        } else if (!lists(node)) {
            return Optional.of(new Objection(node + " is no agent or switch of the controller's topology", true));
        }
        if (its.getHosts() == 0) {
            return Optional.empty();
        } else if (its.getDigest() == own.getDigest()) {
            return its.getDetailsDigest() == own.getDetailsDigest()
                    ? Optional.empty()
                    : differs(
                            node,
                            "differs from the controller's in its hosts' addresses, in which are retired, or in its rates, rules or marks");
        }
        if (node.role() == NodeId.Role.AGENT) {
            Topology.Host host = topology.hosts().get(node.index());
            if (!host.name().equals(its.getHostName()) || host.rack() != its.getRack()) {
                return Optional.of(new Objection(
                        "the topology of %s gives its number to another host or rack than the controller's, which has '%s' in rack %d there. It gets no guidance"
                                .formatted(node, host.name(), host.rack()),
                        true));
            }
        }
        String difference = its.getHosts() == own.getHosts()
                ? "differs from the controller's in its spines, or in its hosts' names, racks or order"
                : "has " + its.getHosts() + " hosts, and the controller's has " + own.getHosts();
        return differs(node, difference);
    }

    private static Optional<Objection> differs(NodeId node, String difference) {
        return Optional.of(
                new Objection("the topology of " + node + " " + difference + ". Give every node the same file", false));
    }
}
