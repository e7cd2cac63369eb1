package io.foreflow.sim.clock;

import java.util.Queue;

/** Work that runs once before time moves on, however often it was asked for. */
public final class Chore {
    private final Queue<Chore> queue;
    private final Runnable action;
    private boolean queued;

    Chore(Queue<Chore> queue, Runnable action) {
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
