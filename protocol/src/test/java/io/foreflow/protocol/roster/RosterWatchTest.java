package io.foreflow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.Chores;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterWatchTest {
    private final AtomicInteger guide = new AtomicInteger(-1);

    /** After five failures it would wait for 8 s. */
    @Test
    void asksAgainAsSoonAsTheLeaseReturns() {
        AtomicInteger questions = new AtomicInteger();
        Chores.Step unanswered = () -> {
            questions.incrementAndGet();
            throw new IOException("no leader answers");
        };
        try (RosterWatch unused = new RosterWatch(
                        Network.PLAIN,
                        new RosterClient(List.of(), Roster.EMPTY),
                        guide::get,
                        unanswered,
                        Optional::empty)
                .start()) {
            await().atMost(Duration.ofMinutes(1)).until(() -> questions.get() >= 5);
            guide.set(0);

            await().atMost(Duration.ofSeconds(7)).until(() -> questions.get() >= 6);
        }
    }

    /** It would wait for 10 s. */
    @Test
    void leavesASilentControllerOnceAnotherGivesALease(@TempDir Path directory) throws IOException {
        Network network = Network.of(Optional.of(Authority.in(directory).issue(new NodeId(NodeId.Role.AGENT, 0))));
        try (ServerSocket silent = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
                ServerSocket next = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
                RosterWatch unused = RosterWatch.start(
                        network,
                        List.of(Address.loopback(silent.getLocalPort()), Address.loopback(next.getLocalPort())),
                        guide::get);
                Socket unusedWaiting = silent.accept()) {
            guide.set(1);

            next.setSoTimeout(9000);
            assertThatNoException().isThrownBy(() -> next.accept().close());
        }
    }

    @Test
    void mayBeClosedAgainOnceItsThreadHasEnded() throws InterruptedException {
        RosterWatch watch = RosterWatch.start(Network.PLAIN, List.of(), () -> -1);
        var earlier = Thread.getAllStackTraces().keySet();
        watch.close();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("roster") && !earlier.contains(thread)) {
                thread.join();
            }
        }

        assertThatNoException().isThrownBy(watch::close);
    }
}
