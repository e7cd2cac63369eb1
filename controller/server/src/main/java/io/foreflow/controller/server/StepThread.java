package io.foreflow.controller.server;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A thread that repeats one step, and rests for as many nanoseconds as that step returns, or until it is woken. */
final class StepThread implements AutoCloseable {
    private final AtomicBoolean woken = new AtomicBoolean();
    private volatile @Nullable Thread thread;
    private volatile boolean closed;

    /** The part of each rest that no wake cuts short, so that a step finds many messages and not one. */
    volatile long gatherNanos;

    void start(String name, LongSupplier step, Consumer<Throwable> onFailure) {
        Runnable loop = () -> {
            while (!closed) {
                woken.set(false);
                rest(step.getAsLong());
            }
        };
        Thread made = new Thread(loop, name);
        made.setDaemon(true);
        made.setUncaughtExceptionHandler((failed, cause) -> onFailure.accept(cause));
        thread = made;
        made.start();
    }

    void wake() {
        if (!woken.get() && !woken.getAndSet(true)) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void close() {
        closed = true;
        Thread running = thread;
        if (running != null) {
            wake();
            try {
                running.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void rest(long nanos) {
        long beganNanos = System.nanoTime();
        while (!closed) {
            long leftNanos = (woken.get() ? Math.min(gatherNanos, nanos) : nanos) - (System.nanoTime() - beganNanos);
            if (leftNanos <= 0) {
                return;
            }
            LockSupport.parkNanos(leftNanos);
        }
    }
}
