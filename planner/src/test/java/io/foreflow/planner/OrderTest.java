package io.foreflow.planner;

import static io.foreflow.planner.TestCluster.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.core.model.NodeId;
import io.foreflow.core.plan.StandingPlans;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import org.junit.jupiter.api.Test;

class OrderTest {
    private static final Reducer REDUCER = Reducer.newBuilder()
            .setShuffle(1)
            .setFirstPartition(3)
            .setEndPartition(4)
            .setHost(5)
            .build();

    private final TestCluster cluster = new TestCluster(100);

    @Test
    void aReducerIsRelayedOnceToEachHolderOfItsShuffleEvenALateOne() {
        cluster.demand(0, 1, 100 * MB);
        cluster.demand(1, 2, 100 * MB);
        cluster.observe(5, Observation.newBuilder().addReducers(REDUCER));
        cluster.observe(5, Observation.newBuilder().addReducers(REDUCER));
        cluster.demand(2, 1, 100 * MB);

        assertThat(cluster.advice).containsOnlyKeys(0, 2);
        assertThat(cluster.advice.values()).allSatisfy(heard -> assertThat(heard)
                .containsExactly(Advice.newBuilder().addReducers(REDUCER).build()));
    }

    @Test
    void predictionsForAReducerThatNeverFetchesAreCalledOff() {
        cluster.demand(0, 1, 100 * MB);
        cluster.place(0, 1, 3, 5, 1, 10 * MB);
        cluster.run(120);
        assertThat(cluster.advice).isEmpty();

        cluster.run(80);
        assertThat(cluster.advice.get(0).get(0).getGone(0).getFirstPartition()).isEqualTo(3);
    }

    @Test
    void smallShufflesGoFirstButAfterAReducerThatWouldEndTheNightLate() {
        for (int host = 0; host < 8; host++) {
            cluster.demand(host, 1, 4000 * MB, 4000 * MB, 4000 * MB, 4000 * MB);
            cluster.demand(host, 2, 10 * MB);
            cluster.place(host, 1, 0, 7, 4, 1500 * MB);
            cluster.place(host, 1, 1, 6, 4, 10 * MB);
            cluster.place(host, 2, 0, 5, 1, 10 * MB);
        }
        cluster.run(1);

        assertThat(rank(1, 0)).isLessThan(rank(1, 1));
        assertThat(rank(2, 0)).isLessThan(rank(1, 1));
        PlanView.ShuffleView large =
                cluster.planner.view(cluster.nowNanos).shuffles().get(1);
        assertThat(large.holdup().where()).isEqualTo("partition 0 on host7");
    }

    @Test
    void anAgentThatJoinsAgainStartsFromNothing() {
        cluster.demand(0, 1, 100 * MB);
        cluster.place(0, 1, 3, 5, 4, 10 * MB);
        cluster.planner.joined(new NodeId(NodeId.Role.AGENT, 0), 0);

        assertThat(cluster.planner.view(0).liveTransfers()).isZero();
        assertThat(cluster.planner.view(0).shuffles()).isEmpty();
    }

    private int rank(long shuffle, int partition) {
        return cluster.plan.getRank(StandingPlans.rowOf(cluster.plan, shuffle, partition));
    }
}
