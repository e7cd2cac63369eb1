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

    @Test
    void asksAgainUntilAReplyBeginsAndNeverAfter() throws IOException {
        ServerSocket first = listen(0);
        int port = first.getLocalPort();
        try (ProxyFront front = start(port, Duration.ofSeconds(20));
                Socket client = new Socket(FRONT, port)) {
            client.getOutputStream().write(1);
            try (first;
                    Socket dying = first.accept()) {
                assertThat(dying.getInputStream().read()).isEqualTo(1);
            }
            try (ServerSocket second = listen(port)) {
                try (Socket resetting = second.accept()) {
                    resetting.setSoLinger(true, 0);
                }
                try (Socket serving = second.accept()) {
                    assertThat(serving.getInputStream().read()).isEqualTo(1);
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
        byte[] request = "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8);
        byte[] reply = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx".getBytes(UTF_8);
        try (ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofSeconds(20));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(request);
            try (Socket dying = proxy.accept()) {
                assertThat(dying.getInputStream().readNBytes(request.length)).isEqualTo(request);
                dying.getOutputStream().write(reply);
                assertThat(client.getInputStream().readNBytes(reply.length)).isEqualTo(reply);
                client.getOutputStream().write(request);
                assertThat(dying.getInputStream().readNBytes(request.length)).isEqualTo(request);
            }
            try (Socket next = proxy.accept()) {
                assertThat(next.getInputStream().readNBytes(request.length)).isEqualTo(request);
                next.getOutputStream().write(reply);
            }
            assertThat(client.getInputStream().readAllBytes()).isEqualTo(reply);
        }
    }

    @Test
    void theTimeThatARequestIsHeldDoesNotUseUpItsPatience() throws IOException, InterruptedException {
        try (ServerSocket proxy = listen(0);
                ProxyFront front = start(proxy.getLocalPort(), Duration.ofMillis(300));
                Socket client = new Socket(FRONT, proxy.getLocalPort())) {
            client.getOutputStream().write(1);
            for (int heldMillis : new int[] {0, 400, 0}) {
                try (Socket dying = proxy.accept()) {
                    assertThat(dying.getInputStream().read()).isEqualTo(1);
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
            client.getOutputStream().write(1);
            proxy.close();
            assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    }

    private static ProxyFront start(int port, Duration patience) {
        GatewayConfig config = SettingsFile.parse("{}", GatewayConfig.class);
        return new ProxyFront(config, new Address(FRONT, port), Address.loopback(port), patience);
    }
}
