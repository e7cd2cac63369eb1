package io.foreflow.lab.protocolsim;

import static io.foreflow.controller.ledger.Completeness.COMPLETE;
import static io.foreflow.controller.ledger.Completeness.RECOVERING;
import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.Completeness;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.lab.protocolsim.Violation.Promise;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each of the first two hosts has a live transfer that the controllers' backups lack. What do leaders say of their ledger? */
class RollCallTest {
    private final List<Violation> violations = new ArrayList<>();
    private World world;
    private List<MemoryDisk> backups;
    private AgentMachine second;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 24));
    }

    private void start(long seed, Sabotage sabotage) {
        world = new World(seed, seed % 2 == 0 ? 3 : 5, sabotage, violations::add);
        if (seed % 4 >= 2) {
            world.addRelays();
        }
        world.transfersMax = Long.MAX_VALUE;
        world.startFor(2 * SECOND);
        backups = world.controllers.stream().map(each -> each.disk.copy()).toList();
        second = world.agents.get(1);
        world.jobs.leaveWaiting(world.agents.get(0));
        world.jobs.leaveWaiting(second);
        world.time.demand("both are acknowledged", SECOND, () -> ledger().size() == 2);
        world.time.runFor(100 * MS);
    }

    @AfterEach
    void end() {
        world.end();
    }

    @Test
    void anOrdinaryFailoverIsConfirmedWithinARenewalOfTheLastLeaseAndRaisesNoAlarm() {
        start(0, Sabotage.NONE);
        long term = world.leader().orElseThrow().controller.leadership().term();
        world.leader().orElseThrow().kill(true);
        world.time.demand("placement resumes", SECOND, () -> world.allLeasedAfter(term));

        world.time.demand("the ledger is confirmed", 100 * MS, () -> world.leaderSays(COMPLETE));
        world.controllers.forEach(ControllerMachine::requireNoFalseAlarm);
    }

    @ParameterizedTest
    @EnumSource
    void aLossIsRememberedThroughFailoversUntilTheLastAgentHasAnsweredAndTheOthersAreGuidedMeanwhile(Loss loss) {
        start(0, Sabotage.NONE);
        cutOff(second, 30 * SECOND);
        loss.strike(world, backups, Instant.EPOCH);
        world.time.demand("the first agent shows the loss", 5 * SECOND, () -> world.leaderSays(RECOVERING));

        for (int failover = 0; failover < 3; failover++) {
            world.time.runFor(SECOND);
            assertThat(world.agents).allMatch(agent -> agent == second || agent.receiver.isLeased(world.time.now()));
            assertThat(world.controllers).allMatch(each -> each.controller.completeness() == RECOVERING);
            assertThat(world.leader().orElseThrow().controller.leadership().hostsAwaited())
                    .isOne();
            assertThat(ledger().size()).isOne();
            restartTheLeader(SECOND);
            world.time.runFor(3 * SECOND);
        }

        awaitWholeLedger(20 * SECOND);
        assertThat(world.controllers).noneMatch(each -> each.controller.completeness() == RECOVERING);
    }

    /** The first two agents hold the transfers, and all four have heard how far the log had got. */
    @ParameterizedTest
    @CsvSource({"4, UNCONFIRMED", "2, RECOVERING"})
    void anyAgentCanShowALossAndTheLedgerIsUnconfirmedWhileNoneDoes(int absent, Completeness said) {
        start(0, Sabotage.NONE);
        world.agents.subList(0, absent).forEach(agent -> cutOff(agent, 10 * SECOND));
        Loss.MOST_RESTORED.strike(world, backups, Instant.EPOCH);

        world.time.runFor(9 * SECOND);
        assertThat(world.leaderSays(said)).isTrue();

        awaitWholeLedger(5 * SECOND);
    }

    @Test
    void anAgentIsGivenUpAfterTwoMinutesAndItsReturnOpensTheRollCallAgain() {
        start(0, Sabotage.NONE);
        second.life.pause(130 * SECOND);
        Loss.ALL_EMPTIED.strike(world, backups, Instant.EPOCH);
        world.time.runFor(120 * SECOND);
        assertThat(world.leaderSays(RECOVERING)).isTrue();

        world.time.demand("it is given up", 9 * SECOND, () -> world.leaderSays(COMPLETE));
        long firstAlarm = ledger().loss().atSeconds();

        world.time.demand(
                "it shows the loss anew", 15 * SECOND, () -> ledger().loss().atSeconds() > firstAlarm);
        world.time.demand("it has answered", SECOND, () -> world.leaderSays(COMPLETE));
        assertThat(violations).noneMatch(violation -> violation.promise == Promise.COMPLETENESS);
    }

    /** The controllers come back with room for one transfer, so the other is refused for as long as it lives. */
    @ParameterizedTest
    @EnumSource(names = {"NONE", "NO_ROLL_CALL"})
    void anAgentConfirmsOnlyWhatIsBackInTheLedger(Sabotage sabotage) {
        start(0, sabotage);
        world.transfersMax = 1;
        Loss.MOST_RESTORED.strike(world, backups, Instant.EPOCH);
        world.time.runFor(10 * SECOND);

        assertThat(world.leaderSays(RECOVERING)).isEqualTo(sabotage == Sabotage.NONE);
        assertThat(violations.stream().anyMatch(violation -> violation.promise == Promise.COMPLETENESS))
                .isEqualTo(sabotage != Sabotage.NONE);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whateverStrikesMeanwhileTheLossIsReportedAndMadeGood(long seed) {
        start(seed, Sabotage.NONE);
        for (int round = 0; round < 3; round++) {
            world.jobs.submit();
            world.time.runFor(world.time.between(10 * MS, 500 * MS));
            world.agents.stream()
                    .filter(agent -> world.time.chance(0.4))
                    .forEach(agent -> cutOff(agent, world.time.between(10 * MS, 5 * SECOND)));
            world.weather.impose(new Impairment((from, to) -> true, 0.02, 0.02, 0.02, 50 * MS), 2 * SECOND);
            Loss loss = Loss.values()[world.time.random.nextInt(Loss.values().length)];
            loss.strike(world, backups, Instant.parse("2027-01-01T00:00:00Z").plusSeconds(10_000L * round));
            world.time.demand(
                    "some agent shows the loss",
                    20 * SECOND,
                    () -> world.leader().isPresent() && ledger().loss().atSeconds() > 0);
            world.time.runFor(world.time.between(MS, SECOND));
            restartTheLeader(world.time.between(10 * MS, SECOND));
            world.time.runFor(world.time.between(SECOND, 4 * SECOND));
        }

        world.time.demand("jobs end", 90 * SECOND, world.jobs::areDone);
        awaitWholeLedger(40 * SECOND);
    }

    private void awaitWholeLedger(long limitNanos) {
        world.time.demand(
                "the ledger is complete", limitNanos, () -> world.leaderSays(COMPLETE) && ledger().size() == 2);
        world.time.runFor(SECOND);
        assertThat(ledger().loss().atSeconds()).isPositive();
        assertThat(violations).noneMatch(violation -> violation.promise == Promise.COMPLETENESS);
    }

    private void restartTheLeader(long afterNanos) {
        world.leader().ifPresent(leader -> {
            leader.kill(true);
            world.startAfter(leader, afterNanos);
        });
    }

    private void cutOff(AgentMachine agent, long spanNanos) {
        world.weather.impose(Impairment.cut((from, to) -> from == agent || to == agent), spanNanos);
    }

    private Ledger ledger() {
        return world.leader().orElseThrow().controller.ledger();
    }
}
