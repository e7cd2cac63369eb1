package io.foreflow.agent.server.pagecache;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that a thread of its own does over and over, within a share of one processor. Nothing waits for it. */
final class Chore implements AutoCloseable {
    private static final long FAILED_PAUSE_NANOS = 60_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

    /** One round of the work. */
    interface Round {
        /** Returns how long to pause before the next. */
        long run(long nowNanos) throws IOException;

        /** Returns when a round could have something to do. */
        void awaitWork() throws InterruptedException;
    }

    private final Thread thread;

    Chore(String name, double processorShare, Round round) {
        thread = new DefaultThreadFactory(name, true).newThread(() -> repeat(round, processorShare));
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void repeat(Round round, double processorShare) {
        boolean warned = false;
        while (!Thread.currentThread().isInterrupted()) {
            long usedNanos = Kernel.processorNanosOfThread();
            long pauseNanos;
            try {
                round.awaitWork();
                pauseNanos = round.run(System.nanoTime());
            } catch (InterruptedException closed) {
                return;
            } catch (IOException | RuntimeException e) {
                if (!warned && !Thread.currentThread().isInterrupted()) {
                    LOG.warn(
                            "{} has failed, and tries again each minute: {}",
                            Thread.currentThread().getName(),
                            e.toString());
                }
                warned = true;
                pauseNanos = FAILED_PAUSE_NANOS;
            }
            usedNanos = Kernel.processorNanosOfThread() - usedNanos;
            LockSupport.parkNanos(Math.max(pauseNanos, (long) (usedNanos / processorShare) - usedNanos));
        }
    }
}
