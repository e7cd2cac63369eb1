package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.admin.DrainCommand;
import io.foreflow.agent.admin.ModeCommand;
import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostClaim;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.common.Json;
import io.foreflow.common.history.History;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Durations;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A supervisor in this process, and real agents under it. */
@Timeout(120)
class SupervisorIT {
    private final BlockingQueue<Long> serving = new LinkedBlockingQueue<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final StatusClient client = new StatusClient(Network.PLAIN);
    private HostFiles host;
    private Path config;

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        host = new HostFiles(directory);
        config = host.agentConfig("");
    }

    @AfterEach
    void stop() throws IOException, InterruptedException {
        thread.shutdownNow();
        assertThat(thread.awaitTermination(30, TimeUnit.SECONDS)).isTrue();
        client.close();
        host.close();
    }

    @Test
    void replacesDeadAndHungAgentsAndThenForwardsPlainly() throws Exception {
        thread.submit(supervisor()::run);
        signal("KILL", nextWorker("active"));
        long hung = nextWorker("active");
        signal("STOP", hung);
        long third = nextWorker("active");
        assertThat(ProcessHandle.of(hung)).isEmpty();
        signal("KILL", third);
        nextWorker("forwarding");
    }

    @Test
    void anOperatorsModeOutlastsDrainsWhichAreNotFailures() throws Exception {
        thread.submit(supervisor()::run);
        nextWorker("active");
        Address status = Address.loopback(host.statusPort);
        Path wrongToken = host.write("wrong.token", "guess");
        assertThat(client.post(status, "/api/mode?mode=observe", Optional.of(wrongToken))
                        .join()
                        .code())
                .isEqualTo(403);
        assertThat(client.post(status, "/api/drain?limit=0s", Optional.empty())
                        .join()
                        .code())
                .isEqualTo(403);

        assertThat(run(new ModeCommand(), "pass-through", "--config", config.toString()))
                .isZero();
        for (int i = 0; i < Failures.TOO_MANY; i++) {
            assertThat(run(new DrainCommand(), "--config", config.toString())).isZero();
            nextWorker("pass-through");
        }
    }

    @Test
    void aClientThatComesBetweenAgentsIsServedWithTheLastSettingsThatWorked() throws Exception {
        Future<Integer> running = thread.submit(supervisor()::run);
        long first = nextWorker("active");
        host.write("topology.yaml", "hosts: [");
        signal("KILL", first);
        await().until(() -> ProcessHandle.of(first).isEmpty());
        expectEcho();
        nextWorker("active");
        assertThat(get("/api/problems").toString()).contains("last settings that worked", "topology.yaml:1");

        await().until(() ->
                !new LastSettings(Optional.of(host.directory)).text().isEmpty());
        running.cancel(true);
        host.write("agent.yaml", "hots: 0");
        thread.submit(supervisor()::run);
        nextWorker("active");
    }

    @Test
    void trafficFlowsWithoutTheAgentsOwnFilesOrItsStatusPort() throws Exception {
        host.write("state/mode", "");
        host.write("state/admin.token", "");
        config = host.agentConfig("history: agent.yaml/history");
        try (ServerSocket squatter = new ServerSocket(host.statusPort, 1, InetAddress.getLoopbackAddress())) {
            thread.submit(supervisor()::run);
            serving.take();
            expectEcho();
        }
        await().ignoreExceptions().until(() -> get("/api/problems").size() == 2);
        assertThat(get("/api/status").path("mode").asText()).isEqualTo("active");
    }

    @Test
    void settingsThatNeverWorkedAreForwardedAroundUntilTheyAreMended() throws Exception {
        String good = Files.readString(host.directory.resolve("conf/spark-env.sh"));
        host.write("conf/spark-env.sh", "");
        thread.submit(supervisor()::run);
        nextWorker("forwarding");
        assertThat(get("/api/problems").toString()).contains("SPARK_LOCAL_DIRS");
        host.write("conf/spark-env.sh", good);
        assertThat(run(new DrainCommand(), "--config", config.toString())).isZero();
        nextWorker("active");
    }

    @Test
    void aDrainGoesPastADeadHostAndStopsAtSettingsThatAreRefused() throws Exception {
        thread.submit(supervisor()::run);
        nextWorker("active");
        try (HostFiles dead = new HostFiles(host.directory.resolve("dead"))) {
            assertThat(run(
                            new DrainCommand(),
                            "--config",
                            dead.agentConfig("").toString(),
                            "--config",
                            config.toString()))
                    .isOne();
        }
        nextWorker("active");

        host.write("conf/spark-env.sh", "");
        assertThat(run(new DrainCommand(), "--config", config.toString())).isOne();
        nextWorker("active");
    }

    @Test
    void aPortThatIsTakenAtTheFirstStartEndsTheSupervisor() throws Exception {
        try (ServerSocket squatter = new ServerSocket(host.port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(supervisor().run()).isEqualTo(Worker.BAD_INPUT);
        }
    }

    @Test
    void aSecondAgentForOneHostIsRefused() throws IOException {
        AgentConfig settings = HostSettings.read(host.agentConfig("controllers: [" + host.port + "]"))
                .agent();
        HostClaim.take(settings);
        assertThatThrownBy(() -> HostClaim.take(settings)).hasMessageContaining("already host 0");
    }

    private Supervisor supervisor() {
        History history = (event, fields) -> {
            if (event.equals("worker_serving")) {
                serving.add((Long) fields[1]);
            }
        };
        return new Supervisor(
                new Supervisor.Options(config, SettingsFile.parse("{}", GatewayConfig.class), false),
                new HeldSockets(false),
                new LastSettings(Optional.of(host.directory)),
                history,
                () -> {});
    }

    /** Waits for a new worker, and checks that it carries bytes which are not Spark's at all. */
    private long nextWorker(String mode) throws IOException, InterruptedException {
        long pid = serving.take();
        assertThat(get("/api/status").path("mode").asText()).isEqualTo(mode);
        expectEcho();
        return pid;
    }

    private void expectEcho() throws IOException {
        byte[] message = "neither a frame nor the start of one".getBytes(StandardCharsets.UTF_8);
        try (Socket reducer = new Socket(InetAddress.getLoopbackAddress(), host.port);
                Socket served = host.pass(reducer, message)) {
            served.getOutputStream().write(message);
            assertThat(reducer.getInputStream().readNBytes(message.length)).isEqualTo(message);
        }
    }

    private JsonNode get(String path) throws IOException {
        return Json.MAPPER.readTree(
                client.get(Address.loopback(host.statusPort), path).join().body());
    }

    private static int run(Object command, String... arguments) {
        return new CommandLine(command)
                .registerConverter(Duration.class, Durations::parse)
                .execute(arguments);
    }

    private static void signal(String name, long pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
