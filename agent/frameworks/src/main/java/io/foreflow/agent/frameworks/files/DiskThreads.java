package io.foreflow.agent.frameworks.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one kind of work for one disk, in order of arrival and on a few threads at most. It borrows those only while it has work,
 * from a pool that has no limit. So an idle disk has no thread, and one that hangs delays no other. Safe from any thread.
 */
public final class DiskThreads implements AutoCloseable {
    private static final long IDLE_SECONDS = 10;
    private static final Map<String, Executor> POOLS = new ConcurrentHashMap<>();

    private final Executor pool;
    private final int threadsMax;
    private final int waitingMax;
    private final Queue<Runnable> waiting = new ArrayDeque<>(2);
    private final Set<Thread> working = new HashSet<>(2);
    private int borrowed;
    private boolean closed;

    public DiskThreads(String kind, int threadsMax, int waitingMax) {
        this.pool = poolOf(kind);
        this.threadsMax = threadsMax;
        this.waitingMax = waitingMax;
    }

    /** The threads that all disks share for one kind of work, and that are named after it. */
    public static Executor poolOf(String kind) {
        return POOLS.computeIfAbsent(
                kind,
                name -> new ThreadPoolExecutor(
                        0,
                        Integer.MAX_VALUE,
                        IDLE_SECONDS,
                        TimeUnit.SECONDS,
                        new SynchronousQueue<>(),
                        new DefaultThreadFactory(name, true)));
    }

    /** Returns false, and drops the task, if too many are waiting or this is closed. */
    public synchronized boolean offer(Runnable task) {
        if (closed || waiting.size() >= waitingMax) {
            return false;
        }
        waiting.add(task);
        borrowIfNeeded();
        return true;
    }

    /** For a caller that may wait for this disk. If no other task is under way, it runs this one itself, which wakes no thread. */
    void runOrOffer(Runnable task) {
        synchronized (this) {
            if (closed || borrowed > 0) {
                offer(task);
                return;
            }
            borrowed++;
            working.add(Thread.currentThread());
        }
        try {
            task.run();
        } finally {
            giveBack();
        }
    }

    synchronized boolean isClosed() {
        return closed;
    }

    /** Drops the tasks that are waiting, and interrupts those that are under way. */
    @Override
    public synchronized void close() {
        closed = true;
        waiting.clear();
        working.forEach(Thread::interrupt);
    }

    private void borrowIfNeeded() {
        if (borrowed < threadsMax && !waiting.isEmpty()) {
            pool.execute(this::work);
            borrowed++;
        }
    }

    private void work() {
        try {
            for (Runnable task; (task = take()) != null; ) {
                task.run();
            }
        } finally {
            giveBack();
        }
    }

    private synchronized @Nullable Runnable take() {
        working.add(Thread.currentThread());
        return waiting.poll();
    }

    private synchronized void giveBack() {
        working.remove(Thread.currentThread());
        // The thread may go on to another disk.
        Thread.interrupted();
        borrowed--;
        borrowIfNeeded();
    }
}
