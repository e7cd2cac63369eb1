package io.foreflow.common.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Loops with hundreds of sockets each, where waking for every message would cost as much as handling it. They let a
 * millisecond's messages gather, as a network card moderates its interrupts.
 */
public final class CrowdedLoops extends MultiThreadIoEventLoopGroup {
    private static final long GATHER_NANOS = 1_000_000;

    public final List<EventLoop> all = new ArrayList<>();
    private final AtomicIntegerArray sockets;
    private final IntSupplier inUse;

    /** {@code inUse} says how many get sockets. The others have no thread yet, and one alone gathers nothing. */
    public CrowdedLoops(String name, int loops, IntSupplier inUse) {
        super(loops, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
        this.sockets = new AtomicIntegerArray(loops);
        this.inUse = inUse;
        forEach(loop -> all.add((EventLoop) loop));
    }

    /** All are crowded from the start. */
    public CrowdedLoops(String name, int loops) {
        this(name, loops, () -> Integer.MAX_VALUE);
    }

    /** Sockets cannot be moved, so a loop that has just come into use catches up by getting the new ones. */
    @Override
    public ChannelFuture register(Channel socket) {
        int emptiest = IntStream.range(0, Math.min(all.size(), inUse.getAsInt()))
                .boxed()
                .min(Comparator.comparing(sockets::get))
                .orElseThrow();
        sockets.incrementAndGet(emptiest);
        socket.closeFuture().addListener(closed -> sockets.decrementAndGet(emptiest));
        return all.get(emptiest).register(socket);
    }

    @Override
    protected final IoEventLoop newChild(Executor executor, IoHandlerFactory unused, Object... arguments) {
        return new SleepingLoop(this, executor, () -> inUse.getAsInt() > 1 ? GATHER_NANOS : 0);
    }
}
