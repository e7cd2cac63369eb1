package io.foreflow.common.settings;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a file read again whenever it changes, on a thread of its own, so that nothing else waits for its disk. */
public final class FileWatch implements AutoCloseable {
    private static final long PERIOD_MILLIS = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);

    private final ScheduledExecutorService thread;
    private final Path file;
    private final String what;
    private volatile String refusal = "";
    private Map<String, Object> taken = Map.of();

    /** @param what names the file's contents in the log, such as "topology" */
    public FileWatch(Path file, String what) {
        this.file = file;
        this.what = what;
        this.thread = Chores.thread(what);
    }

    /** {@code read} throws to refuse the file. */
    public void start(Runnable read) {
        Chores.repeat(thread, PERIOD_MILLIS, PERIOD_MILLIS, "Following " + file, () -> look(read));
    }

    /** Why the file as it is now is being ignored, if it is. */
    public Optional<String> refusal() {
        return Optional.of(refusal).filter(text -> !text.isEmpty());
    }

    /** A file that was refused is read at every look, since the cause may lie outside it. */
    public void look(Runnable read) {
        try {
            Map<String, Object> stamp = Files.readAttributes(file, "unix:ino,ctime,lastModifiedTime,size");
            if (!refusal.isEmpty() || !stamp.equals(taken)) {
                read.run();
                taken = stamp;
                refusal = "";
            }
        } catch (IOException e) {
            refuse(BadInputException.describe(file.toString(), e));
        } catch (RuntimeException e) {
            refuse(e instanceof BadInputException ? e.getMessage() : file + ": " + e);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void refuse(@Nullable String cause) {
        if (!refusal.equals(cause)) {
            refusal = String.valueOf(cause);
            LOG.error("Keeping the earlier {}: {}", what, cause);
        }
    }
}
