package io.foreflow.controller.server;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread that repeats one step, and rests when that step says that it has nothing more to do. */
final class StepThread implements AutoCloseable {
    private volatile @Nullable Thread thread;
    private volatile boolean closed;

    void start(String name, BooleanSupplier step, Consumer<Throwable> onFailure) {
        Runnable loop = () -> {
            while (!closed) {
                if (!step.getAsBoolean()) {
                    LockSupport.parkNanos(Controller.ROUND_NANOS);
                }
            }
        };
        Thread made = new Thread(loop, name);
        made.setDaemon(true);
        made.setUncaughtExceptionHandler((failed, cause) -> onFailure.accept(cause));
        thread = made;
        made.start();
    }

    void wake() {
        LockSupport.unpark(thread);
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
}
