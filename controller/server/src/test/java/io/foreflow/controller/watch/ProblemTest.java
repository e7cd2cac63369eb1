package io.foreflow.controller.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.wire.AgentReport;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProblemTest {
    private static final PlanView NO_WORK =
            new PlanView(0, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of());

    @Test
    void agentsOfMixedReleasesAreCountedUntilTheLastIsUpgraded() {
        assertThat(problemsOf(agent(0, "0.3.1"), agent(1, "0.3.0"), agent(2, "0.3.1")))
                .singleElement()
                .satisfies(problem ->
                        assertThat(problem.text()).contains("different versions", "0.3.0 on 1", "0.3.1 on 2"));
        assertThat(problemsOf(agent(0, "0.3.1"), agent(1, "0.3.1"), agent(2, "0.3.1")))
                .isEmpty();
    }

    private static List<Problem> problemsOf(AgentView... agents) {
        return Problem.findAll(List.of(agents), NO_WORK, new LinkFaults(), Instant.EPOCH);
    }

    private static AgentView agent(int number, String version) {
        Topology.Host host = Fixtures.TOPOLOGY.hosts().get(number);
        return AgentView.of(
                number,
                host,
                true,
                AgentReport.newBuilder().setMode("active").setVersion(version).build());
    }
}
