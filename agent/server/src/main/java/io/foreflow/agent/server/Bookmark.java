package io.foreflow.agent.server;

import io.foreflow.common.DiskAccess;
import io.foreflow.common.DurableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps how far the controllers' log had got, so that this host's next agent can show that it has gone back. Only an alert depends
 * on it, so nothing waits for it. The loop owns it.
 */
final class Bookmark {
    static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The state may be on a shuffle's disk, where each save costs a few seeks. */
    private static final long SAVE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(Bookmark.class);

    private final Path file;
    private final Executor disk;
    private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
    private volatile long saved;
    private long savedTerm;
    private long savedNanos;

    /** It blocks, for a second at most. */
    Bookmark(StateDirectory state, Executor disk) {
        this.file = state.directory().resolve("bookmark");
        this.disk = disk;
        try {
            saved = Long.parseLong(
                    DiskAccess.within(1, () -> Files.readString(file)).strip());
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Starting without a bookmark", e);
        }
    }

    /** 0 if there is none. */
    long saved() {
        return saved;
    }

    void saveIfDue(long position, long term, long nowNanos) {
        if (position != saved && saving.isDone() && (term != savedTerm || nowNanos - savedNanos >= SAVE_NANOS)) {
            savedTerm = term;
            savedNanos = nowNanos;
            save(position);
        }
    }

    void save(long position) {
        saving = CompletableFuture.runAsync(() -> write(position), disk);
    }

    private void write(long position) {
        try {
            if (position != saved) {
                DurableFile.write(file, position + "\n");
                saved = position;
            }
        } catch (IOException e) {
            LOG.debug("Cannot save the bookmark", e);
        }
    }
}
