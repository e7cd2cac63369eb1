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
    @ExpectedToFail(
            value = "an agent cannot tell a slow controller from a dead connection",
            withExceptions = AssertionError.class)
    void agentsStopDiallingAgainWhenEveryAnswerTakesSeconds() {
        world = new World(1, 1);
        ControllerMachine leader = world.startFor(5 * SECOND);
        List.copyOf(leader.lines).forEach(Line::close);
        world.weather.cast(
                new Weather.Spell((from, to) -> from instanceof AgentMachine, 0, 0, 1, 4 * SECOND, 4 * SECOND + 1),
                60 * SECOND);
        world.time.runFor(30 * SECOND);
        List<Line> lines = List.copyOf(leader.lines);

        world.time.runFor(20 * SECOND);

        assertThat(leader.lines).isNotEmpty().isSubsetOf(lines);
    }
}
