package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a lapse or a change costs beyond the lease itself. Agents go through relays. */
class LapseTest {
    private final World world = new World(1, 3);
    private ControllerMachine leader;
    private long sessions;

    @BeforeEach
    void begin() {
        world.addRelays();
        world.transfersMax = Long.MAX_VALUE;
        leader = world.startFor(3 * SECOND);
        world.agents.forEach(world.jobs::leaveWaiting);
        world.time.runFor(SECOND);
        sessions = world.tally.sessions;
    }

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @EnumSource(names = {"LEADER_LOOP", "PLANNING"})
    void leasesComeBackAtOnceAfterAStallAndNobodyJoinsAgain(ControllerMachine.Part part) {
        leader.threadOf(part).spend(250 * MS);
        world.time.runFor(200 * MS);
        assertThat(world.receivers()).noneMatch(node -> node.receiver.isLeased(world.time.now()));

        world.time.demand("leases are back", 100 * MS, () -> world.allLeasedAfter(0));

        assertThat(world.tally.sessions).isEqualTo(sessions);
    }

    @Test
    void aPlannerThatPausesForMostOfALeaseCostsNone() {
        long leases = world.tally.leases;
        for (int pause = 0; pause < 20; pause++) {
            leader.threadOf(ControllerMachine.Part.PLANNING).spend(150 * MS);
            world.time.runFor(407 * MS);
        }

        assertThat(world.allLeasedAfter(0)).isTrue();
        assertThat(world.tally.leases).isEqualTo(leases);
    }

    @Test
    void aSessionThatBeginsUnderALatePlannerGetsNoWholeLease() {
        for (int millis = 0; millis < 150; millis += 10) {
            world.agents.forEach(agent -> agent.kill(false));
            world.agents.forEach(Node::start);
            world.time.runFor(millis * MS);
            leader.planSlowly(400 * MS);
            world.time.runFor(200 * MS);
            assertThat(world.receivers()).noneMatch(node -> node.receiver.isLeased(world.time.now()));
            world.time.runFor(SECOND);
        }
    }

    @Test
    void aLatePlannerIsLeftAsSoonInALargeCluster() {
        IntStream.range(0, 200).forEach(rack -> leader.addRack());
        world.time.runFor(SECOND);
        assertThat(world.allLeasedAfter(0)).isTrue();

        leader.planSlowly(SECOND);
        world.time.runFor(200 * MS);

        assertThat(world.receivers()).noneMatch(node -> node.receiver.isLeased(world.time.now()));
    }

    @Test
    void aNewRackCostsNoLeaseAndNoSession() {
        long leases = world.tally.leases;

        world.controllers.forEach(ControllerMachine::addRack);
        world.time.runFor(10 * SECOND);

        assertThat(world.allLeasedAfter(0)).isTrue();
        assertThat(world.tally.leases).isEqualTo(leases);
    }

    @Test
    void agentsThatHaveMissedFramesCatchUpByASnapshot() {
        world.relays.forEach(relay -> relay.play(RelayMachine.Trick.DROPS_FRAMES_WITH_ITEMS, SECOND));
        world.agents.forEach(world.jobs::leaveWaiting);
        world.time.runFor(SECOND);
        assertThat(world.tally.bindings).isEqualTo(world.agents.size());

        world.time.runFor(200 * MS);

        assertThat(world.allLeasedAfter(0)).isTrue();
        assertThat(world.tally.bindings).isEqualTo(2L * world.agents.size());
        assertThat(world.tally.sessions).isEqualTo(sessions);
    }

    @Test
    void agentsLeaveARelayThatPassesOnOneFrameAgainAndAgain() {
        world.relays.get(0).repeatsAFrame = true;

        requireLeasesBackForGood();
    }

    @Test
    void agentsLeaveARelayThatPassesOnEverythingButSealedNonces() {
        world.relays.get(0).dropsSealedNonces = true;

        requireLeasesBackForGood();
    }

    @Test
    void agentsLeaveARelayThatPassesOnEverythingButFrames() {
        world.relays.get(0).play(RelayMachine.Trick.DROPS_FRAMES, 60 * SECOND);

        requireLeasesBackForGood();
    }

    private void requireLeasesBackForGood() {
        world.time.runFor(200 * MS);
        assertThat(world.allLeasedAfter(0)).isFalse();

        world.time.runFor(6 * SECOND);
        for (int look = 0; look < 30; look++) {
            assertThat(world.allLeasedAfter(0)).isTrue();
            world.time.runFor(100 * MS);
        }
    }
}
