package io.foreflow.protocolsim;

import static io.foreflow.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.consensus.ReplicaStatus.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a restarted replica gets back in, and when it must wait. */
class RejoiningTest {
    private World world;
    private ControllerMachine leader;
    private List<ControllerMachine> followers;

    private void start(int replicas) {
        world = new World(1, replicas, Sabotage.NONE, violation -> {
            throw violation;
        });
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        leader = world.leader().orElseThrow();
        followers = world.controllers.stream().filter(each -> each != leader).toList();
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

    @Test
    void oneOfThreeWaitsForADeadPeer() {
        start(3);
        followers.get(0).kill(true);

        assertThat(restart(followers.get(1), followers.get(1).disk)).isEqualTo(Role.RECOVERING);
        assertThat(followers.get(1).replica.status().awaited())
                .containsExactly(followers.get(0).id.index());
        assertThat(world.leader()).isEmpty();
    }

    @Test
    void oneOfFiveRejoinsWithoutADeadPeerUnlessItsDiskIsEmpty() {
        start(5);
        followers.get(0).kill(true);

        assertThat(restart(followers.get(1), followers.get(1).disk)).isEqualTo(Role.FOLLOWER);
        assertThat(restart(followers.get(2), new MemoryDisk(world.time))).isEqualTo(Role.RECOVERING);
        assertThat(world.leader()).contains(leader);
    }
}
