package io.foreflow.controller.planner;

import static io.foreflow.controller.planner.TestCluster.MB;
import static io.foreflow.controller.planner.TestCluster.UPLINK;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Steering;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FastFlowsTest {
    private final TestCluster cluster = new TestCluster(100);

    @Test
    void transfersThatWereDealtOneSpineStartOnDifferentOnes() {
        cluster.place(0, 1, 0, 2, 16, 500 * MB);
        assertThat(labelsOf(0, 4, 8, 12)).containsOnly(cluster.labels.get(0));

        start(0, 0, 4, 8, 12);

        assertThat(labelsOf(0, 4, 8, 12)).containsExactlyInAnyOrder(1, 2, 3, 4);
        assertThat(cluster.planner.view(cluster.nowNanos).reassigned()).isEqualTo(3);
    }

    @Test
    void anotherRacksTransferOnTheWayDownIsAvoidedUntilItEnds() {
        cluster.place(0, 1, 0, 2, 8, 500 * MB);
        int taken = cluster.labels.get(0);
        int other = cluster.place(4, 1, 0, 2, 4, 500 * MB).getLabelList().indexOf(taken);
        start(4, other);

        start(0, 0);
        assertThat(cluster.labels.get(0)).isNotEqualTo(taken);

        cluster.planner.ended(
                4,
                Endings.newBuilder()
                        .setCause(Cause.COMPLETED)
                        .addSequence(other)
                        .build(),
                cluster.nowNanos);
        start(0, 4);
        assertThat(cluster.labels.get(4)).isEqualTo(taken);
    }

    @Test
    void theTransfersOfAnAgentThatJoinsAgainNoLongerCount() {
        cluster.place(0, 1, 0, 2, 1, 500 * MB);
        int taken = cluster.labels.get(0);
        start(4, cluster.place(4, 1, 0, 2, 4, 500 * MB).getLabelList().indexOf(taken));

        cluster.planner.joined(new NodeId(NodeId.Role.AGENT, 4), cluster.nowNanos);
        start(0, 0);

        assertThat(cluster.labels).containsExactly(taken);
    }

    @Test
    void aWeakLinkGetsFewerAndADeadOneNone() {
        cluster.uplinks[1].bytesPerSecond = UPLINK / 4;
        cluster.uplinks[1].queued = true;
        cluster.uplinks[3].up = false;
        cluster.run(5);
        cluster.place(0, 1, 0, 2, 6, 500 * MB);

        start(0, 0, 1, 2, 3, 4, 5);

        assertThat(cluster.labels).containsExactlyInAnyOrder(1, 1, 1, 3, 3, 3);
    }

    @Test
    void repeatedUnknownAndSameRackStartsChangeNothing() {
        cluster.place(0, 1, 0, 2, 1, 500 * MB);
        cluster.place(0, 1, 1, 1, 1, 500 * MB);
        int dealt = cluster.labels.get(0);

        start(0, 0, 0, 1, 99, -1, Long.MAX_VALUE);

        assertThat(cluster.labels).containsExactly(dealt, Steering.HASHED);
    }

    private void start(int host, long... sequences) {
        cluster.observe(
                host,
                Observation.newBuilder()
                        .addAllStarted(Arrays.stream(sequences).boxed().toList()));
    }

    private List<Integer> labelsOf(int... sequences) {
        return Arrays.stream(sequences).mapToObj(cluster.labels::get).toList();
    }
}
