package io.foreflow.agent.frameworks.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads on threads that serve one disk only. Requests wait for lookups, so each is given up after a time, and nobody
 * waits at all for a disk that has been silent for that long.
 */
final class LookupPool implements Lookups {
    private static final Logger LOG = LoggerFactory.getLogger(LookupPool.class);
    private static final int THREADS = 4;
    private static final int QUEUED_MAX = 4096;

    /** A disk is probed this many times in a limit, and is named in the log once it has been silent for so many limits. */
    private static final int PROBES_PER_LIMIT = 3;

    private final String name;
    private final Executor loop;
    private final long limitNanos;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(QUEUED_MAX),
            new DefaultThreadFactory("lookups", true));

    /** These three are guarded by this. */
    private int reading;

    private long heardNanos;
    private boolean reported;

    LookupPool(String name, Executor loop, Duration limit) {
        this.name = name;
        this.loop = loop;
        this.limitNanos = limit.toNanos();
        threads.allowCoreThreadTimeOut(true);
    }

    /** Keeps trying the disk with this read, so that a hung one is known before a request needs it. */
    LookupPool probing(Runnable probe) {
        if (threads.isShutdown()) {
            return this;
        }
        long silentNanos = silentNanos();
        if (silentNanos < limitNanos) {
            submit(() -> {
                probe.run();
                return true;
            });
        } else if (silentNanos > PROBES_PER_LIMIT * limitNanos) {
            report();
        }
        CompletableFuture.delayedExecutor(limitNanos / PROBES_PER_LIMIT, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> probing(probe));
        return this;
    }

    @Override
    public <T> void run(Supplier<T> read, Consumer<Optional<T>> then) {
        long leftNanos = limitNanos - silentNanos();
        if (leftNanos <= 0) {
            then.accept(Optional.empty());
            return;
        }
        submit(read)
                .completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS)
                .exceptionally(failure -> {
                    LOG.warn("Looking for a file in {} failed", name, failure);
                    return Optional.empty();
                })
                .thenAccept(found -> loop.execute(() -> {
                    if (!threads.isShutdown()) {
                        then.accept(found);
                    }
                }));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private <T> CompletableFuture<Optional<T>> submit(Supplier<T> read) {
        try {
            return CompletableFuture.supplyAsync(
                    () -> {
                        began();
                        try {
                            return Optional.of(read.get());
                        } finally {
                            ended();
                        }
                    },
                    threads);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
    }

    private synchronized long silentNanos() {
        return reading == 0 ? 0 : System.nanoTime() - heardNanos;
    }

    private synchronized void began() {
        if (reading++ == 0) {
            heardNanos = System.nanoTime();
        }
    }

    private synchronized void ended() {
        reading--;
        heardNanos = System.nanoTime();
        if (reported) {
            reported = false;
            LOG.info("{} answers again", name);
        }
    }

    private synchronized void report() {
        if (!reported) {
            reported = true;
            LOG.warn("{} does not answer. Its new files go unmanaged until it does; check the disk", name);
        }
    }
}
