package io.foreflow.controller.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class DriverPodsTest {
    private volatile String pod = "first";

    @Test
    void aWatchThatFailsIsToldOfAndCostsNoListing() throws IOException {
        HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        api.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(exchange.getRequestURI().getQuery().contains("watch") ? 410 : 200, 0);
                exchange.getResponseBody().write("""
                        {"items": [{"metadata": {"name": "%s", "creationTimestamp": "2027-01-05T22:00:00Z"}}]}""".formatted(pod).getBytes(UTF_8));
            }
        });
        api.start();
        try {
            JobSource source = Sources.at("http://localhost:" + api.getAddress().getPort() + "/pods?labelSelector=x");
            assertThat(source.list(0, soFar -> {})).hasSize(1);

            pod = "second";
            assertThat(source.list(0, soFar -> {}).get(0).getName()).isEqualTo("second");
            assertThat(source.missingEnds().orElseThrow()).hasMessageContaining("410");

            assertThat(source.list(0, soFar -> {})).hasSize(1);
            assertThat(source.missingEnds()).isEmpty();
        } finally {
            api.stop(0);
        }
    }
}
