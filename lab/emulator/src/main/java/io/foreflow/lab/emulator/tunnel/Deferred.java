package io.foreflow.lab.emulator.tunnel;

import java.util.concurrent.Executor;

/** Work that an event loop does once after its current batch of events, however many of them asked for it. */
public final class Deferred {
    private final Executor loop;
    private final Runnable task;
    private boolean requested;

    public Deferred(Executor loop, Runnable work) {
        this.loop = loop;
        this.task = () -> {
            requested = false;
            work.run();
        };
    }

    /** Call it on the loop. */
    public void request() {
        if (!requested) {
            requested = true;
            loop.execute(task);
        }
    }
}
