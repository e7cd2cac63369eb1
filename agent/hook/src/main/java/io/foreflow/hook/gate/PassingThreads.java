package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/** Threads for what may wait for a disk, which neither a server's nor the lease's may. They end when they have no work. */
public final class PassingThreads {
    private static final long IDLE_MILLIS = 200;

    private PassingThreads() {}

    /** A hung disk can stop them all, so whoever queues a task removes it once it is of no use. */
    public static ThreadPoolExecutor upTo(int count, String name) {
        ThreadPoolExecutor threads = new ThreadPoolExecutor(
                count,
                count,
                IDLE_MILLIS,
                MILLISECONDS,
                new LinkedBlockingQueue<>(),
                task -> Link.newThread(name, task));
        threads.allowCoreThreadTimeOut(true);
        return threads;
    }
}
