package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.DiskThreads;
import io.foreflow.agent.frameworks.files.TaskFiles;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work on one disk that is done over and over, within a share of one processor, while tasks have scratch files there. Nothing waits for it. */
final class Chore implements AutoCloseable {
    private static final long FAILED_PAUSE_NANOS = 60_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

    /** One round of the work. */
    interface Round {
        /** Returns how long to pause before the next. */
        long run(long nowNanos) throws IOException;

        /** With fewer scratch files than this, the next round would have nothing to do. */
        int scratchFilesNeeded();
    }

    private final String name;
    private final DiskThreads thread;
    private final TaskFiles files;
    private final double processorShare;
    private final Round round;
    private boolean warned;

    Chore(String name, TaskFiles files, double processorShare, Round round) {
        this.name = name;
        this.thread = new DiskThreads(name, 1, 1);
        this.files = files;
        this.processorShare = processorShare;
        this.round = round;
        awaitWork();
    }

    @Override
    public void close() {
        thread.close();
    }

    private void awaitWork() {
        files.atScratchFiles(round.scratchFilesNeeded(), () -> thread.offer(this::repeat));
    }

    private void repeat() {
        while (!Thread.currentThread().isInterrupted()) {
            if (files.scratch().size() < round.scratchFilesNeeded()) {
                awaitWork();
                return;
            }
            long usedNanos = Kernel.processorNanosOfThread();
            long pauseNanos;
            try {

                pauseNanos = round.run(System.nanoTime());

            } catch (IOException | RuntimeException e) {
                if (!warned && !Thread.currentThread().isInterrupted()) {
                    LOG.warn("{} has failed, and tries again each minute: {}", name, e.toString());
                }
                warned = true;
                pauseNanos = FAILED_PAUSE_NANOS;
            }
            usedNanos = Kernel.processorNanosOfThread() - usedNanos;
            LockSupport.parkNanos(Math.max(pauseNanos, (long) (usedNanos / processorShare) - usedNanos));
        }
    }
}
