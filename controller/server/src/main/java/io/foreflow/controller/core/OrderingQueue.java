package io.foreflow.controller.core;

import io.foreflow.controller.health.Progress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The ordering thread's work: taking in demand, and ranking the shuffles. It outlasts terms, so that every task is run. No
 * transfer waits for it, and a plan stands for seconds in any case. So it may be that far behind, as long as it gives
 * signs of life.
 */
final class OrderingQueue {
    private static final long DUE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Task(Runnable work, long atNanos) {}

    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final LongSupplier clockNanos;
    private final Progress progress;
    private final Punctuality punctuality;

    OrderingQueue(LongSupplier clockNanos, Progress progress) {
        this.clockNanos = clockNanos;
        this.progress = progress;
        punctuality = new Punctuality(clockNanos.getAsLong());
        punctuality.doneUntil(clockNanos.getAsLong() + DUE_AFTER_NANOS);
    }

    /** Safe from any thread. The work must not throw. */
    void add(Runnable work, long nowNanos) {
        tasks.add(new Task(work, nowNanos));
    }

    /** Leases are shortened by this much. Safe from any thread. */
    long lateNanos(long nowNanos) {
        return punctuality.lateNanos(nowNanos);
    }

    // On the ordering thread.

    void runAll() {
        pulse();
        for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
            punctuality.doneUntil(task.atNanos() + DUE_AFTER_NANOS);
            task.work().run();
            pulse();
        }
        punctuality.doneUntil(clockNanos.getAsLong() + DUE_AFTER_NANOS);
    }

    /** A sign of life. A task that gives none for 150 ms is taken to be stuck, and leases end. */
    void pulse() {
        if (punctuality.pulse(clockNanos.getAsLong())) {
            progress.step();
        }
    }
}
