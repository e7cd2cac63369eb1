package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.scheduler.disk.DiskOrder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** What the tables and the shuffles of one device share: one order of reads, and one line of writes. */
final class Drive {
    /** Further work is left to the kernel. */
    static final int WAITING_MAX = 256;

    final Device device;
    final DiskOrder order;
    private final ThreadPoolExecutor writer = threads("flush", 1, WAITING_MAX);

    Drive(Device device) {
        this.device = device;
        order = new DiskOrder(device::movedBytes);
    }

    /** Completes when the work has been done or left to the kernel. Only the event loop may call it. */
    CompletableFuture<Void> write(Runnable work) {
        return writer.getQueue().remainingCapacity() > 0
                ? CompletableFuture.runAsync(work, writer)
                : CompletableFuture.completedFuture(null);
    }

    /** They end when they have been idle for a minute. */
    static ThreadPoolExecutor threads(String name, int count, int waitingMax) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(waitingMax),
                new DefaultThreadFactory(name, true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
