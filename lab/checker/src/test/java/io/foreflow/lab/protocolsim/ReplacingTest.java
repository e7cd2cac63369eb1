package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last place goes to a successor while its first machine is cut off, and so runs on in ignorance. */
class ReplacingTest {
    private final List<Violation> violations = new ArrayList<>();
    private World world;
    private ControllerMachine replaced;
    private ControllerMachine successor;

    private void replace(int replicas, Sabotage sabotage, boolean byName) {
        world = new World(1, replicas, sabotage, violations::add);
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        replaced = world.controllers.get(replicas - 1);
        successor = new ControllerMachine(world, replicas - 1);
        world.weather.impose(Impairment.betweenControllers(List.of(replaced)), 3 * SECOND);
        if (byName) {
            new Replacements(world).byName(successor, MS);
        } else {
            new Replacements(world).byCommand(successor, MS);
        }
        world.time.runFor(2900 * MS);
        assertThat(Replacements.takesPart(successor)).isTrue();
    }

    @AfterEach
    void end() {
        world.end();
    }

    /** A bare minority is made to dial the replaced machine, and is then cut off together with it. */
    private long leadersAfterSplitting(Consumer<ControllerMachine> mislead) {
        List<ControllerMachine> side = new ArrayList<>(world.controllers.subList(0, world.controllers.size() / 2));
        side.forEach(mislead);
        world.time.runFor(400 * MS);
        side.add(replaced);
        world.weather.impose(Impairment.betweenControllers(side), 10 * SECOND);
        world.time.runFor(4 * SECOND);
        return world.machines.stream().filter(ControllerMachine::leads).count();
    }

    private void empty(ControllerMachine machine) {
        machine.kill(true);
        machine.disk = new MemoryDisk(world.time);
        machine.start();
    }

    @ParameterizedTest
    @CsvSource({"3, NONE, 1", "3, NO_GENERATIONS, 2", "5, NONE, 1"})
    void anEmptiedReplicaWhoseFileListsTheReplacedMachineNeverFollowsIt(int replicas, Sabotage sabotage, int leaders) {
        replace(replicas, sabotage, false);

        assertThat(leadersAfterSplitting(this::empty)).isEqualTo(leaders);
    }

    @ParameterizedTest
    @CsvSource({"3, NONE, 1", "3, NO_GENERATIONS, 2", "5, NONE, 1", "5, NO_GENERATIONS, 2"})
    void aNameThatPointsBackDoesNotReviveTheReplacedProcess(int replicas, Sabotage sabotage, int leaders) {
        replace(replicas, sabotage, true);
        replaced.peers.set(replicas - 1, replaced);

        assertThat(leadersAfterSplitting(machine -> machine.peers.set(replicas - 1, replaced)))
                .isEqualTo(leaders);
    }

    @Test
    void theReplacedProcessStopsAndItsRestartDisplacesNobody() {
        replace(3, Sabotage.NONE, false);
        Life first = replaced.life;
        Life successors = successor.life;
        world.time.runFor(2 * SECOND);
        assertThat(first.isAlive()).isFalse();

        empty(world.controllers.get(0));
        world.time.runFor(5 * SECOND);

        assertThat(Replacements.takesPart(replaced)).isFalse();
        assertThat(successors.isAlive()).isTrue();
        assertThat(world.controllers).allMatch(each -> each.replica.status().caughtUp());
        assertThat(violations).isEmpty();
    }

    private void cutOffBeforeTheClusterHasAName() {
        world = new World(1, 3);
        world.nodes().forEach(Node::start);
        replaced = world.controllers.get(2);
        world.time.demand("all take part", SECOND, () -> world.controllers.stream()
                .allMatch(each -> each.disk.recover().ballot().isPresent()));
        world.weather.impose(Impairment.betweenControllers(List.of(replaced)), 3 * SECOND);
    }

    @Test
    void aReplicaThatNeverLearntTheNameBelievesTheOnlyOneThatStillHasIt() {
        cutOffBeforeTheClusterHasAName();
        world.time.runFor(2900 * MS);

        world.controllers.forEach(each -> each.kill(true));
        empty(world.controllers.get(0));
        world.controllers.forEach(Node::start);

        world.time.demand("every node holds a lease", 5 * SECOND, () -> world.allLeasedAfter(0));
    }

    @Test
    void aProcessThatIsReplacedBeforeTheClusterHasANameStops() {
        cutOffBeforeTheClusterHasAName();
        Life first = replaced.life;
        new Replacements(world).byCommand(new ControllerMachine(world, 2), MS);
        world.time.runFor(2900 * MS);
        assertThat(replaced.replica.clusterName()).isZero();

        world.time.demand("it stops", 2 * SECOND, () -> !first.isAlive());
    }

    @Test
    void replicasThatDialTheReplacedMachineAtDifferentTimesDoNotAddUpToAClaim() {
        replace(3, Sabotage.NONE, false);
        Life successors = successor.life;
        world.time.runFor(2 * SECOND);

        for (ControllerMachine emptied : world.controllers.subList(0, 2)) {
            world.weather.impose(Impairment.betweenControllers(List.of(emptied, replaced)), SECOND);
            empty(emptied);
            world.time.runFor(4 * SECOND);
        }

        assertThat(successors.isAlive()).isTrue();
        assertThat(world.controllers).allMatch(each -> each.replica.status().caughtUp());
    }

    @Test
    void aMoveWaitsForAStuckDiskAndCausesNoElection() {
        replace(3, Sabotage.NONE, false);
        ControllerMachine leader = world.leader().orElseThrow();
        long term = leader.replica.status().term();
        ControllerMachine follower = world.controllers.get((leader.id.index() + 1) % 3);
        leader.disk.stuckUntilNanos = world.time.now() + 2 * SECOND;

        CompletableFuture<Void> stored = leader.replica.move(follower.id.index(), follower.address);

        world.time.runFor(1900 * MS);
        assertThat(stored).isNotDone();
        world.time.runFor(SECOND);
        assertThat(stored).isDone();
        assertThat(leader.replica.status().term()).isEqualTo(term);
    }

    @Test
    void theEndOfAReplacedProcessIsNotTakenForItsSuccessors() {
        replace(3, Sabotage.NO_GENERATIONS, false);
        ControllerMachine leader = world.leader().orElseThrow();
        leader.replica.resign(leader.replica.status().term(), 2);
        world.time.runFor(2 * SECOND);
        assertThat(world.leader()).contains(successor);
        long term = successor.replica.status().term();

        replaced.kill(false);
        world.time.runFor(2 * SECOND);

        assertThat(successor.replica.status().term()).isEqualTo(term);
    }

    @Test
    void aReplacedMachineThatKeepsCallingDoesNotHideItsDeadSuccessor() {
        replace(3, Sabotage.NO_GENERATIONS, false);
        successor.kill(true);
        world.time.runFor(5 * SECOND);

        assertThat(Replacements.takesPart(replaced)).isTrue();
        assertThat(world.leader().orElseThrow().replica.status().unreachable()).containsExactly(2);
    }
}
