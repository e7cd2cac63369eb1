package io.foreflow.controller.raft.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerLinkTest {
    /** A replica that is far away has a long election timeout. The test reads the timer that is set, and no clock. */
    @ParameterizedTest
    @CsvSource({"300, 500", "800, 800", "5000, 1000"})
    void aDialIsGivenUpSoonUnlessReplicasMayBeFarApart(long electionMillis, long dialMillis) throws Exception {
        CompletableFuture<Long> firstTimerMillis = new CompletableFuture<>();
        EventLoop loop =
                new SingleThreadIoEventLoop(null, new DefaultThreadFactory("dial", true), NioIoHandler.newFactory()) {
                    @Override
                    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                        firstTimerMillis.complete(unit.toMillis(delay));
                        return super.schedule(task, delay, unit);
                    }
                };
        try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address address = Address.loopback(peer.getLocalPort());
            PeerLink link = new PeerLink(
                    Network.PLAIN, loop, Frames.hello(0, 3), 1, address, Duration.ofMillis(electionMillis));
            link.start(generation -> {});

            assertThat(firstTimerMillis.get(60, TimeUnit.SECONDS)).isEqualTo(dialMillis);
            link.close();
        } finally {
            Network.stop(loop);
        }
    }
}
