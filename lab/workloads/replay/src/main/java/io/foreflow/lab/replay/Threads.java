package io.foreflow.lab.replay;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's main thread, and the one that writes and deletes bulk files. A failure on either ends the process. */
final class Threads {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);

    @FunctionalInterface
    interface Work {
        void run() throws IOException;
    }

    private final ScheduledExecutorService main = Executors.newSingleThreadScheduledExecutor();
    private final Executor files = Executors.newSingleThreadExecutor();

    void onMain(long delayNanos, Work work) {
        main.schedule(() -> runOrExit(work), delayNanos, TimeUnit.NANOSECONDS);
    }

    void onFiles(Work work) {
        files.execute(() -> runOrExit(work));
    }

    private static void runOrExit(Work work) {
        try {
            work.run();
        } catch (IOException | RuntimeException e) {
            LOG.error("This host cannot go on", e);
            Runtime.getRuntime().halt(1);
        }
    }
}
