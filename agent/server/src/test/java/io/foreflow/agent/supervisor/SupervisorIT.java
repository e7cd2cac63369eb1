package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.admin.DrainCommand;
import io.foreflow.agent.admin.ModeCommand;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.Json;
import io.foreflow.common.history.History;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Durations;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    void settingsThatTheAgentRefusesEndTheSupervisor() throws Exception {
        host.write("conf/spark-env.sh", "");
        assertThat(supervisor().run()).isEqualTo(Worker.BAD_INPUT);
    }

    private Supervisor supervisor() {
        History history = (event, fields) -> {
            if (event.equals("worker_serving")) {
                serving.add((Long) fields[1]);
            }
        };
        return new Supervisor(config, history);
    }

    /** Waits for a new worker, and checks that it carries bytes which are not Spark's at all. */
    private long nextWorker(String mode) throws IOException, InterruptedException {
        long pid = serving.take();
        JsonNode status = Json.MAPPER.readTree(client.get(Address.loopback(host.statusPort), "/api/status")
                .join()
                .body());
        assertThat(status.path("mode").asText()).isEqualTo(mode);
        byte[] message = "neither a frame nor the start of one".getBytes(StandardCharsets.UTF_8);
        try (Socket reducer = new Socket(InetAddress.getLoopbackAddress(), host.port);
                Socket served = host.server.accept()) {
            reducer.getOutputStream().write(message);
            served.getOutputStream().write(served.getInputStream().readNBytes(message.length));
            assertThat(reducer.getInputStream().readNBytes(message.length)).isEqualTo(message);
        }
        return pid;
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
