package io.foreflow.hook.hdfs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.foreflow.hook.gate.Connection;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A DataNode has no event loop. A read's own thread runs its gate's tasks, while it is held. */
final class WaitingThread implements Connection {
    /** Nothing is steered, so the agent needs no address. */
    private static final InetSocketAddress NO_ADDRESS = new InetSocketAddress(0);

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    /** A gate has one at a time. */
    private @Nullable FutureTask<?> alarm;

    private long alarmNanos;

    /** Gives up if none comes in time. */
    void runNextTask(long waitNanos) throws InterruptedException {
        FutureTask<?> set = alarm;
        long untilAlarmNanos = set == null || set.isDone() ? Long.MAX_VALUE : alarmNanos - System.nanoTime();
        Runnable task = tasks.poll(Math.min(waitNanos, untilAlarmNanos), NANOSECONDS);
        if (task != null) {
            task.run();
        } else if (set != null && untilAlarmNanos <= waitNanos) {
            set.run();
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Future<?> schedule(Runnable task, long delayNanos) {
        alarmNanos = System.nanoTime() + delayNanos;
        alarm = new FutureTask<>(task, true);
        return alarm;
    }

    @Override
    public InetSocketAddress server() {
        return NO_ADDRESS;
    }

    @Override
    public InetSocketAddress client() {
        return NO_ADDRESS;
    }

    @Override
    public void mark(int dscp) {
        throw new UnsupportedOperationException("a DataNode's sockets are not marked");
    }
}
