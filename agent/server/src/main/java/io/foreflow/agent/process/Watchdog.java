package io.foreflow.agent.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.foreflow.common.net.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Tells systemd from the event loop that the agent is alive, so that a unit with {@code WatchdogSec} replaces one that hangs. */
public final class Watchdog {
    private static final int SIGNS_PER_LIMIT = 4;

    /** A start that waits for no longer is spared the thread. */
    private static final long USUAL_WAIT_MILLIS = 2000;

    /** Longer than a try to join takes if the rack's script and five controllers all time out. */
    private static final long TRY_MAX_NANOS = TimeUnit.MINUTES.toNanos(5);

    private Watchdog() {}

    /**
     * For a wait that is no hang, such as a first start's for a leader. systemd counts from the start.
     *
     * @return what to call after each try. If the calls stop, the feeding does
     */
    public static Runnable feedUntil(
            CompletableFuture<?> over, LongSupplier clockNanos, Map<String, String> environment) {
        AtomicLong triedNanos = new AtomicLong(clockNanos.getAsLong());
        CompletableFuture.delayedExecutor(USUAL_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (!over.isDone()) {
                        EventLoop loop = Network.nativeLoop("watchdog");
                        feedWhile(() -> clockNanos.getAsLong() - triedNanos.get() < TRY_MAX_NANOS, loop, environment);
                        var unused = over.thenRunAsync(() -> Network.stop(loop));
                    }
                });
        return () -> triedNanos.set(clockNanos.getAsLong());
    }

    /** It does nothing unless the environment names a watchdog, as {@code sd_watchdog_enabled(3)} describes. */
    public static void feed(EventLoop loop, Map<String, String> environment) {
        feedWhile(() -> true, loop, environment);
    }

    private static void feedWhile(BooleanSupplier isAlive, EventLoop loop, Map<String, String> environment) {
        String socket = environment.get("NOTIFY_SOCKET");
        String limitMicros = environment.get("WATCHDOG_USEC");
        if (socket == null || limitMicros == null) {
            return;
        }
        DomainSocketAddress systemd = new DomainSocketAddress(socket.replaceFirst("^@", "\0"));
        Channel channel = new Bootstrap()
                .group(loop)
                .channel(EpollDomainDatagramChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .bind(new DomainSocketAddress("\0foreflow-watchdog-" + UUID.randomUUID()))
                .syncUninterruptibly()
                .channel();
        loop.scheduleWithFixedDelay(
                () -> {
                    if (isAlive.getAsBoolean()) {
                        channel.writeAndFlush(
                                new DomainDatagramPacket(Unpooled.copiedBuffer("WATCHDOG=1", US_ASCII), systemd));
                    }
                },
                0,
                Long.parseLong(limitMicros) / SIGNS_PER_LIMIT,
                TimeUnit.MICROSECONDS);
    }
}
