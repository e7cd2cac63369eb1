package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusClient;
import io.foreflow.controller.server.ControllerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade under load: real Spark with its default retries, and every agent and controller restarted in turn. */
@Tag("long")
class RollingRestartIT {
    private static final int HOSTS = 3;
    private static final int CONTROLLERS = 3;
    private static final String SCENARIO = FrameworkLab.SMALL_CLUSTER + """
            jobs: [{name: sort, count: 6, maps: 12, reducers: 12, shuffle: 8GB}]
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
        await().atMost(Duration.ofMinutes(5)).ignoreExceptions().until(() -> demo.isDone() || servedBytes(0) > 0);
        Set<ProcessHandle> firstControllers = nodes("controller").keySet();
        assertThat(firstControllers).hasSize(CONTROLLERS);

        List<Object> drain = new ArrayList<>(List.of("drain", "--limit", "1s"));
        configs("supervisor").forEach(config -> drain.addAll(List.of("--config", config)));
        FrameworkLab.Ended drained = lab.foreflow(drain.toArray());
        // The limit is short so that fetches are cut, which the command owns up to.
        assertThat(drained.status())
                .as(drained.output())
                .isEqualTo(drained.output().contains("which cut") ? 1 : 0);
        assertThat(drained.output().lines().filter(line -> line.startsWith("host ")))
                .hasSize(HOSTS)
                .allMatch(line -> line.matches(".*: restarted( at the limit, .*\\(s\\))?"));

        await("every controller is new and ready, and every agent is guided")
                .atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> firstControllers.stream().noneMatch(ProcessHandle::isAlive) && isWhole());
        for (int host = 0; host < HOSTS; host++) {
            int agent = host;
            long before = servedBytes(agent);
            await("the load outlasted the restarts").ignoreExceptions().until(() -> servedBytes(agent) > before);
        }

        JsonNode run = demo.get();
        assertThat(run.path("faults").asInt()).isEqualTo(CONTROLLERS);
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("tasks_lost").asInt(-1)).isZero();
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
        assertThat(lab.executorLogs().contains("Retrying fetch"))
                .as("the restarts struck running fetches")
                .isTrue();
    }

    private static boolean isWhole() throws IOException {
        int ready = 0;
        int leased = 0;
        for (Path config : configs("controller")) {
            JsonNode status = status(
                    SettingsFile.read(config, ControllerConfig.class).value().status());
            ready += status.path("ready").asBoolean() ? 1 : 0;
            leased += status.path("agents_leased").asInt();
        }
        return ready == CONTROLLERS && leased == HOSTS;
    }

    private static long servedBytes(int host) throws IOException {
        AgentConfig config = SettingsFile.read(configs("supervisor").get(host), AgentConfig.class)
                .value();
        return status(config.status()).path("served_bytes").asLong();
    }

    private static JsonNode status(Optional<Address> address) throws IOException {
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            return Json.MAPPER.readTree(
                    client.get(address.orElseThrow(), "/api/status").join().body());
        }
    }

    private static List<Path> configs(String command) {
        return nodes(command).values().stream().distinct().sorted().toList();
    }

    /** The processes of this test's demo that run the command, and their settings files. */
    private static Map<ProcessHandle, Path> nodes(String command) {
        Map<ProcessHandle, Path> nodes = new HashMap<>();
        ProcessHandle.current().descendants().forEach(process -> {
            List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
            if (arguments.contains(command)) {
                nodes.put(process, Path.of(arguments.get(arguments.size() - 1)));
            }
        });
        return nodes;
    }
}
