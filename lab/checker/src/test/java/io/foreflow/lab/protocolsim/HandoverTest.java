package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader gives up leadership of its own accord. */
class HandoverTest {
    private World world;

    private ControllerMachine start(int replicas) {
        return start(replicas, 1);
    }

    private ControllerMachine start(int replicas, int seed) {
        world = new World(seed, replicas);
        world.startFor(2 * SECOND);
        world.jobs.submit();
        world.time.runFor(200 * MS);
        return world.leader().orElseThrow();
    }

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1", "5, 4"})
    void theChosenSuccessorTakesOver(int replicas, int offset) {
        ControllerMachine leader = start(replicas);
        int successor = (leader.id.index() + offset) % replicas;

        leader.replica.resign(leader.replica.status().term(), successor);

        world.time.demand("it leads", 300 * MS, world.controllers.get(successor)::leads);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "3, 3", "3, 4", "5, 1", "5, 2", "5, 3", "5, 4"})
    void anElectionEndsThoughEveryDiskHasJustBecomeSlow(int replicas, int seed) {
        ControllerMachine leader = start(replicas, seed);
        world.time.runFor(10 * SECOND);
        long term = leader.replica.status().term();
        world.controllers.forEach(each -> each.disk.slownessNanos = 1500 * MS);

        leader.replica.resign(term, (leader.id.index() + 1) % replicas);

        world.time.demand("one leads", 60 * SECOND, () -> world.promises.latestTerm() > term);
    }

    @Test
    void anElectionOnSlowDisksEndsThoughTheLeaderIsCutOff() {
        for (int seed = 1; seed <= 60; seed++) {
            ControllerMachine leader = start(5, seed);
            world.time.runFor(10 * SECOND);
            world.controllers.forEach(each -> each.disk.slownessNanos = 1500 * MS);

            demandAnotherLeaderAfterCuttingOff(leader);
        }
    }

    @Test
    void anElectionEndsThoughTheOnlyVoterHasASlowDisk() {
        for (int seed = 1; seed <= 20; seed++) {
            ControllerMachine leader = start(3, seed);
            world.time.runFor(10 * SECOND);
            world.controllers.get((leader.id.index() + 1) % 3).disk.slownessNanos = SECOND;
            world.time.runFor(5 * SECOND);

            demandAnotherLeaderAfterCuttingOff(leader);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 1000, 1000", "0, 1000, 1000, 1000", "0, 400, 1000, 3000"})
    void anElectionEndsOnUnequalDisks(long first, long second, long third, long fourth) {
        for (int seed = 1; seed <= 5; seed++) {
            demandAnotherLeaderAfterCuttingOff(startWithFollowersSyncingIn(seed, first, second, third, fourth));
        }
    }

    @Test
    void aQuickMajorityDoesNotWaitForASlowCandidate() {
        for (int seed = 1; seed <= 20; seed++) {
            ControllerMachine leader = startWithFollowersSyncingIn(seed, 5000, 0, 0, 0);
            long term = leader.replica.status().term();

            leader.replica.resign(term, (leader.id.index() + 1) % 5);

            world.time.demand("one leads", SECOND, () -> world.promises.latestTerm() > term);
        }
    }

    private ControllerMachine startWithFollowersSyncingIn(int seed, long... millis) {
        int replicas = millis.length + 1;
        ControllerMachine leader = start(replicas, seed);
        for (int i = 0; i < millis.length; i++) {
            world.controllers.get((leader.id.index() + 1 + i) % replicas).disk.slownessNanos = millis[i] * MS;
        }
        return leader;
    }

    private void demandAnotherLeaderAfterCuttingOff(ControllerMachine leader) {
        long term = leader.replica.status().term();
        world.weather.impose(Weather.Impairment.cut((from, to) -> from == leader || to == leader), 120 * SECOND);
        world.time.demand("one leads", 60 * SECOND, () -> world.promises.latestTerm() > term);
    }

    @ParameterizedTest
    @CsvSource({"3", "5"})
    void anAbsentReceiverDoesNotHoldUpAFailover(int replicas) {
        for (int seed = 1; seed <= 20; seed++) {
            ControllerMachine leader = start(replicas, seed);
            long term = leader.replica.status().term();
            world.spines.get(0).kill(true);
            leader.kill(true);

            world.time.demand("one leads", SECOND, () -> world.leader().isPresent());

            world.time.demand("agents are guided", 120 * MS, () -> world.agents.stream()
                    .allMatch(agent -> agent.receiver.isLeased(world.time.now())
                            && agent.receiver.status().term() > term));
            world.end();
        }
    }

    /** Of the successor's majority, only the former leader has lately confirmed a lease. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aFormerLeaderCountsTowardsTheHandoverThoughItRestarts(boolean restarts) {
        for (int seed = 1; seed <= 20; seed++) {
            ControllerMachine leader = start(3, seed);
            ControllerMachine successor = world.controllers.get((leader.id.index() + 1) % 3);
            successor.dialler.missesPings = true;
            world.jobs.submit();
            world.time.runFor(300 * MS);

            world.weather.impose(
                    Weather.Impairment.cut(
                            (from, to) -> from instanceof ControllerMachine && to instanceof AgentMachine),
                    SECOND);
            leader.replica.resign(leader.replica.status().term(), successor.id.index());
            world.time.runFor(10 * MS);
            if (restarts) {
                leader.kill(true);
                leader.start();
            }

            // One that has died before its successor heard of the handover may be elected again.
            world.time.demand("one becomes active", 2 * SECOND, () -> world.leader()
                    .filter(next -> (restarts || next != leader)
                            && next.controller.leadership().active())
                    .isPresent());
            assertThat(world.agents).noneMatch(agent -> agent.receiver.isLeased(world.time.now()));
            world.end();
        }
    }

    @Test
    void anotherTakesOverIfTheSuccessorIsDead() {
        ControllerMachine leader = start(3);
        int successor = (leader.id.index() + 1) % 3;
        world.controllers.get(successor).kill(true);

        leader.replica.resign(leader.replica.status().term(), successor);

        world.time.demand("it leads", SECOND, world.controllers.get((successor + 1) % 3)::leads);
    }

    @Test
    void theNextLeaderHasATermBeyondTheOneNamed() {
        ControllerMachine leader = start(3);

        leader.replica.electAbove(leader.replica.status().term(), 500);
        world.time.runFor(SECOND);

        assertThat(world.leader().orElseThrow().replica.status().term()).isGreaterThan(500);
    }
}
