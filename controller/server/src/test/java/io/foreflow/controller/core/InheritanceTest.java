package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A failover among 2,400 hosts, of which only the last runs. */
class InheritanceTest {
    private static final int HOST = 2399;

    private final Rig rig = new Rig(Fixtures::planner, 100);
    private Rig.Agent agent;
    private int observationMillis;

    @BeforeEach
    void planOneShuffle() {
        agent = rig.start(HOST, Rig.summaryOf(useFabric(60, 2), HOST));
        rig.pass(200);
        agent.receiver.observed(demandOf(7));
        rig.pass(300);
        assertThat(agent.plan.getKeyList()).containsExactly(7L);
    }

    @Test
    void theLastPlanStandsUntilEveryAgentHasHadItsTurnToRepeatItsDemand() {
        StandingPlan last = agent.plan;
        failOver();
        agent.receiver.observed(demandOf(7));
        agent.receiver.observed(demandOf(8));
        rig.pass(480);
        assertThat(agent.demandsSent).isEqualTo(1);

        for (int millis = 0; millis < 400 && agent.plan.equals(last); millis++) {
            rig.pass(1);
        }

        assertThat(agent.plan.getKeyList()).containsExactly(7L, 8L);
    }

    @Test
    void theLastPlanStandsNoLongerThanAnyOtherHoweverManyAgentsAwaitTheirTurns() {
        useFabric(250, 2);
        failOver();
        agent.receiver.observed(demandOf(8));

        rig.pass(1850);

        assertThat(agent.plan.getKeyList()).containsExactly(8L);
    }

    @Test
    void aNewLeaderWhosePlannerFallsBehindLosesItsAgentsWithin200Ms() {
        failOver();
        rig.planning = false;
        IntStream.range(0, 39).forEach(first -> agent.receiver.observed(Fixtures.reducers(first, 1)));
        rig.pass(2);

        observationMillis = 5;
        for (long toldNanos = rig.nowNanos; rig.nowNanos - toldNanos < 195_000_000; ) {
            rig.controller.runPlanner();
        }

        assertThat(agent.isPlacing()).isFalse();
    }

    @Test
    void aPlanForAnotherFabricIsNotIssued() {
        useFabric(60, 4);
        failOver();

        assertThat(agent.plan.getSpines()).isEqualTo(4);
    }

    @Test
    void onlyReducersThatSomeAgentMayHaveMissedAreFedAgain() {
        for (int first = 0; first < 3000; first += 100) {
            agent.receiver.observed(Fixtures.reducers(first, 100));
            rig.pass(10);
        }
        failOver();
        agent.reducers.clear();

        agent.receiver.observed(
                Fixtures.reducers(0, 3010).toBuilder().mergeFrom(demandOf(7)).build());
        rig.pass(50);

        assertThat(agent.reducers).map(Reducer::getFirstPartition).hasSize(1110).allMatch(first -> first >= 1900);
    }

    @Test
    void aSnapshotKeepsThePlan() throws IOException {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        rig.controller.snapshot().writeTo(stored);
        Ledger restored = new Ledger(History.NONE);

        restored.restore(new ByteArrayInputStream(stored.toByteArray()));

        assertThat(restored.lastPlan()).isEqualTo(agent.plan);
    }

    private Topology useFabric(int racks, int spines) {
        Topology large = Topology.uniform(racks, 40, spines, Fixtures.TOPOLOGY.nic(), Fixtures.TOPOLOGY.uplink(), 4000);
        rig.controller.changeTopology(large, () -> slowed(new ClusterPlanner(PlannerSettings.DEFAULT, large)));
        rig.pass(1);
        return large;
    }

    private Planner slowed(Planner real) {
        return (Planner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Planner.class}, (proxy, method, arguments) -> {
                    rig.pass(method.getName().equals("observed") ? observationMillis : 0);
                    return method.invoke(real, arguments);
                });
    }

    private void failOver() {
        rig.commits.clear();
        rig.controller.startLeading(2);
        rig.pass(190);
        assertThat(agent.sessions).isEqualTo(2);
        assertThat(agent.isPlacing()).isTrue();
    }

    private static Observation demandOf(long shuffle) {
        return Observation.newBuilder()
                .addDemands(Demand.newBuilder().setShuffle(shuffle).addBytesByDisk(1_000_000))
                .build();
    }
}
