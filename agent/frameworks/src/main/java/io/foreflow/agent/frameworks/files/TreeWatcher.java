package io.foreflow.agent.frameworks.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the files under some directories, on a thread of its own. Events only make it quick: each new directory is
 * listed once it is registered, a directory whose events were lost is listed again, and one that cannot be registered
 * is polled.
 */
public final class TreeWatcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TreeWatcher.class);
    private static final long POLL_MILLIS = 200;

    /** Called on the watcher's thread, which it may block. */
    public interface Listener {
        /** Whether a file or directory matters, given its path from the root. */
        boolean wants(Path relative);

        /** Whether a directory that matters need not be watched for now. Each {@linkplain #reviewEvery review} asks again. */
        default boolean isDormant(Path root, Path directory) {
            return false;
        }

        /** A file is old if it was there before the watch began. */
        void appeared(Path file, boolean old);

        /** The file may have been written to. Only a watcher that follows writes says so. */
        default void written(Path file) {}

        void removed(Path file);

        /** Ends the watch on this root. */
        void rootRemoved(Path root);
    }

    private static final class Directory {
        final Path root;
        final Path path;
        final Listener listener;
        final Set<String> files = new HashSet<>();
        final Map<String, Directory> children = new HashMap<>();

        @Nullable
        WatchKey key;

        Directory(Path root, Path path, Listener listener) {
            this.root = root;
            this.path = path;
            this.listener = listener;
        }
    }

    private final boolean followsWrites;
    private final WatchService service;
    private final ScheduledExecutorService worker;
    private final Map<WatchKey, Directory> registered = new ConcurrentHashMap<>();
    private final Set<Directory> polled = new HashSet<>();
    private final AtomicLong rescans = new AtomicLong();

    public TreeWatcher(String threadName, boolean followsWrites) {
        this.followsWrites = followsWrites;
        try {
            service = FileSystems.getDefault().newWatchService();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot watch files; raise fs.inotify.max_user_instances", e);
        }
        DefaultThreadFactory threads = new DefaultThreadFactory(threadName, true);
        worker = Executors.newSingleThreadScheduledExecutor(threads);
        worker.scheduleWithFixedDelay(() -> guarded(this::poll), POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
        threads.newThread(this::awaitEvents).start();
    }

    /** Any thread may call this. A root that does not exist yet is waited for. */
    public void watch(Path root, Listener listener) {
        submit(() -> open(new Directory(root, root, listener), true));
    }

    /** From now on, lets go of directories that have become dormant, and takes up those that have woken. */
    public void reviewEvery(Duration period) {
        worker.scheduleWithFixedDelay(
                () -> guarded(this::review), period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** How often a directory was listed again because its events were lost. */
    public long rescans() {
        return rescans.get();
    }

    /** How many directories the kernel is watching for it. */
    int watches() {
        return registered.size();
    }

    @Override
    public void close() {
        worker.shutdownNow();
        try {
            service.close();
        } catch (IOException e) {
            LOG.debug("closing a watch service failed", e);
        }
    }

    private void awaitEvents() {
        try {
            while (true) {
                // A key is not signalled again until it is reset, which bounds the worker's queue.
                WatchKey key = service.take();
                submit(() -> drain(key));
            }
        } catch (ClosedWatchServiceException | InterruptedException e) {
            LOG.trace("stopped watching", e);
        }
    }

    private void submit(Runnable task) {
        try {
            worker.execute(() -> guarded(task));
        } catch (RejectedExecutionException e) {
            LOG.trace("already closed", e);
        }
    }

    private void guarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            if (!worker.isShutdown()) {
                LOG.error("watching files failed", e);
            }
        }
    }

    private void drain(WatchKey key) {
        Directory directory = registered.get(key);
        List<WatchEvent<?>> events = key.pollEvents();
        boolean valid = key.reset();
        if (directory == null) {
            return;
        }
        for (WatchEvent<?> event : events) {
            if (event.kind() == StandardWatchEventKinds.OVERFLOW) {
                rescans.incrementAndGet();
                list(directory, false);
            } else if (event.kind() == StandardWatchEventKinds.ENTRY_DELETE) {
                lose(directory, event.context().toString());
            } else {
                find(directory, event.context().toString(), false);
            }
        }
        if (!valid && directory.path.equals(directory.root)) {
            forget(directory);
            directory.listener.rootRemoved(directory.root);
        }
    }

    private void poll() {
        for (Directory directory : List.copyOf(polled)) {
            if (polled.remove(directory)) {
                open(directory, false);
            }
        }
    }

    private void review() {
        Stream.concat(registered.values().stream(), polled.stream())
                .filter(directory -> directory.path.equals(directory.root))
                .toList()
                .forEach(this::review);
    }

    private void review(Directory directory) {
        for (Map.Entry<String, Directory> child : Map.copyOf(directory.children).entrySet()) {
            if (directory.listener.isDormant(directory.root, child.getValue().path)) {
                lose(directory, child.getKey());
            } else {
                review(child.getValue());
            }
        }
        list(directory, true);
    }

    private void open(Directory directory, boolean old) {
        List<WatchEvent.Kind<?>> kinds =
                new ArrayList<>(List.of(StandardWatchEventKinds.ENTRY_CREATE, StandardWatchEventKinds.ENTRY_DELETE));
        if (followsWrites) {
            kinds.add(StandardWatchEventKinds.ENTRY_MODIFY);
        }
        try {
            directory.key = directory.path.register(service, kinds.toArray(WatchEvent.Kind<?>[]::new));
            registered.put(directory.key, directory);
        } catch (IOException e) {
            polled.add(directory);
        }
        // Whatever was created before the registration raised no event.
        list(directory, old);
    }

    private void list(Directory directory, boolean old) {
        Set<String> present = new HashSet<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory.path)) {
            entries.forEach(entry -> present.add(entry.getFileName().toString()));
        } catch (IOException | DirectoryIteratorException e) {
            LOG.trace("{} cannot be listed, and counts as empty", directory.path, e);
        }
        Stream.concat(directory.files.stream(), directory.children.keySet().stream())
                .filter(name -> !present.contains(name))
                .toList()
                .forEach(name -> lose(directory, name));
        present.forEach(name -> find(directory, name, old));
    }

    private void find(Directory directory, String name, boolean old) {
        Path path = directory.path.resolve(name);
        Directory known = directory.children.get(name);
        if (known != null && known.key != null && !known.key.isValid()) {
            // It was deleted and made again, and the deletion's event was lost.
            lose(directory, name);
            known = null;
        }
        if (directory.files.contains(name)) {
            if (followsWrites) {
                directory.listener.written(path);
            }
        } else if (known == null && directory.listener.wants(directory.root.relativize(path))) {
            if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                if (!directory.listener.isDormant(directory.root, path)) {
                    Directory child = new Directory(directory.root, path, directory.listener);
                    directory.children.put(name, child);
                    open(child, old);
                }
            } else if (Files.isRegularFile(path)) {
                directory.files.add(name);
                directory.listener.appeared(path, old);
            }
        }
    }

    private void lose(Directory directory, String name) {
        Path path = directory.path.resolve(name);
        Directory child = directory.children.remove(name);
        if (child != null) {
            forget(child);
        } else if (directory.files.remove(name) || directory.listener.wants(directory.root.relativize(path))) {
            // The listener may have come upon a file by itself before this thread did.
            directory.listener.removed(path);
        }
    }

    private void forget(Directory directory) {
        polled.remove(directory);
        if (directory.key != null) {
            registered.remove(directory.key);
            directory.key.cancel();
        }
        directory.children.values().forEach(this::forget);
        directory.files.forEach(name -> directory.listener.removed(directory.path.resolve(name)));
    }
}
