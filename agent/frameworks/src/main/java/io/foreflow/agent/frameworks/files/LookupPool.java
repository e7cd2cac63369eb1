package io.foreflow.agent.frameworks.files;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    private final DiskThreads threads = new DiskThreads("lookups", THREADS, QUEUED_MAX);
    private final List<Runnable> endsOfLooks = new ArrayList<>();

    /** These three are guarded by this. */
    private int reading;

    private long heardNanos;
    private boolean reported;

    LookupPool(String name, Executor loop, Duration limit) {
        this.name = name;
        this.loop = loop;
        this.limitNanos = limit.toNanos();
    }

    /** Keeps trying the disk with this read, so that a hung one is known before a request needs it. */
    LookupPool probing(Runnable probe) {
        Duration period = Duration.ofNanos(limitNanos / PROBES_PER_LIMIT);
        endsOfLooks.add(DiskRounds.OF_THIS_PROCESS.every(period, () -> {
            // A probe that returned would hide that all lookups are stuck.
            if (!areAllThreadsReading()) {
                timed(() -> {
                    probe.run();
                    return true;
                });
            }
        }));
        endsOfLooks.add(DiskRounds.OF_THIS_PROCESS.every(period, this::reportIfSilent));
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
                    if (!threads.isClosed()) {
                        then.accept(found);
                    }
                }));
    }

    @Override
    public void close() {
        endsOfLooks.forEach(Runnable::run);
        threads.close();
    }

    private <T> CompletableFuture<Optional<T>> submit(Supplier<T> read) {
        CompletableFuture<Optional<T>> found = new CompletableFuture<>();
        return found.completeAsync(() -> Optional.of(timed(read)), task -> {
            if (!threads.offer(task)) {
                found.complete(Optional.empty());
            }
        });
    }

    private <T> T timed(Supplier<T> read) {
        began();
        try {
            return read.get();
        } finally {
            ended();
        }
    }

    private synchronized boolean areAllThreadsReading() {
        return reading >= THREADS;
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

    private synchronized void reportIfSilent() {
        if (!reported && silentNanos() > PROBES_PER_LIMIT * limitNanos) {
            reported = true;
            LOG.warn("{} does not answer. Its new files go unmanaged until it does; check the disk", name);
        }
    }
}
