package io.foreflow.common;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For periodic tasks. An executor drops one for good, and in silence, at its first exception. */
public final class Chores {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);

    /** One turn of a periodic task. */
    public interface Step {
        void take() throws IOException;
    }

    private Chores() {}

    /** One daemon thread, which starts with its first task. */
    public static ScheduledExecutorService thread(String name) {
        return Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(name, true));
    }

    /** Takes the step, {@link #guarded}, until the thread is shut down. */
    public static void repeat(
            ScheduledExecutorService thread, long firstMillis, long pauseMillis, String what, Step step) {
        thread.scheduleWithFixedDelay(guarded(what, step), firstMillis, pauseMillis, TimeUnit.MILLISECONDS);
    }

    /**
     * The same task, but a failure is logged and not thrown. One that only repeats the last is not logged again.
     *
     * @param what such as "Checking the relay"
     */
    public static Runnable guarded(String what, Step task) {
        return new Runnable() {
            private String lastFailure = "";

            @Override
            public void run() {
                try {
                    task.take();
                    lastFailure = "";
                } catch (IOException | RuntimeException | Error e) {
                    if (!lastFailure.equals(e.toString())) {
                        lastFailure = e.toString();
                        LOG.error("{} failed, and will be tried again", what, e);
                    }
                }
            }
        };
    }
}
