package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.Completeness;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import io.foreflow.wire.Transfers;
import io.foreflow.wire.replica.Appended;
import io.foreflow.wire.replica.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A follower's machine goes back to a snapshot of its memory and disk, while the other follower is cut off from the
 * leader. The follower is paused and deaf from the snapshot on, and what it would have said since is said in its name.
 */
class RevertedMachineTest {
    private static final long FORGOTTEN_NANOS = 2 * SECOND;

    private final List<Violation> violations = new ArrayList<>();
    private final World world = new World(1, 3, Sabotage.NONE, violations::add);
    private ControllerMachine leader;
    private ControllerMachine reverted;
    private ControllerMachine behind;
    private long acknowledged;

    @BeforeEach
    void begin() {
        world.transfersMax = Long.MAX_VALUE;
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        leader = world.leader().orElseThrow();
        reverted = world.controllers.get((leader.id.index() + 1) % 3);
        behind = world.controllers.get((leader.id.index() + 2) % 3);
    }

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void nothingIsLostIfTheOtherFollowerHasHeardFromTheRevertedOneSinceItsSnapshot(int secondsAlone) {
        forgetWhatItSaysTo(List.of(leader, behind));
        world.weather.impose(Impairment.betweenControllers(List.of(reverted)), secondsAlone * SECOND);
        leader.kill(true);

        bringTheLeaderBackAfter((3 + secondsAlone) * SECOND);

        assertThat(violations).isEmpty();
    }

    @Test
    void aRevertedFollowerCatchesUpUnderTheSameLeader() {
        forgetWhatItSaysTo(List.of(leader));

        world.time.demand(
                "it holds what it had acknowledged",
                5 * SECOND,
                () -> reverted.controller.ledger().size() == acknowledged);

        assertThat(violations).isEmpty();
    }

    @Test
    void nothingIsLostIfARevertedFollowerBootsFromItsDisk() {
        forgetWhatItSaysTo(List.of(leader));
        leader.kill(true);
        reverted.kill(true);
        reverted.start();

        bringTheLeaderBackAfter(3 * SECOND);

        assertThat(violations).isEmpty();
    }

    /** To both survivors it looks like a pause, so they elect a leader without the transfers. Only the agent knows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void ifOnlyTheDeadLeaderHasHeardFromItSinceTheAgentPutsTheTransfersBack(int secondsAway) {
        forgetWhatItSaysTo(List.of(leader));
        Map<String, Object> book = leader.controller.ledger().describe().get(0);
        List<Transfers> blocks = withoutDestinations(leader.controller.ledger());
        long term = leader.controller.leadership().term();
        world.agents.get(0).life.pause(secondsAway * SECOND);
        leader.kill(true);

        world.time.demand(
                "the next leader holds them",
                (2 + secondsAway) * SECOND,
                () -> world.allLeasedAfter(term) && world.leaderSays(Completeness.COMPLETE));

        Ledger ledger = world.leader().orElseThrow().controller.ledger();
        assertThat(ledger.loss().atSeconds()).isPositive();
        assertThat(ledger.describe().get(0)).isEqualTo(book);
        assertThat(withoutDestinations(ledger)).isEqualTo(blocks);
        bringTheLeaderBackAfter(SECOND);
        // Before any agent had spoken, which no design can prevent.
        assertThat(violations.get(0)).hasMessageContaining("lacks the acknowledged");
        assertThat(violations).allMatch(violation -> violation.promise == Violation.Promise.DURABILITY);
    }

    /** An agent states the destinations that it puts back, where reducers had implied them. */
    private static List<Transfers> withoutDestinations(Ledger ledger) {
        return ledger.bookOf(0).transfers().all().stream()
                .map(batch -> batch.toBuilder().clearDestination().build())
                .toList();
    }

    /** Returns at the moment when the machine has gone back. */
    private void forgetWhatItSaysTo(List<ControllerMachine> hearers) {
        reverted.reverted = true;
        reverted.life.pause(FORGOTTEN_NANOS);
        world.weather.impose(Impairment.betweenControllers(List.of(leader)), FORGOTTEN_NANOS);
        world.weather.impose(Impairment.betweenControllers(List.of(reverted)), FORGOTTEN_NANOS);
        for (ControllerMachine hearer : hearers) {
            hearer.dialler.onSend = (to, message) -> {
                if (to == reverted.id.index()) {
                    answerInItsName(hearer, message);
                }
            };
        }
        world.jobs.leaveWaiting(world.agents.get(0));
        world.time.runFor(FORGOTTEN_NANOS - MS);
        hearers.forEach(hearer -> hearer.dialler.onSend = (to, message) -> {});
        acknowledged = leader.controller.ledger().size();
        assertThat(acknowledged).isPositive();
    }

    private void bringTheLeaderBackAfter(long nanos) {
        world.time.runFor(nanos);
        leader.start();
        world.time.demand("placement resumes", 5 * SECOND, () -> world.allLeasedAfter(0));
    }

    private void answerInItsName(ControllerMachine asker, PeerMessage asked) {
        PeerMessage.Builder answer = asked.toBuilder()
                .setIncarnation(reverted.dialler.incarnation)
                .setGeneration(asked.getGenerations(reverted.id.index()))
                .setTally(asked.getHeardTally() + 1)
                .setHeardTally(asked.getTally())
                .setHeardFrom(asked.getIncarnation());
        if (asked.hasPing()) {
            answer.setPong(asked.getPing());
        } else if (asked.hasAppend()) {
            answer.setAppended(Appended.newBuilder()
                    .setFlow(asked.getAppend().getFlow())
                    .setLastIndex(asked.getAppend().getPrevious().getIndex()
                            + asked.getAppend().getEntriesCount()));
        } else if (!asked.hasNote()) {
            return;
        }
        world.time.after(MS, () -> asker.replica.receive(reverted.id.index(), answer.build()));
    }
}
