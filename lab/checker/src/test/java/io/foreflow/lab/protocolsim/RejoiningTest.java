package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.raft.ReplicaStatus.Role;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a restarted replica gets back in, and when it must wait. */
class RejoiningTest {
    private World world;
    private ControllerMachine leader;
    private List<ControllerMachine> followers;

    private void start(int replicas) {
        world = new World(1, replicas);
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        leader = world.leader().orElseThrow();
        followers = world.controllers.stream().filter(each -> each != leader).toList();
    }

    @AfterEach
    void end() {
        world.end();
    }

    private Role restart(ControllerMachine follower, MemoryDisk disk) {
        follower.kill(true);
        follower.disk = disk;
        follower.start();
        world.time.runFor(2 * SECOND);
        return follower.replica.status().role();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEmptyOrOldDiskCatchesUpUnderTheSameLeader(boolean empty) {
        start(3);
        long term = leader.replica.status().term();
        ControllerMachine follower = followers.get(0);
        MemoryDisk disk = empty ? new MemoryDisk(world.time) : follower.disk.copy();
        world.jobs.submit();
        world.time.runFor(5 * SECOND);

        restart(follower, disk);

        assertThat(follower.replica.status().appliedIndex())
                .isEqualTo(leader.replica.status().lastIndex());
        assertThat(follower.replica.status().term()).isEqualTo(term);
    }

    /** Otherwise the old machines and the new could each elect a leader, with one vote from those that stay. */
    @Test
    void ofTwoNewMachinesNeitherJoinsWhileAnOldOneIsStillHeard() {
        start(5);
        List<ControllerMachine> newcomers = followers.subList(0, 2).stream()
                .map(old -> new ControllerMachine(world, old.id.index()))
                .toList();
        newcomers.forEach(newcomer -> world.controllers.set(newcomer.id.index(), newcomer));
        newcomers.forEach(newcomer -> newcomer.peers.addAll(world.controllers));
        newcomers.forEach(Node::start);
        List<ControllerMachine> staying = List.of(leader, followers.get(2), followers.get(3));

        staying.forEach(each -> each.peers.set(newcomers.get(0).id.index(), newcomers.get(0)));
        world.time.runFor(2 * SECOND);
        assertThat(newcomers).allMatch(newcomer -> newcomer.replica.status().role() == Role.RECOVERING);

        staying.forEach(each -> each.peers.set(newcomers.get(1).id.index(), newcomers.get(1)));
        world.time.runFor(2 * SECOND);
        assertThat(newcomers).allMatch(newcomer -> newcomer.replica.status().role() == Role.FOLLOWER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSecondWipeBeforeTheFirstHasCaughtUpStopsTheClusterInsteadOfLosingEntries(boolean firstRestarts) {
        start(3);
        ControllerMachine first = followers.get(0);
        ControllerMachine behind = followers.get(1);
        behind.kill(true);
        world.jobs.submit();
        world.time.runFor(5 * SECOND);
        wipeAndRejoinWithoutEntries(first, behind);

        leader.disk = new MemoryDisk(world.time);
        leader.start();
        if (firstRestarts) {
            restart(first, first.disk);
        }
        world.time.runFor(5 * SECOND);

        assertThat(leader.replica.status().role()).isEqualTo(Role.RECOVERING);
        assertThat(world.leader()).isEmpty();
    }

    @Test
    void aSecondWipeNeedsNoOperatorIfTheThirdReplicaHasEverything() {
        start(3);
        ControllerMachine whole = followers.get(1);
        whole.kill(true);
        wipeAndRejoinWithoutEntries(followers.get(0), whole);

        leader.disk = new MemoryDisk(world.time);
        leader.start();
        world.time.runFor(5 * SECOND);

        assertThat(leader.replica.status().role()).isEqualTo(Role.FOLLOWER);
        assertThat(world.leader()).contains(whole);
    }

    /** Starts both, and kills the leader once the wiped one has stored its floor and nothing else. */
    private void wipeAndRejoinWithoutEntries(ControllerMachine wiped, ControllerMachine stopped) {
        wiped.kill(true);
        world.time.runFor(2 * SECOND);
        wiped.disk = new MemoryDisk(world.time);
        wiped.start();
        stopped.start();
        while (wiped.disk.recover().ballot().isEmpty()) {
            world.time.runFor(SECOND / 10_000);
        }
        leader.kill(true);
        assertThat(wiped.disk.recover().entries()).isEmpty();
    }

    @Test
    void oneOfThreeReplicasWaitsForADeadPeer() {
        start(3);
        followers.get(0).kill(true);

        assertThat(restart(followers.get(1), followers.get(1).disk)).isEqualTo(Role.RECOVERING);
        assertThat(followers.get(1).replica.status().awaited())
                .containsExactly(followers.get(0).id.index());
        assertThat(world.leader()).isEmpty();
    }

    @Test
    void oneOfFiveReplicasRejoinsWithoutADeadPeerUnlessItsDiskIsEmpty() {
        start(5);
        followers.get(0).kill(true);

        assertThat(restart(followers.get(1), followers.get(1).disk)).isEqualTo(Role.FOLLOWER);
        assertThat(restart(followers.get(2), new MemoryDisk(world.time))).isEqualTo(Role.RECOVERING);
        assertThat(world.leader()).contains(leader);
    }

    @Test
    void aPieceOfASnapshotThatIsOnItsWayIsNotAskedForAgain() {
        start(3);
        IntStream.range(0, 5).forEach(job -> world.jobs.submit());
        world.time.runFor(20 * SECOND);
        ControllerMachine follower = followers.get(0);
        world.weather.impose(
                new Impairment((from, to) -> from == leader && to == follower, 0, 0, 1, SECOND / 10, SECOND / 10 + 1),
                60 * SECOND);
        List<Long> offsets = new ArrayList<>();
        leader.dialler.onSend = (to, message) -> {
            if (message.hasPiece()) {
                offsets.add(message.getPiece().getOffset());
            }
        };

        restart(follower, new MemoryDisk(world.time));
        world.time.demand(
                "it catches up", 20 * SECOND, () -> follower.replica.status().caughtUp());

        assertThat(offsets).isNotEmpty().doesNotHaveDuplicates();
    }

    @Test
    void aLeaderWhoseSnapshotIsDamagedWritesAnotherForAnEmptyFollower() {
        start(3);
        IntStream.range(0, 5).forEach(job -> world.jobs.submit());
        world.time.runFor(20 * SECOND);
        leader.disk.snapshotsDamaged = true;

        ControllerMachine follower = followers.get(0);
        restart(follower, new MemoryDisk(world.time));
        assertThat(follower.replica.status().caughtUp()).isFalse();
        world.time.demand(
                "it catches up", 5 * SECOND, () -> follower.replica.status().caughtUp());
    }
}
