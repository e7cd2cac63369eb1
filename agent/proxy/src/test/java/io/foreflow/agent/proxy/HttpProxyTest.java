package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.agent.tunnel.LeafLink;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.Ports;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Host 0 has the proxy. Host 1 has the server, as shuffle port 1 and as port 2, which the proxy does not list. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpProxyTest {
    private static final Ports PORTS = new Ports();
    private static final Topology TOPOLOGY = Topology.uniform(1, 2, 1, new Rate(1), new Rate(1), 1);
    private static final String REST = "/mapOutput?map=a,b HTTP/1.1\r\nUrlHash:  é=\r\n\r\n";

    private final EventLoop loop = Network.nativeLoop("test");
    private final Hub hub = new Hub(loop);
    private final List<Gateway> gateways = new ArrayList<>();
    private ServerSocket server;

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket(PORTS.next(), 50, InetAddress.getLoopbackAddress());
    }

    @AfterEach
    void stop() throws IOException {
        gateways.forEach(Gateway::close);
        server.close();
        Network.stop(loop);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stripsOnlyTheAuthorityAndKeepsAConnectionToOneServer(boolean throughLeaf) throws IOException {
        start(throughLeaf);
        try (Socket client = ask("GET http://127.0.1.2:1" + REST);
                Socket served = server.accept()) {
            expect(served, "GET " + REST);
            send(served, "first");
            expect(client, "first");
            send(client, "GET http://127.0.1.2:1" + REST);
            expect(served, "GET " + REST);

            send(client, "GET http://h0:1" + REST);
            assertThatThrownBy(() -> served.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET http:///x HTTP/1.1\r\n\r\n",
                "GET http://h1:65536/ HTTP/1.1\r\n\r\n",
                "GET / HTTP/1.1\r\nHost: h1:1\r\n\r\n",
                "CONNECT h1:1@h2 HTTP/1.1\r\n\r\n"
            })
    void refusesWhatNamesNoServer(String request) throws IOException {
        start(true);
        expectRefusal(request);
    }

    /** What stands before the {@code @} is a user and a password, however much it looks like a shuffle server. */
    @Test
    void aUserNameIsNotTakenForTheServer() throws IOException {
        start(true);
        try (ScriptedServer named = new ScriptedServer((head, body, socket) -> {
                    send(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + head);
                    return false;
                });
                Socket client = ask("GET http://h1:1@127.0.0.1:" + named.port() + "/x HTTP/1.1\r\n\r\n")) {
            client.setSoTimeout(10_000);
            assertThat(new String(client.getInputStream().readAllBytes(), ISO_8859_1))
                    .startsWith("HTTP/1.1 200 ")
                    .contains("GET /x HTTP/1.1");
        }
        server.setSoTimeout(200);
        assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }

    /** The addresses are only pretended, so nothing is sent anywhere. */
    @ParameterizedTest
    @CsvSource({
        "192.0.2.1, h1, true",
        "198.51.100.77, h1, false",
        "192.0.2.1, 169.254.0.1, false",
        "192.0.2.1, [fe80::1], false"
    })
    void carriesFetchesOnlyForThisMachineAndToNoLinkLocalAddress(String peer, String host, boolean carried) {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress localAddress0() {
                return new InetSocketAddress("192.0.2.1", 1);
            }

            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(peer, 2);
            }
        };
        Layer client = new Layer() {
            @Override
            public void start(Listener proxy) {
                proxy.received(Unpooled.copiedBuffer("GET http://" + host + ":1" + REST, ISO_8859_1));
            }
        };
        Sockets sockets = new Sockets(SettingsFile.parse("{}", GatewayConfig.class), BytesInTransit.unlimited(), loop);
        List<ProxyRequest> fetches = new ArrayList<>();

        HttpProxy.serve(channel, client, sockets, List.of(1), (from, first) -> fetches.add(first));
        assertThat(fetches).hasSize(carried ? 1 : 0);
    }

    /** An embedded channel has no socket. */
    @ParameterizedTest
    @CsvSource({"169.254.0.1, false", "fe80::1, false", "::ffff:169.254.0.1, false", "192.0.2.1, true"})
    void theGuardKeepsOffWhateverResolvesToALinkLocalAddress(String resolved, boolean connects) {
        EmbeddedChannel channel = new EmbeddedChannel(LinkLocalGuard.INSTANCE);
        assertThat(channel.connect(new InetSocketAddress(resolved, 1)).isSuccess())
                .isEqualTo(connects);
    }

    @Test
    void takesAReducersOtherRequestsStraightToTheirServer() throws IOException {
        start(false);
        String rest = "/fé HTTP/1.1\r\nContent-Length: 4\r\n%s\r\nbody";
        try (Socket client = ask("PUT http://localhost:" + server.getLocalPort()
                        + rest.formatted("Proxy-Connection: keep-alive\r\n"));
                Socket served = server.accept()) {
            expect(served, "PUT " + rest.formatted("Connection: keep-alive\r\n"));
            String reply = "HTTP/1.1 201 Created\r\nContent-Length: 6\r\n\r\nstored";
            send(served, reply);
            expect(client, reply);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"H1", "h1.dc.test", "127.0.1.2"})
    void knowsAHostByItsOtherNames(String name) throws IOException {
        start(true);
        try (Socket client = ask("GET http://" + name + ":1" + REST);
                Socket served = server.accept()) {
            expect(served, "GET " + REST);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void passesAnyBytesToAShufflePortAfterAConnect(boolean throughLeaf) throws IOException {
        start(throughLeaf);
        try (Socket client = ask("CONNECT 127.0.1.2:1 HTTP/1.1\r\nHost: h1:1\r\n\r\nearly");
                Socket served = server.accept()) {
            expect(client, "HTTP/1.1 200 Connection established\r\n\r\n");
            send(client, "GET http://h0:1" + REST);
            expect(served, "earlyGET http://h0:1" + REST);
            send(served, "secret");
            expect(client, "secret");
        }
    }

    @Test
    void refusesNoiseAndEndlessHeads() throws IOException {
        start(true);
        expectRefusal("GET http://h1:1/" + "a".repeat(300_000));
        Random random = new Random(1);
        for (int i = 0; i < 100; i++) {
            byte[] noise = new byte[random.nextInt(50)];
            random.nextBytes(noise);
            expectRefusal("GET http://".substring(0, random.nextInt(12)) + new String(noise, ISO_8859_1) + "\r\n\r\n");
        }
    }

    private void expectRefusal(String request) throws IOException {
        try (Socket client = ask(request)) {
            assertThat(new String(client.getInputStream().readAllBytes(), ISO_8859_1))
                    .startsWith("HTTP/1.1 400 ");
        }
    }

    /** Every listener has a loopback address of its own, at the server's port. */
    private void start(boolean throughLeaf) {
        int port = server.getLocalPort();
        String leaf = throughLeaf ? "leaf: " + hub.port() + ", " : "";
        String agentPort = throughLeaf ? "" : ", agent_port: " + port;
        start(0, leaf + "proxy: {listen: '127.0.1.1:%d', ports: [1]%s}".formatted(port, agentPort));
        start(
                1,
                leaf
                        + "services: [{port: 1, server: %d, listen: '127.0.1.2:%d'}, {port: 2, server: %d}]"
                                .formatted(port, port, port));
    }

    private void start(int host, String keys) {
        GatewayConfig config = SettingsFile.parse("{" + keys + "}", GatewayConfig.class);
        Gateway gateway =
                new Gateway(config, TOPOLOGY, host, LeafLink.over(Network.PLAIN), loop, Gateway.Interceptor.NONE);
        gateways.add(gateway);
        gateway.start();
    }

    private Socket ask(String request) throws IOException {
        Socket client = new Socket("127.0.1.1", server.getLocalPort());
        send(client, request);
        return client;
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static void expect(Socket socket, String text) throws IOException {
        assertThat(new String(socket.getInputStream().readNBytes(text.length()), ISO_8859_1))
                .isEqualTo(text);
    }
}
