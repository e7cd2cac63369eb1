package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyFrontTest {
    private static final String FRONT = "127.0.9.9";
    private static final byte[] FETCH = "GET http://h1:1/ HTTP/1.1\r\n\r\n".getBytes(UTF_8);

    @Test
    void asksAgainUntilAReplyBeginsAndNeverAfter() throws IOException {
        ServerSocket first = listen(0);
        int port = first.getLocalPort();
        try (ProxyFront front = start(port, Duration.ofSeconds(20));
                Socket client = new Socket(FRONT, port)) {
            client.getOutputStream().write(FETCH);
            try (first;
                    Socket dying = first.accept()) {
                assertThat(dying.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
            }
            try (ServerSocket second = listen(port)) {
                try (Socket resetting = second.accept()) {
                    resetting.setSoLinger(true, 0);
                }
                try (Socket serving = second.accept()) {
                    assertThat(serving.getInputStream().readNBytes(FETCH.length))
                            .isEqualTo(FETCH);
                    serving.getOutputStream().write(2);
                    assertThat(client.getInputStream().read()).isEqualTo(2);
                    serving.setSoLinger(true, 0);
                }
                assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void asksAgainForALaterRequestOfAKeptConnection() throws IOException {
        byte[] reply = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx".getBytes(UTF_8);
        try (ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofSeconds(20));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(FETCH);
            try (Socket dying = proxy.accept()) {
                assertThat(dying.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
                dying.getOutputStream().write(reply);
                assertThat(client.getInputStream().readNBytes(reply.length)).isEqualTo(reply);
                client.getOutputStream().write(FETCH);
                assertThat(dying.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
            }
            try (Socket next = proxy.accept()) {
                assertThat(next.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
                next.getOutputStream().write(reply);
            }
            assertThat(client.getInputStream().readAllBytes()).isEqualTo(reply);
        }
    }

    /** Made again, it would be the first request of a new connection, which the agent takes to any server. */
    @Test
    void whatIsNoFetchDoesNotReachTheAgentBehindAFetch() throws IOException {
        byte[] reply = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8);
        try (ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofSeconds(20));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(FETCH);
            try (Socket agent = proxy.accept()) {
                assertThat(agent.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
                agent.getOutputStream().write(reply);
                assertThat(client.getInputStream().readNBytes(reply.length)).isEqualTo(reply);
                client.getOutputStream().write("GET http://h1:2/ HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                assertThatThrownBy(() -> agent.getInputStream().read()).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void theTimeThatARequestIsHeldDoesNotUseUpItsPatience() throws IOException, InterruptedException {
        try (ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofMillis(300));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(FETCH);
            for (int heldMillis : new int[] {0, 400, 0}) {
                try (Socket dying = proxy.accept()) {
                    assertThat(dying.getInputStream().readNBytes(FETCH.length)).isEqualTo(FETCH);
                    Thread.sleep(heldMillis);
                }
            }
        }
    }

    @Test
    void showsTheFailureWhenItsPatienceEnds() throws IOException {
        ServerSocket proxy = listen(0);
        try (ProxyFront front = start(proxy.getLocalPort(), Duration.ofMillis(300));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(FETCH);
            proxy.close();
            assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void whatIsNoFetchNeedsNoAgent() throws IOException {
        try (ServerSocket store = listen(0);
                ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofMillis(300));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream()
                    .write("CONNECT localhost:%d HTTP/1.1\r\n\r\nx"
                            .formatted(store.getLocalPort())
                            .getBytes(UTF_8));
            try (Socket served = store.accept()) {
                assertThat(served.getInputStream().read()).isEqualTo('x');
            }
            assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200 ");
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    }

    private static ProxyFront start(int port, Duration patience) {
        GatewayConfig config = SettingsFile.parse(
                "proxy: {listen: %d, ports: [1], agent_port: 1}".formatted(port), GatewayConfig.class);
        return new ProxyFront(config, ListeningSockets.bind(new Address(FRONT, port)), patience);
    }
}
