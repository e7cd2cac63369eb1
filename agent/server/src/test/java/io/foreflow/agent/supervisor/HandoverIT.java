package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Supervisors in processes of their own, which come and go while clients do. */
@Timeout(120)
class HandoverIT {
    private static final byte[] MESSAGE = "neither a frame nor the start of one".getBytes(StandardCharsets.UTF_8);
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final StatusClient client = new StatusClient(Network.PLAIN);
    private final List<ProcessHandle> started = new ArrayList<>();
    private HostFiles host;
    private Path config;

    public static void main(String[] args) {
        System.exit(new CommandLine(new SupervisorCommand()).execute(args));
    }

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        host = new HostFiles(directory);
        config = host.agentConfig("");
    }

    @AfterEach
    void stop() throws IOException {
        List<ProcessHandle> children =
                started.stream().flatMap(ProcessHandle::descendants).toList();
        started.forEach(ProcessHandle::destroyForcibly);
        children.forEach(ProcessHandle::destroyForcibly);
        client.close();
        host.close();
    }

    @Test
    void noClientIsRefusedWhileSupervisorsAreKilledAndRestarted() throws Exception {
        Process first = supervise(config);
        long incarnation = awaitAgentOtherThan(0);
        try (Socket reducer = connect();
                Socket served = host.pass(reducer, MESSAGE)) {
            first.destroyForcibly().waitFor();
            await().atMost(PATIENCE).until(() -> get("/api/problems").contains("its supervisor has gone"));
            served.getOutputStream().write(MESSAGE);
            assertThat(reducer.getInputStream().readNBytes(MESSAGE.length)).isEqualTo(MESSAGE);
        }

        Process second = supervise(config);
        incarnation = awaitAgentOtherThan(incarnation, this::pass);
        assertThat(get("/api/problems")).isEqualTo("[]");

        second.destroy();
        second.waitFor();
        supervise(Files.copy(config, host.directory.resolve("renamed.yaml")));
        awaitAgentOtherThan(incarnation, this::pass);
    }

    @Test
    @Tag("long")
    void anAgentEndsSoonAfterItsSupervisorIsStoppedForGood() throws Exception {
        Process supervisor = supervise(config);
        awaitAgentOtherThan(0);
        supervisor.destroy();
        supervisor.waitFor();
        pass();
        await().atMost(PATIENCE).until(() -> get("/api/status").isEmpty());
        await().untilAsserted(() -> assertThatThrownBy(() -> connect().close()).isInstanceOf(ConnectException.class));
    }

    @Test
    @Tag("long")
    void aSecondSupervisorTakesNothingFromOneThatLives() throws Exception {
        supervise(config);
        long incarnation = awaitAgentOtherThan(0);
        assertThat(supervise(config).waitFor()).isEqualTo(Worker.BAD_INPUT);
        assertThat(awaitAgentOtherThan(0)).isEqualTo(incarnation);
    }

    private interface Step {
        void run() throws IOException;
    }

    private Process supervise(Path settings) throws IOException {
        Process supervisor = ChildJvm.running(
                        HandoverIT.class, List.of("-XX:TieredStopAtLevel=1"), "--config", settings.toString())
                .start();
        started.add(supervisor.toHandle());
        return supervisor;
    }

    private long awaitAgentOtherThan(long before, Step... meanwhile) throws IOException, InterruptedException {
        while (true) {
            for (Step step : meanwhile) {
                step.run();
            }
            long now =
                    Json.MAPPER.readTree(get("/api/status")).path("incarnation").asLong(before);
            if (now != before) {
                started.addAll(started.stream().flatMap(ProcessHandle::children).toList());
                return now;
            }
            Thread.sleep(20);
        }
    }

    /** A whole exchange, so that the agent is never left with a question that it must wait for. */
    private void pass() throws IOException {
        try (Socket reducer = connect();
                Socket served = host.pass(reducer, MESSAGE)) {
            served.getOutputStream().write(MESSAGE);
            assertThat(reducer.getInputStream().readNBytes(MESSAGE.length)).isEqualTo(MESSAGE);
        }
    }

    private Socket connect() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), host.port);
    }

    /** Empty if nobody answers. */
    private String get(String path) {
        return client.get(Address.loopback(host.statusPort), path)
                .handle((reply, failure) -> failure == null ? reply.body() : "")
                .join();
    }
}
