package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.sun.net.httpserver.HttpServer;
import io.foreflow.common.settings.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
            LeaderOptions options = new LeaderOptions();
            new CommandLine(options)
                    .registerConverter(Address.class, Address::parse)
                    .parseArgs("--controllers=127.0.0.1:%d,127.0.0.1:%d"
                            .formatted(
                                    silent.getLocalPort(), leader.getAddress().getPort()));
            assertThat(options.get("/api/night", new TypeReference<String>() {}))
                    .isEqualTo("the report");
        } finally {
            leader.stop(0);
        }
    }
}
