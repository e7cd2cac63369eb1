package io.foreflow.lab.harness.faults;

import io.foreflow.lab.harness.launch.LabFailure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Does things at their times, counted from its creation. Each has its own thread, so a slow one delays no other. */
public final class FaultSchedule implements AutoCloseable {
    private static final int THREADS = 8;

    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(THREADS);
    private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
    private final long zeroNanos = System.nanoTime();

    /** Calls {@code begin} at one time, and what it returns once the event has lasted, if it ever ends. */
    public void add(Duration at, Optional<Duration> lasting, Supplier<Runnable> begin) {
        at(at, () -> {
            Runnable undo = begin.get();
            lasting.ifPresent(length -> after(length, undo));
        });
    }

    public void at(Duration time, Runnable action) {
        after(time.minus(elapsed()), action);
    }

    public void after(Duration delay, Runnable action) {
        try {
            timer.schedule(() -> attempt(action), delay.toNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException closed) {
            // The run is over, and so is every event.
        }
    }

    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - zeroNanos);
    }

    /** A run in which an event did not happen would prove nothing, so that ends it. */
    public void requireSound() {
        RuntimeException cause = failure.get();
        if (cause != null) {
            throw new LabFailure("an event could not be carried out: " + cause, cause);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        try {
            timer.awaitTermination(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void attempt(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
        }
    }
}
