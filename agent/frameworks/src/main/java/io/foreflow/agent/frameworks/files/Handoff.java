package io.foreflow.agent.frameworks.files;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Passes findings from a watcher's thread to the event loop, and makes the watcher wait when the loop is behind. */
final class Handoff implements Executor, AutoCloseable {
    private static final int QUEUED_MAX = 128;

    private final Executor loop;
    private final Semaphore room = new Semaphore(QUEUED_MAX);
    private volatile boolean closed;

    Handoff(Executor loop) {
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        try {
            room.acquire();
        } catch (InterruptedException e) {
            // Only closing the watcher interrupts it.
            Thread.currentThread().interrupt();
            return;
        }
        loop.execute(() -> {
            room.release();
            if (!closed) {
                task.run();
            }
        });
    }

    /** Drops whatever is still queued. */
    @Override
    public void close() {
        closed = true;
    }
}
