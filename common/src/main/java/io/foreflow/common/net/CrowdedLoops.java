package io.foreflow.common.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;

/**
 * Loops with hundreds of sockets each, where waking for every message would cost as much as handling it. They let a
 * millisecond's messages gather, as a network card moderates its interrupts.
 */
public class CrowdedLoops extends MultiThreadIoEventLoopGroup {
    public CrowdedLoops(String name, int threads) {
        super(threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    protected long gatherNanos() {
        return 1_000_000;
    }

    @Override
    protected final IoEventLoop newChild(Executor executor, IoHandlerFactory unused, Object... arguments) {
        return new SleepingLoop(this, executor, this::gatherNanos);
    }
}
