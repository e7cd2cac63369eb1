package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.checker.Checker;
import io.foreflow.lab.checker.Promise;
import io.foreflow.lab.checker.Verdict;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plays one story twice. With the product as it is, nobody objects. With one mechanism broken, both the simulation's own
 * checks and {@code foreflow check} do.
 */
class BrokenMechanismTest {
    private static final long SEED = Long.getLong("seed", 1);

    @TempDir
    Path histories;

    @ParameterizedTest
    @EnumSource(names = {"ACKNOWLEDGE_BEFORE_COMMIT", "NO_LOGGED_REDUCERS", "NO_WAIT_FOR_REDUCERS"})
    void acknowledgingBeforeTheCommitLosesTransfers(Sabotage sabotage) {
        compare(sabotage, Promise.DURABILITY, 3, world -> cutLeaderOffAsJobsBegin(world, 90 * MS));
    }

    @Test
    void aSoundLeaderLosesNoTransferIfItIsCutOffWellBeforeTheReducersCome() {
        expectSound(3, world -> {}, world -> cutLeaderOffAsJobsBegin(world, 60 * MS));
    }

    private void cutLeaderOffAsJobsBegin(World world, long afterNanos) {
        IntStream.range(0, 10).forEach(job -> world.time.after(20 * MS * job, world.jobs::submit));
        world.agents.forEach(world.jobs::leaveWaiting);
        world.time.runFor(afterNanos);
        cutFromPeers(world, List.of(world.leader().orElseThrow()), 10 * SECOND);
        world.time.runFor(3 * SECOND);
    }

    /** The leader and a bare majority hold the transfers. The leader dies, and the rest of that majority forgets. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void withoutTheVoteGuardAnOldOrEmptyDiskLosesTransfers(int replicas, boolean empty) {
        compare(Sabotage.NO_VOTE_GUARD, Promise.DURABILITY, replicas, world -> {
            ControllerMachine leader = world.leader().orElseThrow();
            List<ControllerMachine> followers =
                    world.controllers.stream().filter(each -> each != leader).toList();
            List<ControllerMachine> holders = followers.subList(0, replicas / 2);
            List<MemoryDisk> oldDisks = holders.stream()
                    .map(holder -> empty ? new MemoryDisk(world.time) : holder.disk.copy())
                    .toList();
            cutFromPeers(world, followers.subList(replicas / 2, replicas - 1), 400 * MS);
            submitJobs(world);
            world.time.runFor(350 * MS);

            // Silent agents cannot hide the loss by announcing again.
            world.agents.forEach(agent -> agent.life.pause(10 * SECOND));
            leader.kill(true);
            for (int i = 0; i < holders.size(); i++) {
                holders.get(i).kill(true);
                holders.get(i).disk = oldDisks.get(i);
                holders.get(i).start();
            }
            world.time.runFor(SECOND);
            // While its disk is stuck it answers probes, but can neither vote nor stand.
            leader.disk.stuckUntilNanos = world.time.now() + 3 * SECOND;
            leader.start();
            world.time.runFor(6 * SECOND);
            assertThat(world.leader()).isPresent();
        });
    }

    @Test
    void aDirectoryThatForgetsItsPeersLeadsBesideTheRealLeader() {
        compare(Sabotage.NO_MEMBERSHIP, Promise.DURABILITY, 3, world -> {
            ControllerMachine lone = world.controllers.get(0);
            lone.kill(false);
            world.time.runFor(SECOND);
            submitJobs(world);
            world.time.runFor(300 * MS);
            // Each start raises its term, until it is past the real leader's.
            for (int start = 0; start < 3; start++) {
                lone.mislist(1, 10 * SECOND);
                world.time.runFor(50 * MS);
            }
        });
    }

    @Test
    void withoutTheFenceADeposedLeaderGoesOnGuiding() {
        compare(Sabotage.NO_FENCE, Promise.EPOCHS, 3, world -> {
            ControllerMachine deposed = world.leader().orElseThrow();
            ReceiverNode leaf = world.leaves.get(0);
            cutFromPeers(world, List.of(deposed), 10 * SECOND);
            world.weather.impose(Impairment.cut((from, to) -> to == leaf && from != deposed), 10 * SECOND);
            deposed.life.pause(2 * SECOND);
            world.time.runFor(4 * SECOND);
        });
    }

    @Test
    void aRelayThatHasTheKeysCanAcknowledgeWhatNoLeaderHolds() {
        compare(Sabotage.TRUSTED_RELAY, Promise.DURABILITY, 3, World::addRelays, world -> {
            assertThat(world.agents).allMatch(ReceiverNode::isRelayed);
            world.relays.forEach(relay -> relay.play(RelayMachine.Trick.FORGES, 300 * MS));
            submitJobs(world);
            world.time.runFor(250 * MS);
            world.leader().orElseThrow().kill(false);
            world.time.runFor(3 * SECOND);
        });
    }

    @Test
    void withoutTheFenceARelayReplaysOldFrames() {
        compare(Sabotage.NO_FENCE, Promise.EPOCHS, 3, World::addRelays, world -> {
            world.relays.forEach(relay -> relay.play(RelayMachine.Trick.REPLAYS_FRAMES, SECOND));
            submitJobs(world);
            world.time.runFor(3 * SECOND);
        });
    }

    /** No history shows what a node was sent and never got, so only the simulation can object. */
    @ParameterizedTest
    @CsvSource({"NO_GAP_CHECK, DROPS_FRAMES_WITH_ITEMS", "TRUSTED_RELAY, SPLICES"})
    void aRelayKeepsItsRackOnAnOldPlan(Sabotage sabotage, RelayMachine.Trick trick) {
        compareInSimulation(sabotage, Promise.FALLBACK, 3, World::addRelays, world -> {
            world.relays.forEach(relay -> relay.play(trick, 3 * SECOND));
            submitJobs(world);
            world.time.runFor(3 * SECOND);
            // Again with every transfer acknowledged, since a wait for that ends a lease too.
            submitJobs(world);
            world.time.runFor(300 * MS);
            world.relays.forEach(relay -> relay.play(trick, 3 * SECOND));
            world.time.runFor(3 * SECOND);
        });
    }

    @Test
    void withoutTheCountOfMessagesALeafKeepsOldRules() {
        compareInSimulation(Sabotage.NO_MESSAGE_COUNT, Promise.FALLBACK, 3, world -> {}, world -> {
            world.leader().orElseThrow().lines.forEach(line -> line.losesRules = true);
            world.spines.get(0).kill(false);
            world.time.runFor(3 * SECOND);
            submitJobs(world);
            world.time.runFor(3 * SECOND);
        });
    }

    @Test
    void withoutALimitToTheirPatienceAgentsFollowALeaderThatRefusesEverything() {
        compare(Sabotage.NO_PATIENCE, Promise.FALLBACK, 3, world -> world.transfersMax = 0, world -> {
            submitJobs(world);
            world.time.runFor(3 * SECOND);
        });
    }

    /** The successor has long missed the pings of the leader that resigns in its favour, and one rack hears of neither. */
    @ParameterizedTest
    @EnumSource(names = {"NO_HANDOVER", "HANDOVER_BY_OWN_WORD"})
    void aHastyHandoverLeavesTwoLeadersGuiding(Sabotage sabotage) {
        compare(sabotage, Promise.EPOCHS, 3, world -> {
            for (int handover = 0; handover < 10; handover++) {
                ControllerMachine leader = world.leader().orElseThrow();
                ControllerMachine successor = world.controllers.get((leader.id.index() + 1) % 3);
                submitJobs(world);
                successor.dialler.missesPings = true;
                world.time.runFor(500 * MS);
                world.weather.impose(
                        Impairment.cut((from, to) ->
                                from instanceof ControllerMachine && to instanceof AgentMachine && to.id.index() < 2),
                        500 * MS);
                leader.replica.resign(leader.replica.status().term(), successor.id.index());
                world.time.demand("it leads", SECOND, successor::leads);
                successor.dialler.missesPings = false;
                world.time.runFor(SECOND);
            }
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_PLANNING_DEADLINE", "NO_SHORTENING"})
    void withoutADeadlineForPlanningAgentsFollowAnOldPlan(Sabotage sabotage) {
        compareInSimulation(sabotage, Promise.FALLBACK, 3, world -> {}, world -> {
            submitJobs(world);
            world.leader().orElseThrow().planSlowly(2 * SECOND);
            world.time.runFor(3 * SECOND);
        });
    }

    @Test
    void withoutReorderingReducersGetWrongBytes() {
        compare(Sabotage.NO_REORDERING, Promise.BYTES, 3, world -> {
            world.weather.impose(
                    new Impairment((from, to) -> from == world.spines.get(0), 0, 0, 1, 30 * MS), 5 * SECOND);
            submitJobs(world);
            world.time.runFor(10 * SECOND);
        });
    }

    @Test
    void withoutTheLeaseGuidanceOutlivesTheController() {
        compare(Sabotage.NO_LEASE, Promise.FALLBACK, 3, world -> {
            submitJobs(world);
            world.time.runFor(300 * MS);
            world.controllers.forEach(controller -> controller.kill(true));
            world.time.runFor(2 * SECOND);
        });
    }

    private static void submitJobs(World world) {
        IntStream.range(0, 3).forEach(job -> world.jobs.submit());
    }

    private static void cutFromPeers(World world, List<ControllerMachine> some, long spanNanos) {
        world.weather.impose(Impairment.betweenControllers(some), spanNanos);
    }

    private void compare(Sabotage sabotage, Promise promise, int replicas, Consumer<World> story) {
        compare(sabotage, promise, replicas, world -> {}, story);
    }

    private void compare(
            Sabotage sabotage, Promise promise, int replicas, Consumer<World> setUp, Consumer<World> story) {
        Verdict broken = compareInSimulation(sabotage, promise, replicas, setUp, story);
        assertThat(broken.breaks(promise)).as("%s", broken).isTrue();
    }

    /** Returns what {@code foreflow check} makes of the broken run. */
    private Verdict compareInSimulation(
            Sabotage sabotage, Promise promise, int replicas, Consumer<World> setUp, Consumer<World> story) {
        expectSound(replicas, setUp, story);

        List<Violation> seen = new ArrayList<>();
        Verdict broken = play(new World(SEED, replicas, sabotage, seen::add), setUp, story);
        assertThat(seen).map(violation -> violation.promise.name()).contains(promise.name());
        return broken;
    }

    private void expectSound(int replicas, Consumer<World> setUp, Consumer<World> story) {
        List<Violation> seen = new ArrayList<>();
        Verdict sound = play(new World(SEED, replicas, Sabotage.NONE, seen::add), setUp, story);
        assertThat(seen).isEmpty();
        assertThat(sound.violations()).isEmpty();
    }

    private Verdict play(World world, Consumer<World> setUp, Consumer<World> story) {

        // An overloaded controller would refuse the transfers that a story is about.
        world.transfersMax = Long.MAX_VALUE;
        setUp.accept(world);
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        story.accept(world);
        world.end();
        Path history = histories.resolve(world.sabotage.name());
        world.chronicle.writeTo(history);
        return Checker.judge(history);
    }
}
