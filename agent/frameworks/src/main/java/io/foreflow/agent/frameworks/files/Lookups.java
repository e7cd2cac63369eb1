package io.foreflow.agent.frameworks.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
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

/** Reads files for an event loop, which a saturated disk must not stall. */
public interface Lookups extends AutoCloseable {
    /** Reads on the caller's thread, for a loop that may wait. */
    Lookups INLINE = new Lookups() {
        @Override
        public <T> void run(Supplier<T> read, T otherwise, Consumer<T> then) {
            then.accept(read.get());
        }
    };

    /** Reads on threads of its own. Requests wait for lookups, so each is given up after a time. */
    static Lookups offLoop(Executor loop, Duration limit) {
        return new Pool(loop, limit);
    }

    /**
     * Calls {@code then} once, on the loop and perhaps before returning: with what {@code read} gave, or with {@code
     * otherwise} if it failed, took too long or found too many others waiting.
     */
    <T> void run(Supplier<T> read, T otherwise, Consumer<T> then);

    /** Drops the lookups that are under way. */
    @Override
    default void close() {}

    /** Enough threads that one hung disk leaves some for the others, at least for a while. */
    final class Pool implements Lookups {
        private static final Logger LOG = LoggerFactory.getLogger(Lookups.class);
        private static final int THREADS = 16;
        private static final int QUEUED_MAX = 4096;

        private final Executor loop;
        private final Duration limit;
        private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
                THREADS,
                THREADS,
                1,
                TimeUnit.MINUTES,
                new ArrayBlockingQueue<>(QUEUED_MAX),
                new DefaultThreadFactory("lookups", true));

        private Pool(Executor loop, Duration limit) {
            this.loop = loop;
            this.limit = limit;
            threads.allowCoreThreadTimeOut(true);
        }

        @Override
        public <T> void run(Supplier<T> read, T otherwise, Consumer<T> then) {
            CompletableFuture<T> result;
            try {
                result = CompletableFuture.supplyAsync(read, threads);
            } catch (RejectedExecutionException e) {
                then.accept(otherwise);
                return;
            }
            result.completeOnTimeout(otherwise, limit.toNanos(), TimeUnit.NANOSECONDS)
                    .exceptionally(failure -> {
                        LOG.warn("Looking for a file failed", failure);
                        return otherwise;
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
    }
}
