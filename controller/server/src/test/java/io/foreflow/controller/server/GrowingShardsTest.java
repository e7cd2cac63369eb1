package io.foreflow.controller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.CrowdedLoops;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.core.RecordedGuidance;
import io.foreflow.controller.warmup.MemoryLog;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GrowingShardsTest {
    @Test
    void aLeaderGainsShardsAsHostsJoinAndServesAgentsOnOldAndNewOnes() {
        EventLoopGroup agents = Network.eventLoops("test", 1);
        try (ControllerServer server = new ControllerServer(
                Fixtures.TOPOLOGY, Fixtures::planner, 100, History.NONE, new SimpleMeterRegistry())) {
            server.start(new MemoryLog(server.controller(), Runnable::run), Throwable::printStackTrace);
            server.controller().startLeading(1);
            Channel port = server.listen(Network.PLAIN, Address.loopback(0));
            join(0, port, agents);
            assertThat(server.controller().shards()).hasSize(1);

            server.prepareFor(Topology.uniform(15, 40, 2, Fixtures.TOPOLOGY.nic(), Fixtures.TOPOLOGY.uplink(), 4000));
            int shards = Math.max(1, Math.min(3, Runtime.getRuntime().availableProcessors() * 3 / 4));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> server.controller().shards().size() == shards);
            join(1, port, agents);
            join(2, port, agents);

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> server.controller().leadership().agentsLeased() == 3);
        } finally {
            Network.stop(agents);
        }
    }

    @Test
    void aNewShardGetsTheNewSocketsUntilItHasCaughtUp() {
        AtomicInteger shards = new AtomicInteger(1);
        CrowdedLoops loops = new CrowdedLoops("shard", 12, shards::get);
        try {
            assertThat(place(3, loops)).containsExactly(0, 0, 0);
            shards.set(2);
            assertThat(place(5, loops)).containsExactly(1, 1, 1, 0, 1);
        } finally {
            Network.stop(loops);
        }
    }

    private static Stream<Integer> place(int sockets, CrowdedLoops loops) {
        return Stream.generate(() -> loops.register(new NioSocketChannel())
                        .syncUninterruptibly()
                        .channel())
                .limit(sockets)
                .map(socket -> loops.all.indexOf(socket.eventLoop()));
    }

    private static void join(int host, Channel port, EventLoopGroup agents) {
        Address leader = Address.loopback(((InetSocketAddress) port.localAddress()).getPort());
        RecordedGuidance guidance = new RecordedGuidance();
        new AgentClient(
                        agents.next(),
                        ControllerAccess.of(Network.PLAIN, List.of(leader), Fixtures.TOPOLOGY),
                        host,
                        History.NONE,
                        new SimpleMeterRegistry())
                .start(guidance);
        await().atMost(Duration.ofMinutes(1)).until(guidance::isPlacing);
    }
}
