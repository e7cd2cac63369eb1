package io.foreflow.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Writes new shuffle files out and drops them from memory, since an agent holds no request for what is cached. */
final class Cooler implements AutoCloseable {
    private static final String MAKE_COLD = "find \"$0\" -name \"$1\" -newermt '-3 seconds'"
            + " -exec dd of={} oflag=nocache conv=notrunc,nocreat,fdatasync count=0 status=none ';'";

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

    void watch(Path directory, String nameGlob) {
        thread.scheduleWithFixedDelay(() -> makeCold(directory, nameGlob), 0, 50, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static void makeCold(Path directory, String nameGlob) {
        try {
            new ProcessBuilder("sh", "-c", MAKE_COLD, directory.toString(), nameGlob)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
