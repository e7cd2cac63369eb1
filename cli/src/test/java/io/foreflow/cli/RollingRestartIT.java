package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade under load: real Spark with its default retries, and every agent and controller restarted in turn. */
@Tag("long")
@Tag("timed")
class RollingRestartIT {
    private static final int HOSTS = 3;
    private static final int CONTROLLERS = 3;
    private static final String SCENARIO = FrameworkLab.SMALL_CLUSTER + """
            jobs: [{name: sort, count: 6, maps: 12, reducers: 12, shuffle: 8GB}]
            events:
              - {at: 9s, for: 1s, kill: rack0/host0/agent}
              - {at: 12s, for: 1s, kill: rack1/host0/agent}
              - {at: 15s, for: 1s, kill: rack2/host0/agent}
              - {at: 15s, for: 1s, kill: controller0}
              - {at: 25s, for: 1s, kill: controller1}
              - {at: 35s, for: 1s, kill: controller2}
            """;

    @Test
    void failsNoFetchAndRerunsNoMap(@TempDir Path directory) throws IOException {
        FrameworkLab lab = new FrameworkLab(directory, "spark");
        JsonNode run = lab.demo(lab.scenario(SCENARIO), "foreflow");

        assertThat(run.path("faults").asInt()).isEqualTo(HOSTS + CONTROLLERS);
        assertThat(lab.faultsStruckAmidFetches()).isTrue();
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("tasks_lost").asInt(-1)).isZero();
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
        assertThat(lab.executorLogs().contains("Retrying fetch"))
                .as("a fetch was cut")
                .isFalse();
        List<JsonNode> controllers = lastStatuses(lab, "controller", CONTROLLERS);
        assertThat(controllers)
                .allMatch(status -> status.path("ready").asBoolean())
                .anyMatch(status -> status.path("agents_leased").asInt() == HOSTS);
        assertThat(lastStatuses(lab, "agent", HOSTS))
                .as("the load outlasted the restarts")
                .allMatch(status -> status.path("served_bytes").asLong() > 0);
    }

    private static List<JsonNode> lastStatuses(FrameworkLab lab, String kind, int count) throws IOException {
        List<JsonNode> statuses = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            statuses.add(Json.MAPPER.readTree(lab.logs(kind + index + ".status.json")));
        }
        return statuses;
    }
}
