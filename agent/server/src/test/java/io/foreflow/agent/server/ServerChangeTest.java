package io.foreflow.agent.server;

import static io.foreflow.agent.server.HostFiles.answering;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerChangeTest {
    @Test
    void theAgentsOwnSocketIsNotTakenForTheOldServer() throws IOException {
        try (ServerSocket held = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
                Socket notUpYet = new Socket()) {
            notUpYet.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            GatewayConfig before = gateway(1, held.getLocalPort());
            assertThatThrownBy(() -> check(before, gateway(1, notUpYet.getLocalPort())))
                    .hasMessageContaining("takes no connections");
            assertThatNoException()
                    .isThrownBy(() -> check(before, gateway(held.getLocalPort(), notUpYet.getLocalPort())));
        }
    }

    @Test
    void theOldAgentIsNotTakenForTheNewServer() throws IOException {
        try (ServerSocket agent = answering("");
                ServerSocket service = answering("")) {
            assertThatThrownBy(() -> check(
                            gateway(agent.getLocalPort(), service.getLocalPort()), gateway(2, agent.getLocalPort())))
                    .hasMessageContaining("takes no connections");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "HTTP/1.1 400 Bad Request"})
    void aShuffleServiceMayReplaceAWebPageButNotTheReverse(String shuffleAnswer) throws IOException {
        try (ServerSocket page = answering("HTTP/1.1 200 OK");
                ServerSocket service = answering(shuffleAnswer)) {
            GatewayConfig wrong = gateway(1, page.getLocalPort());
            GatewayConfig right = gateway(1, service.getLocalPort());
            assertThatNoException().isThrownBy(() -> check(wrong, right));
            assertThatThrownBy(() -> check(right, wrong)).hasMessageContaining("another kind of server");
        }
    }

    @Test
    void aServiceThatRestartsHasNotMovedToAWebPage() throws IOException {
        try (ServerSocket page = answering("HTTP/1.1 200 OK");
                ServerSocket moved = answering("")) {
            ServerChange change;
            try (ServerSocket service = answering("")) {
                change = new ServerChange(gateway(1, service.getLocalPort()));
                assertThat(change.hasMovedTo(gateway(1, moved.getLocalPort()))).isFalse();
            }

            await().until(() -> change.hasMovedTo(gateway(1, moved.getLocalPort())));
            assertThat(change.hasMovedTo(gateway(1, page.getLocalPort()))).isFalse();
        }
    }

    @Test
    void aWebPageIsRefusedThoughTheServiceIsDownOrPaused() throws IOException {
        try (ServerSocket page = answering("HTTP/1.1 200 OK");
                ServerSocket full = answering("HTTP/1.1 429 Too Many Requests");
                ServerSocket paused = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
                Socket down = new Socket()) {
            down.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            for (int old : new int[] {down.getLocalPort(), paused.getLocalPort()}) {
                assertThatThrownBy(() -> check(gateway(1, old), gateway(1, page.getLocalPort())))
                        .hasMessageContaining("another kind of server");
            }
            ServerChange change = new ServerChange(gateway(1, down.getLocalPort()));
            assertThat(change.hasMovedTo(gateway(1, page.getLocalPort()))).isFalse();
            assertThat(change.hasMovedTo(gateway(1, paused.getLocalPort()))).isFalse();
            assertThat(change.hasMovedTo(gateway(1, full.getLocalPort()))).isTrue();
        }
    }

    @Test
    void aServiceThatWasPausedAtTheFirstLookIsAskedAgain() throws IOException {
        try (ServerSocket hadoop = answering("HTTP/1.1 400 Bad Request");
                ServerSocket moved = answering("")) {
            ServerChange change;
            try (ServerSocket spark = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
                change = new ServerChange(gateway(1, spark.getLocalPort()));
                assertThat(change.hasMovedTo(gateway(1, moved.getLocalPort()))).isFalse();
                answering(spark, "");
                assertThat(change.hasMovedTo(gateway(1, moved.getLocalPort()))).isFalse();
            }

            await().until(() -> change.hasMovedTo(gateway(1, moved.getLocalPort())));
            assertThat(change.hasMovedTo(gateway(1, hadoop.getLocalPort()))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"port: 1, listen: 3", "port: 3, listen: '0.0.0.0:1'"})
    void aServiceAddedAboveIsNotTakenForTheReplacement(String changed) throws IOException {
        String services = "services: [{port: 2, server: %d}, {" + changed + ", server: %d}]";
        try (ServerSocket old = answering("");
                ServerSocket alike = answering("");
                ServerSocket page = answering("HTTP/1.1 200 OK")) {
            GatewayConfig before = gateway(1, old.getLocalPort());
            GatewayConfig wrong = SettingsFile.parse(
                    services.formatted(alike.getLocalPort(), page.getLocalPort()), GatewayConfig.class);
            assertThatThrownBy(() -> check(before, wrong))
                    .hasMessageContaining(page.getLocalPort() + " is another kind of server");
        }
    }

    @Test
    void aServiceOnOtherPortsMayBeOfAnotherKind() throws IOException {
        try (ServerSocket hadoop = answering("HTTP/1.1 400 Bad Request");
                ServerSocket spark = answering("")) {
            GatewayConfig before = gateway(1, hadoop.getLocalPort());
            assertThatNoException().isThrownBy(() -> check(before, gateway(2, 2, spark.getLocalPort())));
            for (GatewayConfig sameClients :
                    List.of(gateway(1, 2, spark.getLocalPort()), gateway(2, 1, spark.getLocalPort()))) {
                assertThatThrownBy(() -> check(before, sameClients)).hasMessageContaining("another kind of server");
            }
        }
    }

    @Test
    void aForwardersServerOfTheUsualKindForItsPortIsKept() throws IOException {
        try (ServerSocket hadoop = answering("HTTP/1.1 400 Bad Request");
                ServerSocket spark = answering("")) {
            assertThatThrownBy(() -> ServerChange.check(
                            gateway(7337, 7337, spark.getLocalPort()),
                            gateway(7337, 7337, hadoop.getLocalPort()),
                            true))
                    .hasMessageContaining("another kind of server");
        }
    }

    private static void check(GatewayConfig before, GatewayConfig after) {
        ServerChange.check(before, after, false);
    }

    private static GatewayConfig gateway(int listen, int server) {
        return gateway(1, listen, server);
    }

    private static GatewayConfig gateway(int port, int listen, int server) {
        return SettingsFile.parse(
                "services: [{port: %d, listen: '0.0.0.0:%d', server: %d}]".formatted(port, listen, server),
                GatewayConfig.class);
    }
}
