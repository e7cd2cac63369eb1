package io.foreflow.lab.harness.routers;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.scenario.Cluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The addresses and port names of a fabric of kernel routers. A port is named for the node at its other end. */
public record RouterPlan(Cluster cluster) {
    public String hostAddress(int host) {
        return hostSubnet(host) + ".2";
    }

    /**
     * What one host's clients dial to reach another. All hosts share a network namespace, so only the address that is
     * dialled can say whose link a connection leaves by. The first leaf turns it into {@link #hostAddress}.
     */
    public String dialAddress(int from, int to) {
        return from == to ? hostAddress(to) : dialSubnet(from) + "." + (1 + to);
    }

    /** Its ports between leaves and spines, in order. */
    public List<String> fabricPorts(NodeId router) {
        return neighbours(router).stream().map(NodeId::toString).toList();
    }

    List<NodeId> neighbours(NodeId router) {
        return router.role() == Role.LEAF ? spines() : leaves();
    }

    List<NodeId> leaves() {
        return nodes(Role.LEAF, IntStream.range(0, cluster.racks()));
    }

    List<NodeId> spines() {
        return nodes(Role.SPINE, IntStream.range(0, cluster.spines()));
    }

    List<NodeId> routers() {
        return Stream.concat(leaves().stream(), spines().stream()).toList();
    }

    List<NodeId> hostsOf(NodeId router) {
        return nodes(
                Role.AGENT,
                IntStream.range(0, router.role() == Role.LEAF ? cluster.hostsPerRack() : 0)
                        .map(index -> cluster.host(router.index(), index)));
    }

    String gateway(int host) {
        return hostSubnet(host) + ".1";
    }

    String dialSubnet(int from) {
        return "172.16." + from;
    }

    String rackPrefix(int rack) {
        return "10." + rack + ".0.0/16";
    }

    /** One router's address on its link to another. */
    String linkAddress(NodeId router, NodeId other) {
        return router.role() == Role.LEAF
                ? "100." + (64 + other.index()) + "." + router.index() + ".1"
                : "100." + (64 + router.index()) + "." + other.index() + ".2";
    }

    private String hostSubnet(int host) {
        return "10." + cluster.rackOf(host) + "." + host;
    }

    private static List<NodeId> nodes(Role role, IntStream indexes) {
        return indexes.mapToObj(index -> new NodeId(role, index)).toList();
    }
}
