package io.foreflow.agent.server;

import static io.foreflow.agent.server.AgentProcess.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentCommandIT {
    private AgentProcess agent;
    private HostFiles host;

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        agent = new AgentProcess(directory);
        host = agent.files;
    }

    @AfterEach
    void stop() throws IOException {
        agent.close();
    }

    @Test
    void theStatusAndTheMetricsShowAHookAndWhyItStoodAside() throws Exception {
        agent.start("");
        AgentProcess.FakeHook hook = agent.connectHook("spark");
        assertThat(agent.get("/api/problems")).doesNotContain("hook");
        assertThat(agent.get("/api/disks"))
                .contains(host.directory.resolve("disk").toString());

        assertThat(agent.get("/api/access")).contains("\"" + host.directory.resolve("disk") + "\":\"\"");

        hook.says().stoodAside("spark", true, "an error");
        SOON.until(() -> agent.get("/metrics")
                .contains("foreflow_agent_hook_stood_aside{framework=\"spark\",wholly=\"true\",why=\"an error\"} 1"));
        assertThat(agent.get("/api/problems")).contains("process 77 leaves spark alone: an error");
        assertThat(agent.status().path("hooks").asInt()).isZero();

        hook.pipes().close();
        SOON.until(() -> !agent.get("/metrics").contains("an error"));
    }

    @Test
    void aTrialOutlastsARestartAndEndsWithTheNextOrder() throws Exception {
        Process first = agent.start("mode: observe");
        assertThat(agent.mode("active", "--application", "app-1,app 2&é")).isZero();
        first.destroy();
        first.waitFor();

        agent.start("mode: observe");
        assertThat(agent.modeInForce()).isEqualTo("active");
        assertThat(agent.status().path("trial")).extracting(JsonNode::asText).containsExactly("app-1", "app 2&é");

        assertThat(agent.mode("active", "--application", "")).isNotZero();
        assertThat(agent.status().path("trial")).hasSize(2);

        assertThat(agent.mode("active")).isZero();
        assertThat(agent.status().path("trial")).isEmpty();
        assertThat(host.directory.resolve("state/trial")).doesNotExist();
    }

    @Test
    void anAgentRunsItsRacksRelayForAsLongAsItLives() throws Exception {
        Process process = agent.start(
                "controllers: [%d]\nrelay: {via: [%d], listen: %<d}".formatted(host.server.getLocalPort(), host.port));
        SOON.untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), host.port).close());
        ProcessHandle relay = process.children().findAny().orElseThrow();

        process.destroyForcibly();

        SOON.until(() -> relay.info().command().isEmpty());
    }

    /** Opening a FIFO blocks, as any file does on a hung disk. */
    @Test
    void theSavedModeAppliesOnceItCanBeRead() throws Exception {
        Path mode = host.directory.resolve("state/mode");
        assertThat(AgentProcess.shell("mkdir -p %s && mkfifo %s".formatted(mode.getParent(), mode)))
                .isZero();
        agent.start("");
        assertThat(agent.modeInForce()).isEqualTo("active");
        assertThat(agent.get("/api/problems")).contains("The saved mode is ignored", "in 1 s");

        Files.move(host.write("mode", "observe"), mode, StandardCopyOption.ATOMIC_MOVE);

        SOON.until(() -> agent.modeInForce().equals("observe"));
        SOON.until(() -> agent.get("/api/problems").equals("[]"));
    }

    @Test
    void anAgentStartsWithoutItsOwnFilesOrItsStatusPort() throws Exception {
        host.write("state/mode", "");
        host.write("state/admin.token", "");
        try (ServerSocket squatter = new ServerSocket(host.statusPort, 1, InetAddress.getLoopbackAddress())) {
            agent.start("history: agent.yaml/history");
        }

        SOON.until(() -> Json.MAPPER.readTree(agent.get("/api/problems")).size() == 2);
        assertThat(agent.modeInForce()).isEqualTo("active");
    }

    @Test
    void commandsNeedTheAdminTokenAndWorkOnceItCanBeRead() throws Exception {
        host.write("state/admin.token", "");
        agent.start("");
        assertThat(agent.get("/api/problems")).contains("commands are refused");

        Files.delete(host.directory.resolve("state/admin.token"));
        SOON.until(() -> agent.get("/api/problems").equals("[]"));

        for (Optional<Path> token : List.of(Optional.of(host.write("wrong.token", "guess")), Optional.<Path>empty())) {
            Reply reply = agent.client
                    .post(Address.loopback(host.statusPort), "/api/mode?mode=observe", token)
                    .join();
            assertThat(reply.code()).isEqualTo(403);
        }
        Reply astray = agent.client
                .post(
                        Address.loopback(host.statusPort),
                        "/api/mode?mode=observe&host=1",
                        Optional.of(host.directory.resolve("state/admin.token")))
                .join();
        assertThat(astray.body()).contains("host 0 answers there");
        assertThat(agent.modeInForce()).isEqualTo("active");
        assertThat(agent.mode("observe")).isZero();
    }

    @Test
    void aModeThatHasNowhereToBeSavedAppliesAndIsNotConfirmed() throws Exception {
        Path certificates = host.directory.resolve("certs");
        Authority authority = Authority.in(certificates);
        authority.issue(NodeId.OPERATOR);
        authority.issue(new NodeId(NodeId.Role.AGENT, 0));
        host.state = "null";
        agent.start(HostFiles.TLS);

        try (StatusClient client =
                new StatusClient(Network.asOperator(Optional.of(certificates)), Duration.ofSeconds(20))) {
            Address status = Address.loopback(host.statusPort);
            Reply reply = client.post(status, "/api/mode?mode=observe", Optional.empty())
                    .join();
            assertThat(reply.code()).isNotEqualTo(Reply.OK);
            assertThat(reply.body()).contains("will not outlast a restart");
            assertThat(client.get(status, "/api/status").join().body()).contains("\"observe\"");
        }
    }
}
