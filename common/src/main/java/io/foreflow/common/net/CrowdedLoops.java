package io.foreflow.common.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * Loops with hundreds of sockets each, where waking for every message would cost as much as handling it. They let a
 * millisecond's messages gather, as a network card moderates its interrupts.
 */
public final class CrowdedLoops extends MultiThreadIoEventLoopGroup {
    private static final long GATHER_NANOS = 1_000_000;

    public final List<EventLoop> all = new ArrayList<>();
    private final Seating seating;
    private final IntSupplier inUse;

    /** {@code inUse} says how many get sockets. The others have no thread yet, and one alone gathers nothing. */
    public CrowdedLoops(String name, int loops, IntSupplier inUse) {
        super(loops, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
        this.seating = new Seating(loops);
        this.inUse = inUse;
        forEach(loop -> all.add((EventLoop) loop));
    }

    /** All are crowded from the start. */
    public CrowdedLoops(String name, int loops) {
        this(name, loops, () -> Integer.MAX_VALUE);
    }

    /** From now on, sockets from IP addresses that have the same number here share a loop. Safe from any thread. */
    public void keepTogether(Map<String, Integer> partyByAddress) {
        seating.keepTogether(partyByAddress);
    }

    /** Sockets cannot be moved, so a loop that has just come into use catches up by getting the new ones. */
    @Override
    public ChannelFuture register(Channel socket) {
        String address = socket.remoteAddress() instanceof InetSocketAddress remote
                ? remote.getAddress().getHostAddress()
                : "";
        Seating.Seat seat = seating.take(address, inUse.getAsInt());
        socket.closeFuture().addListener(closed -> seating.leave(seat));
        return all.get(seat.loop()).register(socket);
    }

    @Override
    protected final IoEventLoop newChild(Executor executor, IoHandlerFactory unused, Object... arguments) {
        return new SleepingLoop(this, executor, () -> inUse.getAsInt() > 1 ? GATHER_NANOS : 0);
    }
}
