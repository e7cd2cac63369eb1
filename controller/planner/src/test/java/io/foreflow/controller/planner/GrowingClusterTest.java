package io.foreflow.controller.planner;

import static io.foreflow.controller.planner.TestCluster.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowingClusterTest {
    private final TestCluster cluster = new TestCluster(100);

    /** As where hosts join by themselves. */
    @Test
    void aClusterMayBeginWithNoHosts() {
        Planner planner = new ClusterPlanner(PlannerSettings.DEFAULT, cluster.topology.withoutHosts());
        planner.advance(0, cluster);
        assertThat(planner.view(0).absentHosts()).isEmpty();

        planner.topologyChanged(cluster.topology, 0);
        planner.advance(1_000_000_000, cluster);
        assertThat(planner.view(1_000_000_000).absentHosts()).hasSize(8);
    }

    @Test
    void aNewHostCostsNothingThatIsKnown() {
        cluster.demand(0, 1, 900 * MB);
        cluster.place(0, 1, 0, 2, 40, 10 * MB);
        cluster.uplinks[3].up = false;
        cluster.run(3);
        PlanView before = cluster.planner.view(cluster.nowNanos);

        cluster.planner.topologyChanged(withHostIn(1), cluster.nowNanos);

        PlanView after = cluster.planner.view(cluster.nowNanos);
        assertThat(after)
                .usingRecursiveComparison()
                .ignoringFields("absentHosts")
                .isEqualTo(before);
        assertThat(after.absentHosts()).containsExactly(8);
    }

    @Test
    void aNewRackGetsRulesAndItsHostsWorkIsPlannedBesideTheOld() {
        cluster.demand(0, 1, 900 * MB);
        cluster.place(0, 1, 0, 2, 40, 10 * MB);
        cluster.uplinks[3].up = false;
        cluster.run(3);

        cluster.planner.topologyChanged(withHostIn(4), cluster.nowNanos);
        cluster.planner.joined(new NodeId(NodeId.Role.AGENT, 8), cluster.nowNanos);
        cluster.planner.joined(new NodeId(NodeId.Role.LEAF, 4), cluster.nowNanos);
        cluster.demand(8, 2, 100 * MB);
        cluster.place(0, 1, 1, 8, 40, 10 * MB);
        cluster.observe(0, Observation.newBuilder().addStarted(79));
        cluster.planner.ended(
                0, Endings.newBuilder().addSequence(0).addSequence(40).build(), cluster.nowNanos);
        cluster.run(3);

        PlanView view = cluster.planner.view(cluster.nowNanos);
        assertThat(view.liveTransfers()).isEqualTo(78);
        assertThat(view.shuffles())
                .map(PlanView.ShuffleView::remainingBytes)
                .containsExactlyInAnyOrder(900 * MB, 100 * MB);
        assertThat(view.absentHosts()).isEmpty();
        assertThat(cluster.rules.get(4).getRulesList()).hasSize(15);
        assertThat(cluster.rules.get(1).getRulesList()).anyMatch(rule -> rule.getDestinationRack() == 4);
        assertThat(cluster.labels()).containsOnly(1, 2, 3);
    }

    private Topology withHostIn(int rack) {
        Topology old = cluster.topology;
        List<Topology.Host> hosts = new ArrayList<>(old.hosts());
        hosts.add(new Topology.Host("new", "192.0.2.1", rack));
        return new Topology(old.spines(), old.nic(), old.uplink(), old.ruleCapacity(), hosts);
    }
}
