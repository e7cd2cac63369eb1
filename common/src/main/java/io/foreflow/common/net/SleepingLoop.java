package io.foreflow.common.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Java's selector counts in milliseconds, and Netty spins through a wait that rounds to none. This loop sleeps. */
final class SleepingLoop extends SingleThreadIoEventLoop {
    private static final long SELECT_MIN_NANOS = 500_000;

    /** Netty runs tasks for up to a second before it looks at sockets or timers, if more keep coming. */
    private static final long TASKS_MAX_NANOS = 2_000_000;

    private final LongSupplier gaps;
    private long gapNanos;
    private long tasksEndNanos;

    private long foundNanos = System.nanoTime();

    /** @param gaps gives the least nanoseconds from one look that finds something on the sockets to the next */
    SleepingLoop(@Nullable IoEventLoopGroup group, Executor threads, LongSupplier gaps) {
        super(group, threads, NioIoHandler.newFactory());
        this.gaps = gaps;
    }

    @Override
    protected int runIo() {
        gapNanos = gaps.getAsLong();
        // Timers gather too, unless one is due already.
        if (gapNanos > 0 && !hasTasks() && delayNanos(System.nanoTime()) > 0) {
            LockSupport.parkNanos(foundNanos + gapNanos - System.nanoTime());
        }
        int handled = super.runIo();
        if (handled > 0 && gapNanos > 0) {
            foundNanos = System.nanoTime();
        }
        // A look that finds nothing, just before a timer, is the first turn of that spin.
        if (handled == 0 && !hasTasks()) {
            long dueNanos = delayNanos(System.nanoTime());
            if (dueNanos < SELECT_MIN_NANOS) {
                LockSupport.parkNanos(dueNanos);
            }
        }
        tasksEndNanos = System.nanoTime() + TASKS_MAX_NANOS;
        return handled;
    }

    @Override
    protected @Nullable Runnable pollTask() {
        return gapNanos > 0 && System.nanoTime() - tasksEndNanos > 0 ? null : super.pollTask();
    }
}
