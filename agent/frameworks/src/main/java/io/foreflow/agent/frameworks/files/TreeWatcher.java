package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the files under some directories of one disk, on one thread at a time. Events only make it quick: each new
 * directory is listed once it is registered, a directory whose events were lost is listed again, and one that cannot be
 * registered is polled. An event only says which name to look at, so their order does not matter.
 *
 * <p>An executor's directories outlast it, and nothing says that it has gone. So when watches run short, the root that
 * has been quiet for longest is parked: its directories are let go until their times of modification show a change.
 */
public final class TreeWatcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TreeWatcher.class);

    /** No event tells of a file system that is mounted over a root, or of a root that is renamed. */
    private static final long ROOT_CHECK_NANOS = 2_000_000_000L;

    /** Polling pauses for this many times as long as it took, if that is longer than usual. */
    private static final int POLL_REST_FACTOR = 10;

    /** How many of each are looked at in one poll. A parked root takes 64 looks. */
    private static final int LOOSE_FILES_PER_POLL = 512;

    private static final int PARKED_PER_POLL = 2;

    /** Which writes to a file make the watcher look at it. */
    public enum Writes {
        NONE(0),
        FINISHED(Inotify.CLOSE_WRITE),
        ALL(Inotify.MODIFY);

        final int mask;

        Writes(int mask) {
            this.mask = mask;
        }
    }

    /** Called on the watcher's thread, which it may block. */
    public interface Listener {
        /**
         * Whether a name matters, in a directory that does. Any thread may ask, and it must read nothing.
         *
         * @param directory its path from the root, which is empty for the root itself
         */
        boolean wants(List<String> directory, String name);

        /** Whose share a directory and its files take up. It is given as a path from the root. */
        String applicationAt(List<String> directory);

        /**
         * A name has come or gone, or has been listed, whether it matters or not. Any thread may call this, and it must
         * read nothing. A name's going is not always heard of.
         */
        default void named(Path directory, String name, boolean exists) {}

        /** Whether a directory that matters need not be watched for now. Each {@linkplain #reviewEvery review} asks again. */
        default boolean isDormant(Path root, Path directory) {
            return false;
        }

        /**
         * Offers a regular file, which is old if it was there before its root was watched. One that is not taken costs no
         * memory, and is offered again whenever it is looked at.
         */
        boolean appeared(Path file, boolean old);

        /** Whether a root that appears later may be on a disk that has been mounted, and so hold old files. */
        default boolean expectsOldFiles() {
            return false;
        }

        /** A file that was taken may have been written to. */
        default void written(Path file) {}

        /** The file has gone or been replaced. It need not have been taken. */
        void removed(Path file);

        /** The root is there, for the first time or again. */
        default void rootFound() {}

        /** The root is not there, or cannot be looked at. It is waited for until the watch is ended. */
        default void rootMissing() {}
    }

    final Inotify inotify;
    final Shares subdirectories;
    final Shares files;
    private final DiskThreads worker = new DiskThreads("file-watch", 1, Integer.MAX_VALUE);
    private final List<Runnable> endsOfLooks = new CopyOnWriteArrayList<>();
    private final Set<WatchedRoot> roots = new HashSet<>();
    final Set<WatchedDirectory> polled = new HashSet<>();
    final Rota<WatchedRoot> parked = new Rota<>(PARKED_PER_POLL);

    /** Directories with entries that were passed over for lack of room, or after an error. */
    final Rota<WatchedDirectory> cramped = new Rota<>(1);

    /** Files that a listener knows of, and that no watch covers. */
    private final Rota<Path> loose = new Rota<>(LOOSE_FILES_PER_POLL);

    final AtomicLong rescans = new AtomicLong();
    final AtomicInteger watches = new AtomicInteger();
    private long rootsCheckedNanos = System.nanoTime();
    private long restsUntilNanos = System.nanoTime();

    /** Each subdirectory and each file that is remembered takes a share, which bounds the memory of all watchers together. */
    TreeWatcher(Inotify inotify, Shares subdirectories, Shares files) {
        this.files = files;
        this.subdirectories = subdirectories;
        this.inotify = inotify;
        every(DiskRounds.PERIOD, this::poll);
    }

    /** Any thread may call this, and what it returns, which ends the watch. */
    public Runnable watch(Path path, Writes writes, Listener listener) {
        WatchedRoot root = new WatchedRoot(this, path, writes, listener);
        execute(() -> {
            roots.add(root);
            root.check(true);
        });
        return () -> execute(() -> {
            roots.remove(root);
            parked.remove(root);
            root.end();
        });
    }

    /** From now on, lets go of directories that have become dormant, and takes up those that have woken. */
    public void reviewEvery(Duration period) {
        every(period, () -> roots.stream()
                .map(root -> root.directory)
                .filter(Objects::nonNull)
                .forEach(WatchedDirectory::review));
    }

    /** For a file that was found by other means. {@code gone} runs on the watcher's thread, unless a listener is told instead. */
    void follow(Path file, Runnable gone) {
        execute(() -> {
            for (WatchedRoot root : roots) {
                if (root.isParked && file.startsWith(root.path)) {
                    subdirectories.ranShort(root.application);
                    root.wake();
                }
            }
            followLoosely(file, gone);
        });
    }

    /** Runs a task on the watcher's thread, after those that are waiting. */
    void execute(Runnable task) {
        worker.offer(() -> guarded(task));
    }

    /** How often a directory was listed again because its events were lost. */
    long rescans() {
        return rescans.get();
    }

    /** How many directories the kernel is watching for it. */
    int watches() {
        return watches.get();
    }

    @Override
    public void close() {
        endsOfLooks.forEach(Runnable::run);
        worker.close();
    }

    void followLoosely(Path file, Runnable gone) {
        if (isLoose(file, gone)) {
            loose.add(file, () -> isLoose(file, gone));
        }
    }

    private boolean isLoose(Path file, Runnable gone) {
        if (roots.stream().anyMatch(root -> root.holds(file))) {
            return false;
        }
        boolean there = RegularFile.isAt(file);
        if (!there) {
            gone.run();
        }
        return there;
    }

    /** An application makes room at its own cost, or at that of one that holds more. */
    boolean takeShare(WatchedDirectory child) {
        while (!subdirectories.tryTake(child.application)) {
            long held = subdirectories.heldBy(child.application);
            if (!parkQuietest(other -> other != child.root && subdirectories.heldBy(other.application) >= held)) {
                return false;
            }
        }
        return true;
    }

    boolean parkQuietest(Predicate<WatchedRoot> eligible) {
        Optional<WatchedRoot> quietest = roots.stream()
                .filter(root -> root.directory != null && !root.directory.children.isEmpty())
                .filter(root -> !root.application.isEmpty() && eligible.test(root))
                .min(Comparator.comparingLong(root -> root.modifiedMillis));
        quietest.ifPresent(root -> root.park(Objects.requireNonNull(root.directory)));
        return quietest.isPresent();
    }

    private void every(Duration period, Runnable task) {
        AtomicBoolean isWaiting = new AtomicBoolean();
        endsOfLooks.add(DiskRounds.OF_THIS_PROCESS.every(period, () -> {
            if (!isWaiting.getAndSet(true)) {
                worker.runOrOffer(() -> {
                    isWaiting.set(false);
                    guarded(task);
                });
            }
        }));
    }

    private void guarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            if (!worker.isClosed()) {
                LOG.error("Watching files failed", e);
            }
        }
    }

    private void poll() {
        long startedNanos = System.nanoTime();
        if (startedNanos - restsUntilNanos < 0) {
            return;
        }
        try {
            boolean all = startedNanos - rootsCheckedNanos >= ROOT_CHECK_NANOS;
            rootsCheckedNanos = all ? startedNanos : rootsCheckedNanos;
            for (WatchedRoot root : roots) {
                if (all || (root.directory == null && !root.isParked)) {
                    root.check(false);
                }
            }
            for (WatchedDirectory directory : List.copyOf(polled)) {
                polled.remove(directory);
                directory.open(false);
            }
            parked.takeTurn();
            loose.takeTurn();
            if (all) {
                cramped.takeTurn();
            }
        } finally {
            long endedNanos = System.nanoTime();
            restsUntilNanos = endedNanos + POLL_REST_FACTOR * (endedNanos - startedNanos);
        }
    }

    static @Nullable BasicFileAttributes attributesOf(Path path, LinkOption... options) {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class, options);
        } catch (IOException e) {
            return null;
        }
    }
}
