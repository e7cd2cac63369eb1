package io.foreflow.agent.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.common.net.Ports;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.netty.channel.unix.FileDescriptor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrontKeeperTest {
    private static final Ports PORTS = new Ports();
    private static final byte[] FETCH = "GET http://h1:1/ HTTP/1.1\r\n\r\n".getBytes(UTF_8);

    @Test
    void leavesTheClientsOfARemovedFrontToAnAgentThatListensThereAndTakesThemBack() throws IOException {
        HeldSockets sockets = new HeldSockets(false);
        try (ServerSocket agent = new ServerSocket(PORTS.next(), 50, InetAddress.getLoopbackAddress());
                FrontKeeper keeper = new FrontKeeper(sockets)) {
            int port = PORTS.next();
            String proxy = "proxy: {%s, ports: [1], agent_port: 2}";
            GatewayConfig fronted = SettingsFile.parse(
                    proxy.formatted("front: %d, listen: %d".formatted(port, agent.getLocalPort())),
                    GatewayConfig.class);
            keeper.follow(fronted);
            assertThat(sockets.isOwn(Address.loopback(port))).isTrue();
            keeper.follow(SettingsFile.parse(proxy.formatted("listen: " + port), GatewayConfig.class));

            try (Socket reducer = new Socket(InetAddress.getLoopbackAddress(), port)) {
                // A front would refuse this at once.
                reducer.getOutputStream().write("no request\r\n\r\n".getBytes(UTF_8));
                reducer.setSoTimeout(1000);
                assertThatThrownBy(() -> reducer.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

                keeper.follow(fronted);
                reducer.setSoTimeout(30_000);
                assertThat(reducer.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 400");
            }
        }
    }

    @Test
    void servesAFrontWhoseSocketIsInheritedAfterItCouldNotBeBound() throws IOException {
        HeldSockets sockets = new HeldSockets(false);
        try (FrontKeeper keeper = new FrontKeeper(sockets)) {
            Address front = Address.loopback(PORTS.next());
            GatewayConfig config = SettingsFile.parse(
                    "proxy: {front: %d, listen: %d, ports: [1], agent_port: 2}".formatted(front.port(), PORTS.next()),
                    GatewayConfig.class);
            FileDescriptor predecessors = ListeningSockets.bind(front);
            keeper.follow(config);
            assertThat(sockets.isOwn(front)).isFalse();

            sockets.inherit(predecessors);
            keeper.follow(config);
            sockets.workerServes();

            try (Socket reducer = new Socket(InetAddress.getLoopbackAddress(), front.port())) {
                reducer.getOutputStream().write("no request\r\n\r\n".getBytes(UTF_8));
                reducer.setSoTimeout(30_000);
                assertThat(reducer.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 400");
            }
        }
    }

    @Test
    void servesAFrontThatIsAddedOrMovedAndTheOneThatRunningJobsStillName() throws IOException {
        try (ServerSocket agent = new ServerSocket(PORTS.next(), 50, InetAddress.getLoopbackAddress());
                FrontKeeper keeper = new FrontKeeper(new HeldSockets(false))) {
            int port = agent.getLocalPort();
            List<String> hosts = List.of("127.0.9.11", "127.0.9.12");
            keeper.follow(SettingsFile.parse("{}", GatewayConfig.class));
            for (String host : hosts) {
                keeper.follow(SettingsFile.parse(
                        "proxy: {front: '%s:%d', listen: %2$d, ports: [1], agent_port: 2}".formatted(host, port),
                        GatewayConfig.class));
            }
            for (String host : hosts) {
                try (Socket reducer = new Socket(host, port)) {
                    reducer.getOutputStream().write(FETCH);
                    try (Socket passed = agent.accept()) {
                        passed.setSoTimeout(30_000);
                        assertThat(new BufferedReader(new InputStreamReader(passed.getInputStream(), UTF_8))
                                        .lines()
                                        .takeWhile(line -> !line.isEmpty())
                                        .toList())
                                .containsExactly(
                                        "GET http://h1:1/ HTTP/1.1",
                                        "Foreflow-Client: %s:%d %s:%d"
                                                .formatted(
                                                        reducer.getLocalAddress()
                                                                .getHostAddress(),
                                                        reducer.getLocalPort(),
                                                        host,
                                                        port));
                        passed.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
                    }
                    assertThat(reducer.getInputStream().readAllBytes()).isNotEmpty();
                }
            }
        }
    }
}
