package io.foreflow.agent.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchdogTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void systemdHearsFromTheLoopAgainAndAgain(boolean hasFile, boolean waitsToJoin) throws InterruptedException {
        String name = hasFile ? directory.resolve("notify").toString() : "@" + UUID.randomUUID();
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        EventLoop loop = Network.nativeLoop("watchdog-test");
        CompletableFuture<Void> joined = new CompletableFuture<>();
        try {
            new Bootstrap()
                    .group(loop)
                    .channel(EpollDomainDatagramChannel.class)
                    .handler(new SimpleChannelInboundHandler<DomainDatagramPacket>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, DomainDatagramPacket packet) {
                            heard.add(packet.content().toString(US_ASCII));
                        }
                    })
                    .bind(new DomainSocketAddress(name.replace('@', '\0')))
                    .sync();

            Map<String, String> environment = Map.of("NOTIFY_SOCKET", name, "WATCHDOG_USEC", "40000");
            if (waitsToJoin) {
                AtomicLong nowNanos = new AtomicLong();
                Semaphore looks = new Semaphore(0);
                Runnable tried = Watchdog.feedUntil(
                        joined,
                        () -> {
                            looks.release();
                            return nowNanos.get();
                        },
                        environment);
                nowNanos.set(TimeUnit.MINUTES.toNanos(6));
                looks.drainPermits();
                assertThat(looks.tryAcquire(5, 1, TimeUnit.MINUTES)).isTrue();
                heard.clear();
                assertThat(heard.poll(200, TimeUnit.MILLISECONDS))
                        .as("while a try hangs")
                        .isNull();
                tried.run();
            } else {
                Watchdog.feed(loop, environment);
            }

            assertThat(heard.poll(1, TimeUnit.MINUTES)).isEqualTo("WATCHDOG=1");
            assertThat(heard.poll(1, TimeUnit.MINUTES)).isEqualTo("WATCHDOG=1");
        } finally {
            joined.complete(null);
            Network.stop(loop);
        }
    }
}
