package io.foreflow.protocol.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** A step that may block or fail, such as on a disk or a script, and so has a thread of its own. Safe from any thread. */
final class Errand {
    private final Executor thread;
    private final Runnable guarded;
    private volatile Optional<String> failure = Optional.empty();

    /** @param what such as "Keeping a copy of the roster" */
    Errand(String threadName, String what, Chores.Step step) {
        this.thread = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new ArrayBlockingQueue<>(1),
                new DefaultThreadFactory(threadName, true),
                new ThreadPoolExecutor.DiscardPolicy());
        this.guarded = Chores.guarded(what, () -> {
            try {
                step.take();
                failure = Optional.empty();
            } catch (IOException | BadInputException e) {
                if (failure.isEmpty()) {
                    LoggerFactory.getLogger(Errand.class)
                            .error("{} failed, and will be tried again: {}", what, e.getMessage());
                }
                failure = Optional.of(String.valueOf(e.getMessage()));
            }
        });
    }

    /** The step begins once more after this call, when any that is under way has ended. */
    void send() {
        thread.execute(guarded);
    }

    /** Of the last that ended. */
    Optional<String> failure() {
        return failure;
    }
}
