package io.foreflow.lab.simulator.clock;

import java.util.Queue;

/** Work that runs once before time moves on, however often it was asked for. */
public final class DeferredStep {
    private final Queue<DeferredStep> queue;
    private final Runnable action;
    private boolean queued;

    DeferredStep(Queue<DeferredStep> queue, Runnable action) {
        this.queue = queue;
        this.action = action;
    }

    public void request() {
        if (!queued) {
            queued = true;
            queue.add(this);
        }
    }

    void run() {
        queued = false;
        action.run();
    }
}
