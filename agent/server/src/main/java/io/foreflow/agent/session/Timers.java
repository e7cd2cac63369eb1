package io.foreflow.agent.session;

import java.util.concurrent.Executor;

/** The clock and the task queue of the one thread that owns an agent. Tests replace it. */
public interface Timers extends Executor {
    long nanoTime();

    /** A timer that is due does not wait for the tasks that are queued. */
    void after(long delayNanos, Runnable task);

    default void every(long periodNanos, Runnable task) {
        after(periodNanos, () -> {
            task.run();
            every(periodNanos, task);
        });
    }
}
