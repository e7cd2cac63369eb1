package io.foreflow.agent.session;

import java.util.concurrent.Executor;

/** The clock and the task queue of the one thread that owns an agent. Tests replace it. */
public interface Timers extends Executor {
    long nanoTime();

    /** A timer that is due does not wait for the tasks that are queued. */
    void after(long delayNanos, Runnable task);

    /** How long periodic work should wait for its next round: from half a period to a whole one. */
    default long untilRoundNanos(long periodNanos) {
        return periodNanos;
    }

    default void every(long periodNanos, Runnable task) {
        after(untilRoundNanos(periodNanos), () -> {
            task.run();
            every(periodNanos, task);
        });
    }
}
