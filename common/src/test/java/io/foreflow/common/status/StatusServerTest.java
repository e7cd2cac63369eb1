package io.foreflow.common.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusServerTest {

    private final AtomicInteger drains = new AtomicInteger();
    private final StatusServer server = new StatusServer()
            .json("/api/status", Runnable::run, () -> Map.of("leader", 2))
            .action("/api/drain", Runnable::run, query -> Reply.json(drains.incrementAndGet()));

    @TempDir
    Path directory;

    private Address address = Address.loopback(0);

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void servesStateAndMetrics() {
        server.metrics().counter("foreflow.fetches").increment(3);
        listen(Network.PLAIN, Optional.empty());
        AtomicInteger late = server.metrics().gauge("foreflow.late", new AtomicInteger(7));
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            assertThat(client.get(address, "/api/status").join().body()).isEqualTo("{\"leader\":2}");
            assertThat(client.get(address, "/metrics").join().body())
                    .contains("foreflow_late " + late, "foreflow_fetches_total 3");
            assertThat(client.get(address, "/nothing").join().code()).isEqualTo(404);
        }
    }

    /** The pauses stand for what handshakes cost a command on a busy machine. */
    @Test
    void aClientsOwnWorkIsNotHeldAgainstANode() {
        listen(Network.PLAIN, Optional.empty());
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            client.waiting(Duration.ofMinutes(1)).get(address, "/api/status").join();
            Thread test = Thread.currentThread();
            List<CompletableFuture<Void>> answers = Stream.generate(() -> client.get(address, "/api/status")
                            .thenRun(() -> LockSupport.parkNanos(Thread.currentThread() == test ? 0 : 600_000_000)))
                    .limit(40)
                    .toList();
            assertThat(answers).allSatisfy(CompletableFuture::join);
        }
    }

    /** The pause stands for the loading of classes, at the first request on a busy machine. */
    @Test
    void aServersOwnWorkIsNotHeldAgainstItsNode() {
        Iterable<Integer> slowToWrite = () -> {
            CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(2500, TimeUnit.MILLISECONDS))
                    .join();
            return List.of(1).iterator();
        };
        server.json("/api/cold", Runnable::run, () -> slowToWrite);
        listen(Network.PLAIN, Optional.empty());
        try (StatusClient client = new StatusClient(Network.PLAIN, Duration.ofMinutes(1))) {
            assertThat(client.get(address, "/api/cold").join().body()).isEqualTo("[1]");
        }
    }

    @Test
    void anAnswerThatIsNotTlsIsNotDumped() {
        assertThat(StatusClient.describe(
                        new CompletionException(new NotSslRecordException("not an SSL/TLS record: 48545450"))))
                .isEqualTo("what answers there does not use TLS");
    }

    @Test
    void aSilentNodeTimesOut() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                StatusClient client = new StatusClient(Network.PLAIN, Duration.ofMillis(300))) {
            assertThat(client.get(Address.loopback(silent.getLocalPort()), "/health"))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void aHungNodeIsUnhealthy() {
        server.health(neverRuns -> {}, () -> true);
        listen(Network.PLAIN, Optional.empty());
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            assertThat(client.get(address, "/health").join().code()).isEqualTo(503);
        }
    }

    @Test
    void withoutTlsAnActionTakesTheToken() throws IOException {
        Optional<Path> token = Optional.of(directory.resolve("token"));
        Optional<Path> guess = Optional.of(Files.writeString(directory.resolve("guess"), "secret"));
        listen(Network.PLAIN, token);
        try (StatusClient client = new StatusClient(Network.PLAIN)) {
            assertThat(client.get(address, "/api/drain").join().code()).isEqualTo(405);
            assertThat(client.post(address, "/api/drain", Optional.empty())
                            .join()
                            .code())
                    .isEqualTo(403);
            assertThat(client.post(address, "/api/drain", guess).join().code()).isEqualTo(403);
            assertThat(client.post(address, "/api/drain", token).join().code()).isEqualTo(200);
        }
        assertThat(drains).hasValue(1);
    }

    @Test
    void withTlsAnActionTakesAnOperatorOfTheSameAuthority() throws IOException {
        listen(network("ours", "controller0"), Optional.empty());
        assertThat(drain(network("ours", "agent0")).code()).isEqualTo(403);
        assertThatThrownBy(() -> drain(network("theirs", "operator0"))).isInstanceOf(CompletionException.class);
        assertThatThrownBy(() -> drain(Network.PLAIN)).isInstanceOf(CompletionException.class);
        assertThat(drain(network("ours", "operator0")).code()).isEqualTo(200);
        assertThat(drains).hasValue(1);
    }

    @Test
    void anAddressBeyondLoopbackNeedsTls() {
        assertThatThrownBy(() -> Network.PLAIN.requireAllowed(new Address("0.0.0.0", address.port())))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("foreflow certs");
    }

    @Test
    void aPortInUseIsBadInput() {
        listen(Network.PLAIN, Optional.empty());
        try (StatusServer second = new StatusServer()) {
            assertThatThrownBy(() -> second.listen(Optional.of(address), Network.PLAIN, Optional.empty()))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("cannot listen on " + address);
        }
    }

    private void listen(Network network, Optional<Path> tokenFile) {
        Optional<String> token = tokenFile.map(AdminToken::readOrCreate);
        address = Address.loopback(server.listen(address, network, () -> token));
    }

    private Reply drain(Network network) {
        try (StatusClient client = new StatusClient(network)) {
            return client.post(address, "/api/drain", Optional.empty()).join();
        }
    }

    private Network network(String authority, String node) throws IOException {
        return Network.of(Optional.of(Authority.in(directory.resolve(authority))
                .issue(NodeId.parse(node).orElseThrow())));
    }
}
