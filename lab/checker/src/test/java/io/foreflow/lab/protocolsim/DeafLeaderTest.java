package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.SECOND;

import io.foreflow.lab.protocolsim.Weather.Impairment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeafLeaderTest {
    /** With one host down, as in any large cluster, the next leader also has to wait out a lease. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void placementResumesWithinASecondOfALeaderGoingDeaf(int replicas) {
        for (long seed = 0; seed < 10; seed++) {
            World world = new World(seed, replicas);
            world.nodes().forEach(Node::start);
            world.agents.get(0).kill(true);
            world.time.runFor(2 * SECOND);
            ControllerMachine leader = world.leader().orElseThrow();
            long term = leader.controller.leadership().term();
            AgentMachine agent = world.agents.get(1);

            world.weather.impose(Impairment.cut((from, to) -> to == leader), 5 * SECOND);

            world.time.demand(
                    "placement resumes",
                    SECOND,
                    () -> agent.receiver.isLeased(world.time.now())
                            && agent.receiver.status().term() > term);
            world.end();
        }
    }
}
