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

    void runNextTask() throws InterruptedException {
        FutureTask<?> set = alarm;
        if (set == null || set.isDone()) {
            tasks.take().run();
        } else {
            Runnable task = tasks.poll(alarmNanos - System.nanoTime(), NANOSECONDS);
            (task == null ? set : task).run();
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
