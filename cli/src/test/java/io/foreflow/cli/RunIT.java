package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.cli.FrameworkLab.Ended;
import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays on real processes. The checker holds them to the promised 200 ms. */
@Tag("timed")
class RunIT {
    private static final String TWO_HOSTS = """
            scale: 256
            cluster: {racks: 2, hosts_per_rack: 1, spines: 2, disks_per_host: 2}
            """;

    private FrameworkLab lab;

    @BeforeEach
    void setUp(@TempDir Path directory) {
        lab = new FrameworkLab(directory, "spark");
    }

    @Test
    void everyPolicyDeliversEveryByte() throws IOException {
        Path scenario = lab.scenario(TWO_HOSTS + """
                framework: {slowstart: 0.5}
                jobs:
                  - {name: a, maps: 8, reducers: 4, shuffle: 400MB, map_time: 500ms, reduce_time: 0s, partition_skew: 1}
                  - {name: b, maps: 3, reducers: 2, shuffle: 700B, map_time: 0s, reduce_time: 0s, after: [a]}
                events:
                  - {at: 0s, for: 2s, link: rack0/spine1, capacity: 0%}
                """);
        JsonNode runs = run(scenario, "stock,foreflow");
        assertThat(runs).hasSize(2).allSatisfy(run -> {
            assertThat(run.path("bytes_verified").asLong()).isEqualTo(400_000_700);
            assertThat(run.path("makespan_s").asDouble())
                    .isGreaterThan(run.path("bound_s").asDouble());
            assertThat(run.path("fallback_max_ms").isNull()).isTrue();
        });
        assertThat(runs.get(0).path("predicted_share").asDouble()).isZero();
        assertThat(runs.get(1).path("predicted_share").asDouble()).isPositive();
    }

    /** Needs nft, tc and the right to make user namespaces. */
    @Test
    @Tag("long")
    void marksSteerTcpOverKernelRoutersThroughADeadLinkAndALostLeader() throws IOException {
        Path scenario = lab.scenario(TWO_HOSTS + """
                jobs:
                  - {name: a, maps: 8, reducers: 8, shuffle: 6GB, map_time: 200ms, reduce_time: 0s}
                events:
                  - {at: 2s, for: 2s, link: rack0/spine1, capacity: 0%}
                  - {at: 6s, for: 1s, kill: leader}
                  - {at: 8s, for: 500ms, kill: spine0}
                """);
        JsonNode runs = run(scenario, "local,foreflow", "--fabric", "kernel");

        assertThat(runs.findValuesAsText("bytes_verified")).containsExactly("6000000000", "6000000000");
        assertThat(runs.get(0).path("placed_share").asDouble()).isZero();
        assertThat(runs.get(1).path("placed_share").asDouble()).isPositive();
        assertThat(runs.get(1).path("chunks_steered").asLong()).isPositive();
    }

    @Test
    void thePromisesHoldThroughTheLossOfALeaderASpineAndAMachine() throws IOException {
        Path scenario = lab.scenario(TWO_HOSTS + """
                jobs:
                  - {name: a, maps: 8, reducers: 8, shuffle: 3GB, map_time: 200ms, reduce_time: 0s}
                events:
                  - {at: 1.5s, for: 1s, kill: leader}
                  - {at: 2s, for: 1s, kill: spine0}
                  - {at: 3s, for: 500ms, isolate: leaf1}
                  - {at: 4s, for: 500ms, kill: rack1/host0}
                """);
        JsonNode run = run(scenario, "foreflow").get(0);
        assertThat(run.path("faults").asInt()).isEqualTo(4);
        assertThat(run.path("tasks_restarted").asInt()).isPositive();
        Ended check = lab.foreflow("check", lab.directory());
        assertThat(check.status()).as(check.output()).isZero();
    }

    /** A leader's successor can become active within the 200 ms, so its loss does not show that marks come off. */
    @Test
    void marksComeOffWhileNoControllerAnswers() throws IOException {
        Path scenario = lab.scenario(TWO_HOSTS + """
                jobs:
                  - {name: a, maps: 8, reducers: 8, shuffle: 3GB, map_time: 200ms, reduce_time: 0s}
                events:
                  - {at: 3s, for: 2s, pause: controllers}
                """);

        run(scenario, "foreflow");

        assertThat(lab.history("foreflow", "sent_marked"))
                .as("packets for the checker to judge")
                .isNotEmpty();
    }

    @Test
    void aScenarioTooLargeIsRefused() throws IOException {
        Ended run = lab.foreflow("run", lab.scenario("jobs: [{name: a, maps: 9, reducers: 9, shuffle: 1PB}]"));
        assertThat(run.status()).isEqualTo(2);
        assertThat(run.output()).contains("scenario.yaml", "too large for this machine");
    }

    @Test
    @Tag("long")
    void thePromisesHoldThroughEveryKindOfFault() throws IOException {
        JsonNode run = run(FrameworkLab.shipped("faults.yaml"), "foreflow").get(0);
        assertThat(run.path("faults").asInt()).isEqualTo(18);
        assertThat(run.path("transfers_across_failovers").asInt()).isPositive();
    }

    @Test
    @Tag("long")
    void thePromisesHoldThroughASoak() throws IOException {
        JsonNode run = run(FrameworkLab.shipped("soak.yaml"), "foreflow", "--faults", "220")
                .get(0);
        assertThat(run.path("faults").asInt()).isEqualTo(220);
    }

    /** Status 0 means that no job failed, every byte was verified and the checker found nothing. */
    private JsonNode run(Path scenario, String policies, String... more) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("run", scenario, "--policy", policies));
        arguments.addAll(List.of("--out", lab.directory()));
        arguments.addAll(List.of(more));
        Ended run = lab.foreflow(arguments.toArray());
        assertThat(run.status()).as(run.output()).isZero();
        return Json.MAPPER
                .readTree(lab.directory().resolve("report.json").toFile())
                .path("runs");
    }
}
