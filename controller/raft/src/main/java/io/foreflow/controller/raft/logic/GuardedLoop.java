package io.foreflow.controller.raft.logic;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The loop as a replica's parts see it: the first failure stops the replica, and nothing runs after that. */
final class GuardedLoop implements Loop {
    private final Loop loop;
    private final Runnable afterEachTask;
    private final Consumer<Throwable> onFailure;
    private volatile boolean stopped;

    GuardedLoop(Loop loop, Runnable afterEachTask, Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.afterEachTask = afterEachTask;
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> run(task));
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        loop.schedule(() -> run(task), delayNanos);
    }

    /** Brings another thread's result back to the loop. */
    <T> void when(CompletableFuture<T> result, Consumer<T> action) {
        result.whenComplete((value, failure) -> {
            if (failure == null) {
                execute(() -> action.accept(value));
            } else {
                fail(
                        failure instanceof CompletionException && failure.getCause() != null
                                ? failure.getCause()
                                : failure);
            }
        });
    }

    /** Safe from any thread. */
    void fail(Throwable failure) {
        execute(() -> stopFor(failure));
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    private void run(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
            if (!stopped) {
                afterEachTask.run();
            }
        } catch (RuntimeException | Error failure) {
            stopFor(failure);
        }
    }

    private void stopFor(Throwable failure) {
        stopped = true;
        onFailure.accept(failure);
    }
}
