package io.foreflow.controller.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.DiskReport;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProblemTest {
    private static final PlanView NO_WORK =
            new PlanView(0, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of());

    private final WeakDisks disks = new WeakDisks();

    @Test
    void agentsOfMixedReleasesAreCountedUntilTheLastIsUpgraded() {
        assertThat(problemsOf(agent(0, "0.3.1"), agent(1, "0.3.0"), agent(2, "0.3.1")))
                .singleElement()
                .satisfies(problem ->
                        assertThat(problem.text()).contains("different versions", "0.3.0 on 1", "0.3.1 on 2"));
        assertThat(problemsOf(agent(0, "0.3.1"), agent(1, "0.3.1"), agent(2, "0.3.1")))
                .isEmpty();
    }

    @Test
    void aDiskWhoseFigureDipsForSecondsIsNotNamed() {
        for (int stall = 0; stall < 3; stall++) {
            assertThat(problemsFor(10, disk(30, 1), disk(100, 1))).isEmpty();
            assertThat(problemsFor(60, disk(30, 0), disk(100, 1))).isEmpty();
            assertThat(problemsFor(1, disk(30, 1), disk(100, 1))).isEmpty();
            assertThat(problemsFor(1, disk(90, 1), disk(100, 1))).isEmpty();
        }
    }

    @Test
    void aDiskThatStaysSlowIsBlamedOutrightOnlyIfItsHostReadsAnotherFaster() {
        assertThat(problemsFor(15, disk(30, 1), disk(100, 1)))
                .singleElement()
                .asString()
                .endsWith("h0/disk0 at 30%");
        assertThat(problemsFor(1, disk(30, 1), disk(55, 1), disk(100, 0)))
                .singleElement()
                .asString()
                .endsWith("h0/disk0 at 30% (unless its host is short of cores)");
    }

    /** All that the page says in so many seconds, while another host has five disks at 100. */
    private List<String> problemsFor(int seconds, DiskReport... ofFirstHost) {
        AgentView first = agent(0, "1", ofFirstHost);
        AgentView other =
                agent(1, "1", Stream.generate(() -> disk(100, 1)).limit(5).toArray(DiskReport[]::new));
        return Stream.generate(() -> problemsOf(first, other))
                .limit(seconds)
                .flatMap(List::stream)
                .map(Problem::text)
                .toList();
    }

    private List<Problem> problemsOf(AgentView... agents) {
        disks.look(List.of(agents));
        return Problem.findAll(List.of(agents), NO_WORK, new LinkFaults(), disks, Instant.EPOCH);
    }

    private static DiskReport disk(int bytesPerSecond, int streams) {
        return DiskReport.newBuilder()
                .setBytesPerSecond(bytesPerSecond)
                .setStreams(streams)
                .build();
    }

    private static AgentView agent(int number, String version, DiskReport... itsDisks) {
        Topology.Host host = Fixtures.TOPOLOGY.hosts().get(number);
        return AgentView.of(
                number,
                host,
                true,
                AgentReport.newBuilder()
                        .setMode("active")
                        .setVersion(version)
                        .addAllDisks(List.of(itsDisks))
                        .build());
    }
}
