package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts writes of one disk's files. That usually takes microseconds, but a task that appends to a page which is on its
 * way to the disk keeps it locked for seconds. So each call runs on another thread, and is left behind if it is slow.
 */
final class WriteStarter implements EarlyWriteback.Writer {
    /** With this many left behind, it is the disk's queue that is full, and the caller waits. */
    private static final int CALLS_MAX = 8;

    private static final long PATIENCE_NANOS = 3_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(WriteStarter.class);

    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("write", true));
    private final Semaphore calls = new Semaphore(CALLS_MAX);
    private final AtomicLong writes;

    /** @param writes counts them */
    WriteStarter(AtomicLong writes) {
        this.writes = writes;
    }

    @Override
    public boolean start(Path path, long end) {
        long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
        CountDownLatch started = new CountDownLatch(1);
        try {
            calls.acquire();
            threads.execute(() -> {
                try (RegularFile file = RegularFile.open(path)) {
                    Kernel.startWriting(file, Math.min(end, file.sizeBytes()));
                    writes.incrementAndGet();
                } catch (IOException e) {
                    LOG.trace("Could not write early: {}", e.toString());
                } finally {
                    calls.release();
                    started.countDown();
                }
            });
            return started.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
