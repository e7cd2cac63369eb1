package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.raft.ReplicaStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowFollowerTest {
    private World world;

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anEmptyFollowerCatchesUpThoughSnapshotsAreDueFasterThanItCanFetchOne(long seed) {
        assertThat(entriesBehind(seed, 25)).isLessThan(5);
    }

    @Test
    @ExpectedToFail(value = "it fetches at under half the rate of the log", withExceptions = AssertionError.class)
    void anEmptyFollowerOnADiskFourTimesSlowerCatchesUpToo() {
        assertThat(entriesBehind(1, 100)).isLessThan(5);
    }

    private long entriesBehind(long seed, long syncMillis) {
        world = new World(seed, 3);
        world.transfersMax = Long.MAX_VALUE;
        ControllerMachine leader = world.startFor(5 * SECOND);
        ControllerMachine follower = world.controllers.get((leader.id.index() + 1) % 3);
        for (int transfer = 0; transfer < 400; transfer++) {
            world.jobs.leaveWaiting(world.agents.get(0));
            world.time.runFor(10 * MS);
        }
        follower.kill(true);
        follower.disk = new MemoryDisk(world.time);
        follower.disk.slownessNanos = syncMillis * MS;
        follower.start();
        ReplicaStatus before = leader.replica.status();

        for (int step = 0; step < 60; step++) {
            world.jobs.leaveWaiting(world.agents.get(0));
            world.time.runFor(250 * MS);
        }

        // The leader has neither waited for the follower nor let its log grow for good.
        ReplicaStatus after = leader.replica.status();
        assertThat(after.term()).isEqualTo(before.term());
        assertThat(after.appliedIndex()).isGreaterThanOrEqualTo(before.appliedIndex() + 60);
        assertThat(after.snapshotIndex()).isGreaterThan(before.lastIndex());
        return after.lastIndex() - follower.replica.status().appliedIndex();
    }
}
