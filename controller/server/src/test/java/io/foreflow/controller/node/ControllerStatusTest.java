package io.foreflow.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.history.History;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.core.RecordedGuidance;
import io.foreflow.controller.server.ControllerServer;
import io.foreflow.controller.warmup.MemoryLog;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ControllerStatusTest {
    private final EventLoopGroup loops = Network.eventLoops("agents", 1);
    private final ControllerServer server =
            new ControllerServer(Fixtures.TOPOLOGY, Fixtures::planner, 100, History.NONE, new SimpleMeterRegistry());

    @AfterEach
    void stop() {
        Network.stop(loops);
        server.close();
    }

    /** All that a leader remembers as it wakes says that it leads. */
    @Test
    void aLeaderCallsItsLedgerCompleteOnlyIfItsQuorumConfirmsItNow() throws IOException {
        Network network = Network.of(Optional.empty());
        server.start(new MemoryLog(server.controller(), Runnable::run), Throwable::printStackTrace);
        server.controller().startLeading(1);
        int port =
                ((InetSocketAddress) server.listen(network, Address.loopback(0)).localAddress()).getPort();
        ControllerAccess access = ControllerAccess.of(network, List.of(Address.loopback(port)), Fixtures.TOPOLOGY);
        for (int host = 0; host < Fixtures.TOPOLOGY.hosts().size(); host++) {
            new AgentClient(loops.next(), access, host, History.NONE, new SimpleMeterRegistry())
                    .start(new RecordedGuidance());
        }
        await().atMost(Duration.ofSeconds(60))
                .until(() -> ledgerGiven(CompletableFuture.completedFuture(null)), "complete"::equals);

        assertThat(ledgerGiven(CompletableFuture.failedFuture(new IOException("deposed"))))
                .isEqualTo("unconfirmed");
        assertThat(ledgerGiven(new CompletableFuture<>())).isEqualTo("unconfirmed");
    }

    private String ledgerGiven(CompletableFuture<Void> confirmation) {
        MemoryLog log = new MemoryLog(server.controller(), Runnable::run) {
            @Override
            public CompletableFuture<Void> confirmLeadership(long term) {
                return confirmation;
            }
        };
        return ControllerStatus.of(
                        0,
                        server.controller(),
                        log,
                        ControllerStatus.confirmCompleteness(server.controller(), log),
                        true,
                        0,
                        List.of())
                .ledger();
    }
}
