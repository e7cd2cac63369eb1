package io.foreflow.core.net;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** Java's selector counts in milliseconds, and Netty spins through a wait that rounds to none. This loop sleeps. */
final class SleepingLoop extends SingleThreadIoEventLoop {
    private static final long SELECT_MIN_NANOS = 500_000;

    SleepingLoop(String name) {
        super(null, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    @Override
    protected int runIo() {
        int handled = super.runIo();
        // A look that finds nothing, just before a timer, is the first turn of that spin.
        if (handled == 0 && !hasTasks()) {
            long dueNanos = delayNanos(System.nanoTime());
            if (dueNanos < SELECT_MIN_NANOS) {
                LockSupport.parkNanos(dueNanos);
            }
        }
        return handled;
    }
}
