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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FastFlowsTest {
    private final TestCluster cluster = new TestCluster(100);

    @Test
    void transfersThatWereDealtOneSpineStartOnDifferentOnes() {
        long[] alike = placeOnFirstSpine(0, 4);

        start(0, alike);

        assertThat(labelsOf(alike)).containsExactlyInAnyOrder(1, 2, 3, 4);
        assertThat(cluster.planner.view(cluster.nowNanos).reassigned()).isEqualTo(3);
    }

    @Test
    void anotherRacksTransferOnTheWayDownIsAvoidedUntilItEnds() {
        long[] own = placeOnFirstSpine(0, 2);
        long other = placeOnFirstSpine(4, 1)[0];
        start(4, other);

        start(0, own[0]);
        assertThat(labelsOf(own[0])).doesNotContain(1);

        cluster.planner.ended(
                4,
                Endings.newBuilder()
                        .setCause(Cause.COMPLETED)
                        .addSequence(other)
                        .build(),
                cluster.nowNanos);
        start(0, own[1]);
        assertThat(labelsOf(own[1])).containsExactly(1);
    }

    @Test
    void theTransfersOfAnAgentThatJoinsAgainNoLongerCount() {
        long[] own = placeOnFirstSpine(0, 1);
        start(4, placeOnFirstSpine(4, 1));

        cluster.planner.joined(new NodeId(NodeId.Role.AGENT, 4), cluster.nowNanos);
        start(0, own);

        assertThat(labelsOf(own)).containsExactly(1);
    }

    @Test
    void aWeakLinkGetsFewerAndADeadOneNone() {
        cluster.uplinks[1].bytesPerSecond = UPLINK / 4;
        cluster.uplinks[1].queued = true;
        cluster.uplinks[3].up = false;
        cluster.run(5);
        cluster.place(0, 1, 0, 2, 6, 500 * MB);

        start(0, 0, 1, 2, 3, 4, 5);

        assertThat(cluster.labels()).containsExactlyInAnyOrder(1, 1, 1, 3, 3, 3);
    }

    @Test
    void repeatedUnknownAndSameRackStartsChangeNothing() {
        cluster.place(0, 1, 0, 2, 1, 500 * MB);
        cluster.place(0, 1, 1, 1, 1, 500 * MB);
        int dealt = cluster.labels().get(0);

        start(0, 0, 0, 1, 99, -1, Long.MAX_VALUE);

        assertThat(cluster.labels()).containsExactly(dealt, Steering.HASHED);
    }

    @Test
    void aTransferLeavesALinkThatFailsUnderIt() {
        long[] own = placeOnFirstSpine(0, 1);
        start(0, own);
        cluster.uplinks[0].bytesPerSecond = UPLINK / 10;
        cluster.uplinks[0].queued = true;
        cluster.run(5);

        assertThat(labelsOf(own)).doesNotContain(1);
    }

    private void start(int host, long... sequences) {
        cluster.observe(
                host,
                Observation.newBuilder()
                        .addAllStarted(Arrays.stream(sequences).boxed().toList()));
    }

    /** Returns the sequence numbers of so many transfers to rack 1, which the plan puts on one spine. */
    private long[] placeOnFirstSpine(int host, int count) {
        List<Integer> labels = cluster.place(host, 1, 0, 2, 100, 500 * MB);
        return IntStream.range(0, 100)
                .filter(at -> labels.get(at) == 1)
                .limit(count)
                .asLongStream()
                .toArray();
    }

    private List<Integer> labelsOf(long... sequences) {
        return Arrays.stream(sequences)
                .mapToObj(sequence -> cluster.labels().get((int) sequence))
                .toList();
    }
}
