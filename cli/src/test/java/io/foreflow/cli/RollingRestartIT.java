package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.AgentConfig;
import io.foreflow.core.Json;
import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import io.foreflow.core.settings.SettingsFile;
import io.foreflow.core.status.StatusClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade under load: real Spark with its default retries, and every agent and controller restarted in turn. */
@Tag("long")
class RollingRestartIT {
    private static final int HOSTS = 3;
    private static final String SCENARIO = FrameworkLab.SMALL_CLUSTER + """
            jobs: [{name: sort, count: 4, maps: 12, reducers: 12, shuffle: 8GB}]
            events:
              - {at: 15s, for: 1s, kill: controller0}
              - {at: 25s, for: 1s, kill: controller1}
              - {at: 35s, for: 1s, kill: controller2}
            """;

    @Test
    void failsNoFetchForGoodAndRerunsNoMap(@TempDir Path directory) throws Exception {
        FrameworkLab lab = new FrameworkLab(directory, "spark");
        FutureTask<JsonNode> demo = new FutureTask<>(() -> lab.demo(lab.scenario(SCENARIO), "foreflow"));
        new Thread(demo).start();
        await().atMost(Duration.ofMinutes(5)).ignoreExceptions().until(() -> demo.isDone() || isShuffling());

        List<Object> drain = new ArrayList<>(List.of("drain", "--limit", "1s"));
        agentConfigs().forEach(config -> drain.addAll(List.of("--config", config)));
        FrameworkLab.Ended drained = lab.foreflow(drain.toArray());
        JsonNode run = demo.get();

        assertThat(drained.output().lines()).hasSize(HOSTS).allMatch(line -> line.endsWith("restarted"));
        assertThat(run.path("faults").asInt()).isEqualTo(3);
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
        assertThat(lab.executorLogs().contains("Retrying fetch"))
                .as("the restarts struck running fetches")
                .isTrue();
    }

    private static boolean isShuffling() throws IOException {
        Address status = SettingsFile.read(agentConfigs().get(0), AgentConfig.class)
                .value()
                .status()
                .orElseThrow();
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            return Json.MAPPER
                            .readTree(client.get(status, "/api/status").join().body())
                            .path("served_bytes")
                            .asLong()
                    > 0;
        }
    }

    /** Of the supervisors that this test's demo has started. */
    private static List<Path> agentConfigs() {
        return ProcessHandle.current()
                .descendants()
                .map(process -> List.of(process.info().arguments().orElse(new String[0])))
                .filter(arguments -> arguments.contains("supervisor"))
                .map(arguments -> Path.of(arguments.get(arguments.size() - 1)))
                .distinct()
                .toList();
    }
}
