package io.foreflow.controller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.core.RecordedGuidance;
import io.foreflow.controller.warmup.MemoryLog;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Greeting;
import io.foreflow.protocol.client.AgentClient;
import io.foreflow.wire.Hello;
import io.foreflow.wire.ToController;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real sockets and mutual TLS, on loopback. */
class RolesTest {
    @TempDir
    Path certificates;

    private final EventLoopGroup loops = Network.eventLoops("test", 1);
    private final RecordedGuidance guidance = new RecordedGuidance();
    private final ControllerServer server =
            new ControllerServer(Fixtures.TOPOLOGY, Fixtures::planner, 100, History.NONE, new SimpleMeterRegistry());

    @BeforeEach
    void lead() {
        server.start(new MemoryLog(server.controller(), Runnable::run), Throwable::printStackTrace);
        server.controller().startLeading(1);
    }

    @AfterEach
    void stop() {
        Network.stop(loops);
        server.close();
    }

    @Test
    void anAgentWithItsOwnCertificateIsServed() throws IOException {
        try (AgentClient client = agent0(listenAs("controller0"))) {
            loops.execute(() -> client.announce(Fixtures.batch(0, 2)));

            await().until(() ->
                    guidance.isPlacing() && server.controller().ledger().size() == 2);
        }
    }

    @Test
    void anAgentThatStallsAsItAnnouncesGivesARefusingLeaderNoMoreTime() {
        Address leader = Address.loopback(((InetSocketAddress)
                        server.listen(Network.PLAIN, Address.loopback(0)).localAddress())
                .getPort());
        AtomicBoolean announced = new AtomicBoolean();
        AtomicBoolean leasedSince = new AtomicBoolean();
        History stalling = (event, fields) -> {
            if (event.equals("announced")) {
                await().pollDelay(Duration.ofMillis(200)).until(() -> !announced.getAndSet(true));
            } else if (event.equals("session_began")) {
                announced.set(false);
            } else if (event.equals("lease_began") && announced.get()) {
                leasedSince.set(true);
            }
        };
        EventLoop loop = loops.next();
        try (AgentClient client = new AgentClient(
                loop,
                ControllerAccess.of(Network.PLAIN, List.of(leader), Fixtures.TOPOLOGY),
                0,
                stalling,
                new SimpleMeterRegistry())) {
            client.start(guidance);
            await().until(guidance::isPlacing);
            loop.execute(() -> client.announce(Fixtures.batch(0, 101)));
            await().until(() ->
                    loop.submit(() -> client.status().transfers().refusals()).get() >= 3);

            assertThat(leasedSince).isFalse();
        }
    }

    @Test
    void aGreetingTellsAHostThatItWouldBeRefused() {
        Channel listener = server.listen(Network.PLAIN, Address.loopback(0));
        Topology topology = Fixtures.TOPOLOGY;
        ControllerAccess access = ControllerAccess.of(
                        Network.PLAIN,
                        List.of(Address.loopback(((InetSocketAddress) listener.localAddress()).getPort())),
                        topology)
                .from(topology.hosts().get(0), List.of());

        assertThat(Greeting.findObjections(access, new NodeId(NodeId.Role.AGENT, 0)))
                .isEmpty();
        assertThat(Greeting.findObjections(access, new NodeId(NodeId.Role.AGENT, 99)))
                .singleElement()
                .asString()
                .contains("agent99");
    }

    @Test
    void anAgentsCertificateCannotLead() throws IOException {
        try (AgentClient client = agent0(listenAs("agent1"))) {
            await().during(Duration.ofSeconds(1)).until(() -> !guidance.leased);
            assertThat(client.status().session().term()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "agent0, agent1, 2",
        "agent0, leaf0, 2",
        "agent9, agent9, 2",
        "operator0, operator0, 2",
        "agent0, agent0, 1"
    })
    void aWrongNameOrVersionClosesTheConnection(String certified, String claimed, int version) throws Exception {
        Channel channel = networkOf(certified)
                .connect(loops, listenAs("controller0"), made -> {})
                .sync()
                .channel();
        Hello.Builder hello = Hello.newBuilder().setNode(claimed).setVersion(version);
        loops.execute(() -> {
            MessageWriter writer = new MessageWriter(channel);
            writer.add(ToController.newBuilder().setHello(hello).build());
            writer.flush();
        });

        // Well before the controller would close it as idle.
        assertThat(channel.closeFuture().await(8, TimeUnit.SECONDS)).isTrue();
    }

    private AgentClient agent0(Address controller) throws IOException {
        EventLoop loop = loops.next();
        AgentClient client = new AgentClient(
                loop,
                ControllerAccess.of(networkOf("agent0"), List.of(controller), Fixtures.TOPOLOGY),
                0,
                History.NONE,
                new SimpleMeterRegistry());
        client.start(guidance);
        return client;
    }

    private Address listenAs(String node) throws IOException {
        Channel listening = server.listen(networkOf(node), Address.loopback(0));
        return Address.loopback(((InetSocketAddress) listening.localAddress()).getPort());
    }

    private Network networkOf(String node) throws IOException {
        return Network.of(
                Optional.of(Authority.in(certificates).issue(NodeId.parse(node).orElseThrow())));
    }
}
