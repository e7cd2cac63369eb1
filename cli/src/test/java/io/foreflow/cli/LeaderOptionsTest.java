package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.type.TypeReference;
import com.sun.net.httpserver.HttpServer;
import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.controller.watch.ShuffleStory;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class LeaderOptionsTest {
    /** The limit is shorter than a wait for the silent replica would be. */
    @Test
    @Timeout(25)
    void waitsForASlowLeaderButNotForASilentFollower() throws Exception {
        InetAddress loopback = InetAddress.getByName("127.0.0.1");
        HttpServer leader = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        leader.setExecutor(CompletableFuture.delayedExecutor(3500, TimeUnit.MILLISECONDS));
        leader.createContext("/api/night", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("\"the report\"".getBytes(UTF_8));
            }
        });
        leader.start();
        try (ServerSocket silent = new ServerSocket(0, 1, loopback)) {
            LeaderOptions options = parse("--controllers=127.0.0.1:%d,127.0.0.1:%d"
                    .formatted(silent.getLocalPort(), leader.getAddress().getPort()));
            assertThat(options.get("/api/night", new TypeReference<String>() {}))
                    .isEqualTo("the report");
        } finally {
            leader.stop(0);
        }
    }

    @Test
    @Timeout(120)
    void saysWhyControllersWithTlsDoNotAnswer(@TempDir Path ours, @TempDir Path others) throws Exception {
        TlsFiles files = Authority.in(ours).issue(new NodeId(NodeId.Role.CONTROLLER, 0));
        Authority.in(others).issue(NodeId.OPERATOR);
        try (Ports ports = new Ports();
                StatusServer controller = new StatusServer()) {
            Address address = new Address("127.0.0.1", ports.next());
            controller.listen(Optional.of(address), Network.of(Optional.of(files)), Optional.empty());

            assertThatThrownBy(() -> parse("--controllers=" + address).post("/", Optional.empty()))
                    .hasMessageContaining("give --certs");
            assertThatThrownBy(() -> parse("--controllers=" + address, "--certs=" + others)
                            .post("/", Optional.empty()))
                    .hasMessageContaining(address + ": ")
                    .hasMessageNotContaining("give --certs");
        }
    }

    @Test
    @Timeout(120)
    void repeatsWhyAReplicaCouldNotAnswer() {
        assertThatThrownBy(() -> askForStories(Reply.text(503, "it lost leadership meanwhile")))
                .hasMessageContaining(": it lost leadership meanwhile");
    }

    @Test
    @Timeout(120)
    void saysThatAnAnswerItCannotReadMayBeOfAnotherRelease() {
        assertThatThrownBy(() -> askForStories(Reply.json(List.of(Map.of("name", "app/0", "holdups", List.of())))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("another release");
    }

    record Tally(String name, int runs) {}

    @Test
    @Timeout(120)
    void takesAnAnswerToWhichANewerLeaderHasAdded() throws Exception {
        try (Ports ports = new Ports();
                StatusServer leader = new StatusServer()) {
            Address address = Address.loopback(ports.next());
            leader.json("/", Runnable::run, () -> List.of(Map.of("name", "etl", "runs", 3, "novelty", List.of(1))))
                    .listen(Optional.of(address), Network.PLAIN, Optional.empty());

            assertThat(parse("--controllers=" + address).get("/", new TypeReference<List<Tally>>() {}))
                    .containsExactly(new Tally("etl", 3));
        }
    }

    /** Without TLS each replica has a token of its own, and the command is given the leader's. */
    @ParameterizedTest
    @ValueSource(ints = {404, 503})
    @Timeout(120)
    void aFollowerThatRefusesTheTokenDoesNotHideTheLeadersAnswer(int code) throws IOException {
        try (Ports ports = new Ports();
                StatusServer leader = new StatusServer();
                StatusServer follower = new StatusServer()) {
            Address first = Address.loopback(ports.next());
            Address second = Address.loopback(ports.next());
            leader.get("/", Runnable::run, query -> Reply.text(code, "the leader's answer"))
                    .listen(Optional.of(first), Network.PLAIN, Optional.empty());
            follower.get(
                            "/",
                            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS),
                            query -> Reply.text(403, "wrong token"))
                    .listen(Optional.of(second), Network.PLAIN, Optional.empty());

            assertThatThrownBy(() ->
                            parse("--controllers=" + first + "," + second).get("/", new TypeReference<String>() {}))
                    .hasMessageContaining("the leader's answer");
        }
    }

    private static void askForStories(Reply reply) throws IOException, InterruptedException {
        try (Ports ports = new Ports();
                StatusServer controller = new StatusServer()) {
            Address address = Address.loopback(ports.next());
            controller
                    .get("/", Runnable::run, query -> reply)
                    .listen(Optional.of(address), Network.PLAIN, Optional.empty());
            parse("--controllers=" + address).get("/", new TypeReference<List<ShuffleStory>>() {});
        }
    }

    private static LeaderOptions parse(String... arguments) {
        LeaderOptions options = new LeaderOptions();
        new CommandLine(options)
                .registerConverter(Address.class, Address::parse)
                .parseArgs(arguments);
        return options;
    }
}
