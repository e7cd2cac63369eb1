package io.foreflow.agent.frameworks.files;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A local directory or a log directory. It has threads of its own, so that its disk's trouble reaches no other. */
public final class Volume {
    private static final Duration LOG_REVIEW_PERIOD = Duration.ofSeconds(30);

    private final Path root;
    private final int number;
    private final Supplier<TreeWatcher> newWatcher;
    private final Handoff toLoop;
    private final long startedMillis = System.currentTimeMillis();
    private final TaskFiles taskFiles = new TaskFiles();
    final Lookups lookups;
    private @Nullable TreeWatcher watcher;
    private boolean isTailed;

    Volume(Path root, int number, Lookups lookups, Supplier<TreeWatcher> newWatcher, Executor loop) {
        RegularFile.allowLinksAbove(root);
        this.root = root;
        this.number = number;
        this.lookups = lookups;
        this.newWatcher = newWatcher;
        this.toLoop = new Handoff(loop);
    }

    public Path root() {
        return root;
    }

    /** Its place among the disks, or among the log directories. */
    public int number() {
        return number;
    }

    /** Whether the file was written before this agent started. Not for the loop. */
    public boolean isOld(Path file) {
        return file.toFile().lastModified() < startedMillis;
    }

    public TaskFiles taskFiles() {
        return taskFiles;
    }

    /** For the loop to call. It starts when it is first asked for. */
    public TreeWatcher watcher() {
        if (watcher == null) {
            watcher = newWatcher.get();
        }
        return watcher;
    }

    /** For the watcher's thread to call. It waits while the loop is behind. */
    public void onLoop(Runnable task) {
        toLoop.execute(task);
    }

    /** A lookup has found this file. Its deletion may have been reported before that, or its directory may have no watch. */
    public void confirm(Path file, Runnable ifGone) {
        if (watcher != null) {
            watcher.follow(file, () -> onLoop(ifGone));
        }
    }

    long rescans() {
        return watcher == null ? 0 : watcher.rescans();
    }

    void close() {
        toLoop.close();
        lookups.close();
        if (watcher != null) {
            watcher.close();
        }
    }

    /** Follows the logs under it. Only the loop may call this. */
    public void tail(LogTailer logs) {
        if (!isTailed) {
            isTailed = true;
            watcher().reviewEvery(LOG_REVIEW_PERIOD);
        }
        watcher().watch(root, TreeWatcher.Writes.ALL, logs);
    }
}
