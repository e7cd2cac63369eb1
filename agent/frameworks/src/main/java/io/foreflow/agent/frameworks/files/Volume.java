package io.foreflow.agent.frameworks.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A local directory or a log directory. It has threads of its own, so that its disk's trouble reaches no other. */
public final class Volume {
    private static final Duration LOG_REVIEW_PERIOD = Duration.ofSeconds(30);
    private static final ThreadFactory BACKGROUND = new DefaultThreadFactory("file-search", true);

    private final Path root;
    private final int number;
    private final Supplier<TreeWatcher> newWatcher;
    private final Handoff toLoop;
    private final long startedNanos = System.nanoTime();
    private final TaskFiles taskFiles;
    final Lookups lookups;
    private @Nullable TreeWatcher watcher;
    private boolean isTailed;

    Volume(Path root, int number, int volumes, Lookups lookups, Supplier<TreeWatcher> newWatcher, Executor loop) {
        RegularFile.allowLinksAbove(root);
        this.root = root;
        this.number = number;
        this.taskFiles = new TaskFiles(volumes);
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

    /** Whether the file's age is more than the agent's, which no setting of the clock changes. Not for the loop. */
    public boolean isOld(Path file) {
        long modifiedMillis = file.toFile().lastModified();
        // A date in the future is from before the clock was set back.
        long ageMillis = Math.abs(System.currentTimeMillis() - modifiedMillis);
        return ageMillis > TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos);
    }

    /** Changes when a file system is mounted at the root or above it, or is taken away. Not for the loop. */
    public Optional<Object> identity() {
        return Optional.ofNullable(TreeWatcher.attributesOf(root)).map(BasicFileAttributes::fileKey);
    }

    /** Gives a long read a thread of its own, so that it keeps neither the watcher nor a lookup waiting. */
    public void inBackground(Runnable read) {
        BACKGROUND.newThread(read).start();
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

    /** For any thread but the loop's to call. It waits while the loop is behind. */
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
