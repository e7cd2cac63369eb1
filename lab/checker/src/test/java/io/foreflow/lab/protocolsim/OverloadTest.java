package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader that is behind must not be given more work for it. */
class OverloadTest {
    private static final Weather.Impairment SLOW_ANSWERS =
            new Weather.Impairment((from, to) -> from instanceof AgentMachine, 0, 0, 1, 4 * SECOND, 4 * SECOND + 1);

    private World world;

    @AfterEach
    void end() {
        world.end();
    }

    @Test
    void shardsThatFallSecondsBehindAgainAndAgainCauseNoElection() {
        world = new World(1, 3);
        ControllerMachine leader = world.startFor(5 * SECOND);
        long term = world.promises.latestTerm();
        long sessions = leader.countSessionsBegun();

        for (int round = 0; round < 3; round++) {
            leader.shardThreads.forEach(shard -> shard.spend(2400 * MS));
            world.time.runFor(2700 * MS);
        }

        world.time.demand("placement resumes", SECOND, () -> world.allLeasedAfter(term - 1));
        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(leader.countSessionsBegun()).isEqualTo(sessions);
    }

    @Test
    void agentsStopDiallingAgainWhenEveryAnswerTakesSeconds() {
        requireNoMoreDialling(true);
    }

    @Test
    @ExpectedToFail(
            value = "only a handshake tells a slow controller from a dead connection",
            withExceptions = AssertionError.class)
    void agentsWithNoTlsStopDiallingAgainWhenEveryAnswerTakesSeconds() {
        requireNoMoreDialling(false);
    }

    private void requireNoMoreDialling(boolean shakesHands) {
        world = new World(1, 1);
        world.shakesHands = shakesHands;
        ControllerMachine leader = world.startFor(5 * SECOND);
        List.copyOf(leader.lines).forEach(Line::close);
        world.weather.impose(SLOW_ANSWERS, 60 * SECOND);
        world.time.runFor(30 * SECOND);
        List<Line> lines = List.copyOf(leader.lines);

        world.time.runFor(20 * SECOND);

        assertThat(leader.lines).isNotEmpty().isSubsetOf(lines);
    }

    @Test
    void onceAnswersArePromptAgainADeadConnectionIsReplacedAsSoonAsBefore() {
        world = new World(1, 3);
        world.shakesHands = true;
        world.startFor(5 * SECOND);
        world.controllers.forEach(each -> List.copyOf(each.lines).forEach(Line::close));
        world.weather.impose(SLOW_ANSWERS, 20 * SECOND);
        world.time.runFor(40 * SECOND);
        AgentMachine agent = world.agents.get(0);
        int reconnections = agent.reconnections;

        world.weather.impose(Weather.Impairment.cut((from, to) -> to == agent), 10 * SECOND);
        world.time.runFor(3300 * MS);

        assertThat(agent.reconnections - reconnections).isEqualTo(3);
    }
}
