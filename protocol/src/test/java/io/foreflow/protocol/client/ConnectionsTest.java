package io.foreflow.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.receiver.ControllerLinks;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.receiver.Safeguards;
import io.foreflow.protocol.receiver.SwitchReceiver;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A receiver's tick is what ends its lease. Here the loop loses its core in the middle of one, as it sends a message. */
class ConnectionsTest implements ControllerLinks {
    private final CompletableFuture<Long> delayAfterStall = new CompletableFuture<>();
    private volatile boolean stalled;
    private final EventLoop loop =
            new SingleThreadIoEventLoop(null, new DefaultThreadFactory("ticks", true), NioIoHandler.newFactory()) {
                @Override
                public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                    if (stalled) {
                        delayAfterStall.complete(delay);
                    }
                    return super.schedule(task, delay, unit);
                }
            };

    @Override
    public void send(int controller, ToController message) {
        long untilNanos = System.nanoTime() + 2 * Protocol.RENEWAL_NANOS;
        while (loop.inEventLoop() && untilNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(Protocol.RENEWAL_NANOS);
            stalled = true;
        }
    }

    @Override
    public void reconnect(int controller) {}

    @Test
    void aStallDuringATickDoesNotPutOffTheNext() throws Exception {
        try (Socket notListening = new Socket()) {
            notListening.bind(Address.loopback(0).resolve());
            ControllerAccess access = new ControllerAccess(
                    Network.PLAIN,
                    List.of(Address.loopback(notListening.getLocalPort())),
                    List.of(),
                    TopologySummary.getDefaultInstance());
            long earlierNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
            Receiver receiver = new SwitchReceiver(
                    NodeId.parse("spine0").orElseThrow(),
                    rules -> {},
                    new ReceiverIo(
                            1,
                            this,
                            new Random(1),
                            History.NONE,
                            Safeguards.STANDARD,
                            access.topology(),
                            access.ciphers()),
                    earlierNanos);
            receiver.connected(0, 0, earlierNanos);

            new Connections(loop, access).start(receiver, new SimpleMeterRegistry());

            assertThat(delayAfterStall.get()).isNotPositive();
        } finally {
            Network.stop(loop);
        }
    }
}
