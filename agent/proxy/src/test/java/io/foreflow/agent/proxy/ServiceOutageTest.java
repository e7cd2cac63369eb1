package io.foreflow.agent.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.tunnel.LeafLink;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.Ports;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An executor on the host of a shuffle service that stays down. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServiceOutageTest implements ListeningSockets {
    private static final byte[] TLS = {0x16};
    private static final int PATIENCE_MILLIS = 60_000;

    private final Ports ports = new Ports();
    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", ports.next());
    private final int serverPort = ports.next();
    private final EventLoop loop = Network.nativeLoop("test");
    private final List<Socket> clients = new ArrayList<>();
    private Vault vault;
    /** Holds the listening socket, as a supervisor does. */
    private Vault held;

    private Gateway gateway;

    @BeforeEach
    void start() throws IOException {
        vault = Vault.create();
        held = Vault.create();
        startGateway();
    }

    private void startGateway() {
        GatewayConfig config = SettingsFile.parse(
                "{services: [{port: 1, server: %d, listen: %d}]}".formatted(serverPort, address.getPort()),
                GatewayConfig.class);
        Topology topology = Topology.uniform(1, 2, 1, new Rate(1), new Rate(1), 1);
        gateway = new Gateway(config, topology, 0, LeafLink.over(Network.PLAIN), loop, Gateway.Interceptor.NONE);
        gateway.start(this);
    }

    @AfterEach
    void stop() throws IOException {
        gateway.close();
        for (Socket client : clients) {
            client.close();
        }
        vault.descriptor().close();
        held.descriptor().close();
        Network.stop(loop);
        ports.close();
    }

    /** Spark counts any later failure against the task, and the fourth aborts the job. */
    @ParameterizedTest
    @ValueSource(ints = {0x16, 0xEA, 0xFB})
    void theTasksNextAttemptCannotConnectUntilTheServiceIsBack(int kind) throws IOException {
        byte[] login = kind == TLS[0] ? TLS : call(kind);
        send("127.0.0.1", login);
        awaitBarrier();

        try (ServerSocket server = new ServerSocket(serverPort, 50, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(PATIENCE_MILLIS);
            send("127.0.0.1", new byte[] {'G'});
            for (int first = 0; first != 'G'; ) {
                try (Socket served = server.accept()) {
                    served.setSoTimeout(PATIENCE_MILLIS);
                    first = served.getInputStream().read();
                }
            }
        }
    }

    /** The gateway gives up on a login after 20 s. If the task's next attempt can connect, it fails too. */
    @Test
    void theBarrierOutlastsTheLoginThatRaisedItAndComesBackWithEachAgent() throws IOException {
        Socket login = send("127.0.0.1", TLS);
        assertThatThrownBy(login.getInputStream()::read).isInstanceOf(SocketException.class);

        assertThat(DeafSocketTest.timesOut("127.0.0.1", address)).isTrue();

        for (int restarts = 0; restarts < 3; restarts++) {
            gateway.close();
            awaitNoBarrier();
            startGateway();

            awaitBarrier();
            assertThat(DeafSocketTest.timesOut("127.0.9.1", address)).isFalse();
        }
    }

    /** Nothing may stay in the vault, or an agent that starts in a later outage would raise it with no login. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBarrierIsForgottenOnceTheServiceIsBack(boolean betweenAgents) throws IOException {
        Socket login = send("127.0.0.1", TLS);
        awaitBarrier();
        login.close();
        if (betweenAgents) {
            gateway.close();
        }
        try (ServerSocket server = new ServerSocket(serverPort, 50, InetAddress.getLoopbackAddress())) {
            if (betweenAgents) {
                startGateway();
            }
            server.setSoTimeout(PATIENCE_MILLIS);
            server.accept().close();
            await().atMost(Duration.ofSeconds(15))
                    .until(() -> loop.submit(this::vaultHasOnlyEmptyBoxes).get());
        }
        awaitNoBarrier();
    }

    @Test
    void otherHostsAreStillRefused() throws IOException {
        send("127.0.0.1", TLS);
        awaitBarrier();

        for (int i = 0; i < 20; i++) {
            // The reset can meet the write, or the read.
            assertThatThrownBy(() ->
                            send("127.0.9.1", new byte[] {'G'}).getInputStream().read())
                    .isInstanceOf(SocketException.class)
                    .isNotInstanceOf(ConnectException.class);
        }
    }

    @Test
    void aGatewayThatLeavesTakesTheBarrierWithIt() throws IOException {
        send("127.0.0.1", TLS);
        awaitBarrier();

        gateway.close();

        assertThat(send("127.0.0.1", TLS).isConnected()).isTrue();
    }

    /** An attempt that connects between two agents fails in its login, and counts against its task. */
    @Test
    @ExpectedToFail(value = "The barrier is down while no agent runs", withExceptions = AssertionError.class)
    void theTasksNextAttemptCannotConnectBetweenTwoAgents() throws IOException {
        send("127.0.0.1", TLS);
        awaitBarrier();

        gateway.close();

        for (int tries = 0; tries < 3; tries++) {
            assertThat(DeafSocketTest.timesOut("127.0.0.1", address)).isTrue();
        }
        startGateway();
        assertThat(DeafSocketTest.timesOut("127.0.0.1", address)).isTrue();
    }

    /** Spark takes any failure of such a call for a failed fetch, so nothing would be gained for the wait. */
    @Test
    void aCallWithoutAuthenticationIsNoLogin() {
        assertThat(FirstByte.beginsLogin(ByteBuffer.wrap(call(10)), 22)).isFalse();
        assertThat(FirstByte.beginsLogin(ByteBuffer.wrap(call(0xEA)), 21)).isFalse();
    }

    private void awaitBarrier() {
        await().atMost(Duration.ofSeconds(15)).until(() -> DeafSocketTest.timesOut("127.0.0.1", address));
    }

    private void awaitNoBarrier() {
        await().atMost(Duration.ofSeconds(15)).until(() -> !DeafSocketTest.timesOut("127.0.0.1", address));
    }

    private boolean vaultHasOnlyEmptyBoxes() throws IOException {
        List<FileDescriptor> boxes = copiesIn(vault);
        List<FileDescriptor> contents = new ArrayList<>();
        for (FileDescriptor box : boxes) {
            contents.addAll(copiesIn(new Vault(box)));
        }
        boxes.forEach(ListeningSockets::close);
        contents.forEach(ListeningSockets::close);
        return contents.isEmpty();
    }

    private static List<FileDescriptor> copiesIn(Vault vault) throws IOException {
        return vault.copies().stream()
                .flatMap(deposit -> deposit.descriptors().stream())
                .toList();
    }

    private static byte[] call(int kind) {
        return ByteBuffer.allocate(22)
                .putLong(22)
                .put((byte) 3)
                .putLong(1)
                .putInt(1)
                .put((byte) kind)
                .array();
    }

    private Socket send(String from, byte[] bytes) throws IOException {
        Socket client = new Socket();
        clients.add(client);
        client.bind(new InetSocketAddress(from, 0));
        client.connect(address, PATIENCE_MILLIS);
        client.setSoTimeout(PATIENCE_MILLIS);
        client.getOutputStream().write(bytes);
        return client;
    }

    @Override
    public FileDescriptor open(Address listen) {
        try {
            List<Vault.Deposit> earlier = held.copies();
            if (!earlier.isEmpty()) {
                return earlier.get(0).descriptors().get(0);
            }
            FileDescriptor listener = ListeningSockets.bind(listen);
            held.put(0, List.of(listener));
            return listener;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<Vault> vault() {
        return Optional.of(vault);
    }
}
