package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.common.status.StatusClient;
import io.foreflow.lab.FileTrees;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.protocol.transfers.BatchWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Three controller processes lose every disk. Where a test needs transfers, the agents' ends of the protocol run in this JVM. */
class GoneBackIT {
    private static final Topology TOPOLOGY =
            Topology.uniform(2, 1, 1, Rate.parse("1Gbit/s"), Rate.parse("1Gbit/s"), 4000);
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int TRANSFERS = 20_000;

    @AutoClose
    private final Sandbox sandbox = Sandbox.open(0);

    @AutoClose
    private final StatusClient client = new StatusClient(Network.PLAIN);

    private final List<Address> listens = threeAddresses();
    private final List<Address> statuses = threeAddresses();
    private final List<Child> controllers = new ArrayList<>();
    private final List<DeafAgent> agents = new ArrayList<>();
    private final CompletableFuture<Void> awake = new CompletableFuture<>();

    @AfterEach
    void stopAgents() {
        awake.complete(null);
        agents.forEach(agent -> Network.stop(agent.loop));
    }

    @Test
    void theLeaderSaysSoAndSoDoesTheNextUntilTheLastAgentHasPutItsTransfersBack() throws IOException {
        startControllers();
        IntStream.range(0, 2).forEach(host -> agents.add(announcingAgent(host)));
        JsonNode before = awaitLeader("complete", status -> holds(status, 2 * TRANSFERS));
        await().atMost(PATIENCE).until(() -> agents.stream()
                .allMatch(agent -> agent.status().transfers().backlog() == 0));
        assertThat(before.path("ledger_went_back").asLong(-1)).isZero();

        long struckSeconds = Instant.now().getEpochSecond();
        agents.get(1).loop.execute(awake::join);
        Child.killAll(controllers);
        for (int id = 0; id < 3; id++) {
            FileTrees.delete(directoryOf(id));
        }
        controllers.forEach(Child::restart);

        JsonNode first = awaitLeader("recovering", status -> holds(status, TRANSFERS) && awaitsOneHost(status));
        int leader = first.path("id").asInt();
        assertThat(first.path("ledger_went_back").asLong()).isGreaterThanOrEqualTo(struckSeconds);
        assertThat(client.get(statuses.get(leader), "/metrics").join().body())
                .contains("foreflow_controller_ledger_recovering 1", "foreflow_controller_ledger_complete 0");
        await().atMost(PATIENCE).until(() -> logOf(first).contains("The ledger has gone back"));

        await().atMost(PATIENCE).ignoreExceptions().until(() -> askAll().allMatch(
                        status -> status.path("ready").asBoolean()));
        controllers.get(leader).kill();
        JsonNode next =
                awaitLeader("recovering", status -> status.path("agents_leased").asInt() == 1 && awaitsOneHost(status));
        await().atMost(PATIENCE).until(() -> logOf(next).contains("The ledger has gone back"));

        awake.complete(null);
        JsonNode after = awaitLeader("complete", status -> true);
        assertThat(after.path("live_transfers").asInt()).isEqualTo(2 * TRANSFERS);
        assertThat(after.path("ledger_went_back").asLong()).isGreaterThanOrEqualTo(struckSeconds);
        assertThat(agents).allMatch(agent -> agent.status().transfers().announcedAgain() == TRANSFERS);
    }

    @Test
    void anAgentThatWasKilledMeanwhileShowsTheLossAndAnOrdinaryRestartShowsNone() throws IOException {
        startControllers();
        Path state = sandbox.directory("state");
        Map<String, Object> settings = Map.of(
                "topology", sandbox.directory("settings").resolve("topology.yaml"),
                "host", 0,
                "controllers", listens,
                "state", state,
                "status", sandbox.address(),
                "hook", sandbox.directory("hook"),
                "framework", Map.of("disks", List.of(sandbox.directory("disk")), "logs", List.of()));
        Child agent = sandbox.start(
                "agent0", Node.Kind.AGENT.jvm(SettingsWriter.write(state.resolve("agent.yaml"), settings)));
        await().atMost(PATIENCE).failFast(() -> !agent.isAlive()).until(() -> Files.exists(state.resolve("bookmark")));

        for (boolean losesDisks : List.of(false, true)) {
            agent.kill();
            Child.killAll(controllers);
            for (int id = 0; id < 3 && losesDisks; id++) {
                FileTrees.delete(directoryOf(id));
            }
            controllers.forEach(Child::restart);
            agent.restart();

            JsonNode leader = await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .until(
                            () -> askAll().filter(status ->
                                            status.path("agents_leased").asInt() == 1)
                                    .findFirst()
                                    .orElseThrow(),
                            any -> true);
            assertThat(leader.path("ledger_went_back").asLong() > 0).isEqualTo(losesDisks);
        }
    }

    private static boolean holds(JsonNode status, int transfers) {
        return status.path("live_transfers").asInt() == transfers;
    }

    private static boolean awaitsOneHost(JsonNode status) {
        return status.path("hosts_awaited").asInt() == 1;
    }

    private String logOf(JsonNode status) {
        return controllers.get(status.path("id").asInt()).readLog();
    }

    private JsonNode awaitLeader(String ledger, Predicate<JsonNode> wanted) {
        return await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(
                        () -> askAll().filter(
                                        status -> status.path("role").asText().equals("leader"))
                                .findFirst()
                                .orElseThrow(),
                        status -> status.path("ledger").asText().equals(ledger) && wanted.test(status));
    }

    private Stream<JsonNode> askAll() throws IOException {
        List<JsonNode> answers = new ArrayList<>();
        for (int id = 0; id < 3; id++) {
            if (controllers.get(id).isAlive()) {
                answers.add(Json.MAPPER.readTree(
                        client.get(statuses.get(id), "/api/status").join().body()));
            }
        }
        return answers.stream();
    }

    private void startControllers() throws IOException {
        Path files = sandbox.directory("settings");
        Path topology = SettingsWriter.write(files.resolve("topology.yaml"), TOPOLOGY);
        List<Address> peers = threeAddresses();
        for (int id = 0; id < 3; id++) {
            Map<String, Object> settings = Map.of(
                    "topology", topology,
                    "listen", listens.get(id),
                    "status", statuses.get(id),
                    "replica", Map.of("id", id, "peers", peers, "directory", directoryOf(id)));
            Path config = SettingsWriter.write(files.resolve(id + ".yaml"), settings);
            controllers.add(sandbox.start("controller" + id, Node.Kind.CONTROLLER.jvm(config)));
        }
    }

    private Path directoryOf(int id) {
        return sandbox.directory("replica" + id);
    }

    private List<Address> threeAddresses() {
        return Stream.generate(sandbox::address).limit(3).toList();
    }

    /** Its transfers never end. */
    private DeafAgent announcingAgent(int host) {
        DeafAgent agent = new DeafAgent(Network.eventLoops("agent", 1).next(), listens, TOPOLOGY, host);
        BatchWriter batches = new BatchWriter();
        IntStream.range(0, TRANSFERS).forEach(row -> batches.add(row, 1, row, 1 - host, 0, 1 << 22));
        agent.say(link -> batches.finish().forEach(link::announce));
        return agent;
    }
}
