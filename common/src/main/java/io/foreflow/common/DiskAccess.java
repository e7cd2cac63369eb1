package io.foreflow.common;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** For those who must go on when a disk hangs. A call to such a disk never returns, so it gets a thread to leave behind. */
public final class DiskAccess {
    private static final int ANSWER_SECONDS = 5;
    private static final long POLL_MILLIS = 250;

    /** More than a thread that polls uses between two of its sleeps. */
    private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An access may make another, which has its own limit, and which it may do without. */
    private static final Set<Thread> WAITING = ConcurrentHashMap.newKeySet();

    private DiskAccess() {}

    /** Throws what the access throws, or an {@link IOException} if it stands still for too long. */
    public static <T> T inTime(Callable<T> access) throws IOException {
        return within(ANSWER_SECONDS, access);
    }

    /** The same, for what is not worth waiting as long. */
    public static <T> T within(int seconds, Callable<T> access) throws IOException {
        FutureTask<T> task = new FutureTask<>(access);
        Thread thread = new DefaultThreadFactory("disk-access", true).newThread(task);
        thread.start();
        WAITING.add(Thread.currentThread());
        try {
            return awaitWhileItRuns(task, thread, TimeUnit.SECONDS.toMillis(seconds));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (TimeoutException | InterruptedException e) {
            throw new IOException("it has not answered in " + seconds + " s", e);
        } finally {
            WAITING.remove(Thread.currentThread());
        }
    }

    /** A thread that uses the processor is only slow, as in a new JVM on a busy host. */
    private static <T> T awaitWhileItRuns(FutureTask<T> task, Thread thread, long limitMillis)
            throws ExecutionException, InterruptedException, TimeoutException {
        long usedNanos = 0;
        for (long stillMillis = POLL_MILLIS; ; stillMillis += POLL_MILLIS) {
            try {
                return task.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                long nowUsedNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
                if (thread.getState() == Thread.State.TIMED_WAITING) {
                    // It polls, and what its looks use is no progress.
                    usedNanos = nowUsedNanos;
                }
                if (nowUsedNanos - usedNanos >= PROGRESS_NANOS || WAITING.contains(thread)) {
                    usedNanos = nowUsedNanos;
                    stillMillis = 0;
                } else if (stillMillis >= limitMillis) {
                    throw e;
                }
            }
        }
    }
}
