package io.foreflow.controller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.history.History;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.core.RecordedGuidance;
import io.foreflow.controller.warmup.MemoryLog;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An agent looks a controller's name up each time that it dials. {@link RelayTest} shows that a replaced controller makes
 * it dial. Only a JVM of its own can be given other names.
 */
class MovedNameTest {
    @Test
    void anAgentFindsTheMachineThatHasTakenOverAName(@TempDir Path directory) throws Exception {
        Path hosts = directory.resolve("hosts");
        File output = directory.resolve("output").toFile();
        Process agent = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Dsun.net.inetaddr.ttl=0",
                        "-Dsun.net.inetaddr.negative.ttl=0",
                        "--class-path=" + System.getProperty("java.class.path"),
                        MovedNameTest.class.getName(),
                        hosts.toString())
                .redirectErrorStream(true)
                .redirectOutput(output)
                .start();
        try {
            await().atMost(Duration.ofMinutes(4)).until(() -> !agent.isAlive());
            assertThat(agent.exitValue()).as(() -> contentOf(output)).isZero();
        } finally {
            agent.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            System.err.println(failure);
            Runtime.getRuntime().halt(1);
        });
        try (Ports ports = new Ports()) {
            followName(Path.of(arguments[0]), new Address("moving.test", ports.next()));
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
        Runtime.getRuntime().halt(0);
    }

    private static void followName(Path hosts, Address name) throws IOException {
        EventLoop loop = Network.eventLoops("agent", 1).next();
        ControllerServer old = takeOver(hosts, name, 1);
        ControllerAccess access = ControllerAccess.of(Network.PLAIN, List.of(name), Fixtures.TOPOLOGY);
        AgentClient client = new AgentClient(loop, access, 0, History.NONE, new SimpleMeterRegistry());
        client.start(new RecordedGuidance());
        awaitLease(client, loop, 1);

        takeOver(hosts, name, 2);
        old.close();

        awaitLease(client, loop, 2);
    }

    /** Machine N is 127.0.0.N, and leads term N. */
    private static ControllerServer takeOver(Path hosts, Address name, int machine) throws IOException {
        String address = "127.0.0." + machine;
        Files.writeString(hosts, "127.0.0.1 localhost\n" + address + " " + name.host() + "\n");
        ControllerServer server = new ControllerServer(
                Fixtures.TOPOLOGY, Fixtures::planner, 100, History.NONE, new SimpleMeterRegistry());
        server.start(new MemoryLog(server.controller(), Runnable::run), Throwable::printStackTrace);
        server.controller().startLeading(machine);
        server.listen(Network.PLAIN, new Address(address, name.port()));
        return server;
    }

    private static void awaitLease(AgentClient client, EventLoop loop, long term) {
        await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> CompletableFuture.supplyAsync(client::status, loop)
                                .join()
                                .session(),
                        session -> session.leased() && session.term() == term);
    }
}
