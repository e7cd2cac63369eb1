package io.foreflow.controller.planner;

import static io.foreflow.controller.planner.TestCluster.MB;
import static io.foreflow.controller.planner.TestCluster.UPLINK;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.Rule;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathsTest {
    private final TestCluster cluster = new TestCluster(100);

    @Test
    void crossRackTransfersAreSpreadEvenlyAndOthersAreLeftAlone() {
        cluster.place(0, 1, 0, 2, 400, 10 * MB);

        for (int label = 1; label <= TestCluster.SPINES; label++) {
            assertThat(cluster.shareOfLabel(label)).isEqualTo(0.25);
        }
        assertThat(cluster.place(0, 1, 1, 1, 3, 10 * MB)).containsOnly(Steering.HASHED);
        assertThat(cluster.rules.get(0).getRulesList()).hasSize(12);
    }

    @Test
    void aBackloggedLinkThatCarriesLittleLosesItsShareOnceAndRegainsItWhenItRecovers() {
        cluster.place(0, 1, 0, 2, 1000, 10 * MB);
        for (TestCluster.Uplink uplink : cluster.uplinks) {
            uplink.bytesPerSecond = UPLINK / 4;
        }
        cluster.uplinks[1].queued = true;
        cluster.run(5);
        assertThat(cluster.shareOfLabel(2)).isBetween(0.04, 0.11);

        List<Integer> settled = List.copyOf(cluster.labels());
        cluster.run(30);
        assertThat(cluster.labels()).isEqualTo(settled);

        cluster.uplinks[1].queued = false;
        cluster.run(30);
        assertThat(cluster.shareOfLabel(2)).isBetween(0.1, 0.3);
    }

    @Test
    void trafficThatTheLedgerCannotAccountForIsAvoided() {
        cluster.uplinks[0].bytesPerSecond = UPLINK * 7 / 10;
        cluster.run(6);
        cluster.place(0, 1, 0, 2, 1000, 10 * MB);

        assertThat(cluster.shareOfLabel(1)).isBetween(0.05, 0.13);
    }

    @Test
    void thePlannersOwnTrafficIsNotMistakenForIt() {
        cluster.place(0, 1, 0, 2, 4000, 10 * MB);
        cluster.uplinks[0].bytesPerSecond = 500 * MB;
        for (int second = 0, sequence = 0; second < 10; second++) {
            Endings.Builder endings = Endings.newBuilder().setCause(Cause.COMPLETED);
            for (; endings.getSequenceCount() < 50; sequence++) {
                if (cluster.labels().get(sequence) == 1) {
                    endings.addSequence(sequence);
                }
            }
            cluster.planner.ended(0, endings.build(), cluster.nowNanos);
            cluster.run(1);
        }

        assertThat(cluster.planner.view(cluster.nowNanos).reassigned()).isZero();
    }

    @Test
    void aTransferIsNotMovedToALinkThatIsNoBetter() {
        int label = cluster.place(0, 1, 0, 2, 1, 100_000 * MB).get(0);
        cluster.uplinks[label % TestCluster.SPINES].up = false;
        cluster.run(30);

        assertThat(cluster.labels()).containsExactly(label);
    }

    @Test
    void aRackWithNoHostInServiceHasNoDeadSwitchOrLink() {
        Topology topology = SettingsFile.parse("""
                {uplink: 1Gbit/s, hosts: [{name: a, address: 192.0.2.1, rack: 0},
                 {name: b, address: 192.0.2.2, rack: 1, retired: true}, {name: c, address: 192.0.2.3, rack: 3}]}
                """, Topology.class);
        Planner planner = new ClusterPlanner(PlannerSettings.DEFAULT, topology);
        NodeId spine = new NodeId(NodeId.Role.SPINE, 0);
        planner.joined(spine, 0);
        planner.counted(
                spine,
                Counters.newBuilder()
                        .addAllPorts(Collections.nCopies(4, PortCounters.getDefaultInstance()))
                        .build(),
                0);

        assertThat(planner.view(0).absentSwitches()).containsExactly("leaf0", "leaf3");
        assertThat(planner.view(0).racks())
                .map(rack -> rack.down().get(0).up())
                .containsExactly(false, true, true, false);
    }

    @Test
    void aFewTransfersLeaveALinkThatDiesAndOnlyAsManyMoveWhenItReturns() {
        cluster.place(0, 1, 0, 2, 4, 1000 * MB);
        cluster.observe(0, Observation.newBuilder().addAllStarted(List.of(0L, 1L, 2L, 3L)));
        long atTheStart = cluster.planner.view(cluster.nowNanos).reassigned();
        for (int spine = 0; spine < TestCluster.SPINES; spine++) {
            cluster.uplinks[spine].up = false;
            cluster.run(2);
            assertThat(cluster.shareOfLabel(spine + 1)).isZero();
            cluster.uplinks[spine].up = true;
            cluster.run(30);

            assertThat(cluster.labels()).containsExactlyInAnyOrder(1, 2, 3, 4);
            assertThat(cluster.planner.view(cluster.nowNanos).reassigned()).isEqualTo(atTheStart + 2L * (spine + 1));
        }
        assertThat(cluster.place(0, 1, 0, 2, 4, 1000 * MB)).contains(4);
    }

    @Test
    void manyTransfersThatWaitAreSpreadOverALinkThatReturns() {
        cluster.uplinks[3].up = false;
        cluster.run(2);
        cluster.place(0, 1, 0, 2, 100, 10 * MB);
        cluster.uplinks[3].up = true;
        cluster.run(2);

        assertThat(cluster.shareOfLabel(4)).isBetween(0.2, 0.3);
    }

    @Test
    void aDeadLinkLosesItsTransfersAndItsRules() {
        cluster.place(0, 1, 0, 2, 100, 10 * MB);
        cluster.uplinks[3].up = false;
        cluster.run(2);

        assertThat(cluster.shareOfLabel(4)).isZero();
        assertThat(cluster.rules.get(0).getRulesList()).noneMatch(rule -> rule.getSpine() == 3);
        assertThat(cluster.rules.get(1).getRulesList())
                .noneMatch(rule -> rule.getSpine() == 3 && rule.getDestinationRack() == 0);
    }

    @Test
    void aSmallTableIsNeverOverfilledAndHasEveryRuleOfThePairThatNeedsThemMost() {
        TestCluster small = new TestCluster(5);
        small.uplinks[1].queued = true;
        small.uplinks[1].bytesPerSecond = UPLINK / 4;
        small.place(0, 1, 0, 4, 20, 10 * MB);
        small.run(5);

        assertThat(small.rules.values()).allMatch(table -> table.getRulesCount() <= 5);
        assertThat(small.rules.get(0).getRulesList())
                .allMatch(rule -> rule.getDestinationRack() == 2)
                .map(Rule::getLabel)
                .containsAll(small.labels());
    }
}
