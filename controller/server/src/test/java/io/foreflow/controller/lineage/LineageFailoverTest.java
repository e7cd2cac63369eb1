package io.foreflow.controller.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.Json;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.node.ControllerConfig;
import io.foreflow.controller.node.ControllerNode;
import io.foreflow.controller.planner.jobs.ScheduledTask;
import io.foreflow.controller.raft.Replica;
import io.foreflow.lab.fixtures.Ports;
import io.openlineage.client.Clients;
import io.openlineage.client.OpenLineage.RunEvent;
import io.openlineage.client.OpenLineageClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OpenLineage's own client sends to three whole controllers, with the transport that the manual gives. */
class LineageFailoverTest {
    private static final Ports PORTS = new Ports();
    private static final int REPLICAS = 3;

    @TempDir
    Path directory;

    private final List<Integer> ports =
            Stream.generate(PORTS::next).limit(2 * REPLICAS).toList();
    private final Map<Integer, ControllerNode> nodes = new HashMap<>();

    @AfterEach
    void stop() {
        nodes.values().forEach(ControllerNode::close);
        nodes.clear();
    }

    @Test
    void repeatedAndShuffledEventsGiveTheChainAcrossAFailoverAndARestartOfAll() throws Exception {
        startAll();
        List<RunEvent> events =
                new ArrayList<>(new Events(ZonedDateTime.now(ZoneOffset.UTC).minusMinutes(20)).twoNights());
        Collections.shuffle(events, new Random(1));
        try (OpenLineageClient client = client()) {
            int deposed = leader();
            events.subList(0, 6).forEach(client::emit);
            Objects.requireNonNull(nodes.remove(deposed)).close();
            events.subList(3, events.size()).forEach(client::emit);
        }

        // Tasks that have no length yet count as the mean of the others, which is 20 minutes.
        List<String> chain = List.of(
                "sales.ingest done 90 []",
                "sales.gate silent 90 [sales.ingest]",
                "sales.join running 70 [sales.gate]",
                "sales.report waiting 50 [sales.join]",
                "marts running 20 [sales.report]",
                "marts.build done 20 []",
                "mail.wait failed 0 [marts]",
                "sales running 0 []");
        patiently().untilAsserted(() -> assertThat(dag()).containsExactlyInAnyOrderElementsOf(chain));
        stop();
        startAll();
        patiently().untilAsserted(() -> assertThat(dag()).containsExactlyInAnyOrderElementsOf(chain));
    }

    private OpenLineageClient client() throws IOException {
        String transports = ports.stream()
                .skip(REPLICAS)
                .map(port ->
                        "c%d: {type: http, url: 'http://127.0.0.1:%1$d', compression: gzip, auth: {type: api_key, apiKey: secret}}"
                                .formatted(port))
                .collect(Collectors.joining(", "));
        Path file = Files.writeString(
                directory.resolve("openlineage.yml"), "transport: {type: composite, transports: {" + transports + "}}");
        return Clients.newClient(() -> List.of(file));
    }

    private List<String> dag() throws IOException {
        URI page = URI.create("http://127.0.0.1:" + ports.get(REPLICAS + leader()) + "/api/dag");
        return Json.MAPPER.readValue(page.toURL(), new TypeReference<List<ScheduledTask>>() {}).stream()
                .map(task -> task.name() + " " + task.state() + " " + Math.round(task.secondsAfter() / 60) + " "
                        + task.after())
                .toList();
    }

    private void startAll() throws IOException, InterruptedException {
        Files.writeString(directory.resolve("token"), "secret");
        Files.writeString(
                directory.resolve("topology.yaml"),
                "{spines: 1, nic: 1Gbit/s, uplink: 1Gbit/s, hosts: [{name: a, address: 127.0.0.1, rack: 0}]}");
        for (int id = 0; id < REPLICAS; id++) {
            Path file = Files.writeString(directory.resolve("controller.yaml"), """
                    listen: 127.0.0.1:0
                    status: 127.0.0.1:%d
                    replica: {id: %d, peers: %s, directory: replica%2$d}
                    topology: topology.yaml
                    admin_token: token
                    """.formatted(
                            ports.get(REPLICAS + id),
                            id,
                            ports.stream()
                                    .limit(REPLICAS)
                                    .map(port -> "'127.0.0.1:" + port + "'")
                                    .toList()));
            nodes.put(
                    id,
                    new ControllerNode(
                            SettingsFile.read(file, ControllerConfig.class).value(), Replica::start));
        }
    }

    private int leader() {
        return patiently()
                .until(
                        () -> nodes.entrySet().stream()
                                .filter(node -> node.getValue().status().leads())
                                .map(Map.Entry::getKey)
                                .toList(),
                        leaders -> leaders.size() == 1)
                .get(0);
    }

    private static ConditionFactory patiently() {
        return await().atMost(Duration.ofMinutes(1)).pollDelay(Duration.ZERO).ignoreExceptions();
    }
}
