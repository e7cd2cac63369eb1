package io.foreflow.controller.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.wire.TopologySummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TopologyCheckTest {
    private static final Topology OWN = Fixtures.TOPOLOGY;

    private static Optional<TopologyCheck.Objection> judge(int host, List<Topology.Host> hosts) {
        Topology its = new Topology(OWN.spines(), OWN.nic(), OWN.uplink(), OWN.ruleCapacity(), hosts);
        TopologySummary summary = ControllerAccess.of(Network.PLAIN, List.of(), its)
                .from(hosts.get(host), List.of())
                .topology();
        return new TopologyCheck(OWN).judge(new NodeId(NodeId.Role.AGENT, host), summary);
    }

    @Test
    void anAgentThatTakesItselfForAnotherHostIsRefusedAndTheOthersAreOnlyTold() {
        List<Topology.Host> swapped = new ArrayList<>(OWN.hosts());
        Collections.swap(swapped, 0, 3);

        assertThat(judge(0, OWN.hosts())).isEmpty();
        assertThat(judge(0, swapped).orElseThrow().refused()).isTrue();
        assertThat(judge(1, swapped).orElseThrow().refused()).isFalse();
    }

    @Test
    void anotherAddressOrARetirementIsADifference() {
        Topology.Host last = OWN.hosts().get(3);
        for (Topology.Host stale : List.of(
                new Topology.Host(last.name(), "192.0.2.1", last.rack()),
                new Topology.Host(last.name(), last.address(), last.rack(), true))) {
            List<Topology.Host> hosts = new ArrayList<>(OWN.hosts());
            hosts.set(3, stale);

            assertThat(judge(0, hosts).orElseThrow().text()).contains("addresses", "retired");
        }
    }

    @Test
    void aShorterListIsNamedByItsLength() {
        assertThat(judge(0, OWN.hosts().subList(0, 3)).orElseThrow().text())
                .contains("agent0 has 3 hosts, and the controller's has 4");
    }
}
