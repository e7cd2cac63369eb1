package io.foreflow.agent.frameworks.files;

import io.foreflow.common.model.Names;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One directory that a {@link TreeWatcher} follows. The watcher's thread owns it, but for the events that it is told. */
final class WatchedDirectory implements Inotify.Subscriber {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedDirectory.class);

    /** Of one directory. With more changes waiting, it is listed again instead. */
    private static final int CHANGES_MAX = 512;

    /** When the kernel has no watch left, a root that was written to this lately is better polled than parked. */
    private static final long BUSY_MILLIS = 60_000;

    private final TreeWatcher watcher;
    final WatchedRoot root;
    final Path path;
    final List<String> fromRoot;
    final String application;
    final int identity;
    final Object2IntMap<String> identityByFile = new Object2IntOpenHashMap<>(2);
    final Map<String, WatchedDirectory> children = new HashMap<>(2);

    @Nullable
    Runnable subscription;

    boolean forgotten;
    volatile boolean unwatched;

    /** These two are guarded by this. A look at them is queued whenever there is something in either. */
    private Set<String> changes = new LinkedHashSet<>();

    private boolean incomplete;

    WatchedDirectory(WatchedRoot root, Path path, List<String> fromRoot, BasicFileAttributes attributes) {
        this.watcher = root.watcher;
        this.root = root;
        this.path = path;
        this.fromRoot = fromRoot;
        this.application = root.listener.applicationAt(fromRoot);
        this.identity = identityOf(attributes);
    }

    @Override
    public synchronized boolean changed(String name, boolean exists) {
        root.listener.named(path, name, exists);
        if (!root.listener.wants(fromRoot, name)) {
            return false;
        } else if (changes.size() == CHANGES_MAX) {
            eventsLost();
        } else {
            queueLook();
            changes.add(name);
        }
        return true;
    }

    @Override
    public synchronized void eventsLost() {
        queueLook();
        incomplete = true;
    }

    @Override
    public void watchEnded() {
        unwatched = true;
        // Its parent hears of a subdirectory, unless that was made again and given the same inode meanwhile.
        watcher.execute(() -> {
            if (!forgotten && fromRoot.isEmpty()) {
                root.check(false);
            } else if (!forgotten) {
                watcher.polled.add(this);
            }
        });
    }

    boolean isStill(BasicFileAttributes found) {
        return !unwatched && found.isDirectory() && identityOf(found) == identity;
    }

    void open(boolean old) {
        if (forgotten) {
            return;
        }
        unsubscribe();
        // Before subscribing, since the new watch can end at once.
        unwatched = false;
        try {
            subscription = watcher.inotify.subscribe(path, root.writes.mask, this);
            watcher.watches.incrementAndGet();
        } catch (IOException e) {
            if (Inotify.isOutOfWatches(e)) {
                long idleBeforeMillis = System.currentTimeMillis() - BUSY_MILLIS;
                watcher.parkQuietest(other -> other != root && other.modifiedMillis < idleBeforeMillis);
            }
            watcher.polled.add(this);
        }
        // Whatever was created before the registration raised no event.
        list(old);
    }

    void review() {
        for (Map.Entry<String, WatchedDirectory> child : Map.copyOf(children).entrySet()) {
            if (root.listener.isDormant(root.path, child.getValue().path)) {
                lose(child.getKey());
            } else {
                child.getValue().review();
            }
        }
        list(true);
    }

    void forget(Consumer<Path> eachFile) {
        forgotten = true;
        watcher.subdirectories.give(application, fromRoot.isEmpty() ? 0 : 1);
        watcher.files.give(application, identityByFile.size());
        watcher.polled.remove(this);
        watcher.cramped.remove(this);
        unsubscribe();
        children.values().forEach(child -> child.forget(eachFile));
        identityByFile.keySet().forEach(name -> eachFile.accept(path.resolve(name)));
    }

    private void unsubscribe() {
        if (subscription != null) {
            subscription.run();
            subscription = null;
            watcher.watches.decrementAndGet();
        }
    }

    private void queueLook() {
        if (changes.isEmpty() && !incomplete) {
            watcher.execute(this::lookAtChanges);
        }
    }

    private void lookAtChanges() {
        Set<String> names;
        boolean all;
        synchronized (this) {
            names = changes;
            all = incomplete;
            changes = new LinkedHashSet<>();
            incomplete = false;
        }
        if (!forgotten) {
            names.forEach(name -> lookAt(name, false));
            if (all) {
                watcher.rescans.incrementAndGet();
                list(false);
            }
        }
    }

    private void list(boolean old) {
        Set<String> missing = new HashSet<>(identityByFile.keySet());
        missing.addAll(children.keySet());
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                root.listener.named(path, name, true);
                if (root.listener.wants(fromRoot, name)) {
                    missing.remove(name);
                    lookAt(name, old);
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.trace("{} cannot be listed, and counts as empty until it can", Names.printable(path.toString()));
            if (subscription != null) {
                listLater();
            }
        }
        missing.forEach(this::lose);
    }

    private void lookAt(String name, boolean old) {
        Path entry;
        try {
            entry = path.resolve(name);
        } catch (InvalidPathException e) {
            // Its name is not in this machine's charset.
            return;
        }
        BasicFileAttributes found = TreeWatcher.attributesOf(entry, LinkOption.NOFOLLOW_LINKS);
        WatchedDirectory child = children.get(name);
        boolean taken = identityByFile.containsKey(name);
        if (found == null) {
            lose(name);
        } else if (taken && found.isRegularFile() && identityOf(found) == identityByFile.getInt(name)) {
            root.listener.written(entry);
        } else if (child == null || !child.isStill(found)) {
            if (taken || child != null) {
                lose(name);
            }
            take(name, entry, found, old);
        }
    }

    private void take(String name, Path entry, BasicFileAttributes found, boolean old) {
        root.modifiedMillis =
                Math.max(root.modifiedMillis, found.lastModifiedTime().toMillis());
        if (found.isRegularFile()) {
            takeFile(name, entry, found, old);
        } else if (found.isDirectory() && !root.listener.isDormant(root.path, entry)) {
            List<String> steps =
                    Stream.concat(fromRoot.stream(), Stream.of(name)).toList();
            WatchedDirectory child = new WatchedDirectory(root, entry, steps, found);
            if (watcher.takeShare(child)) {
                children.put(name, child);
                if (root.application.isEmpty()) {
                    // Behind what is waiting, so that one application's large tree does not hold up the others.
                    watcher.execute(() -> child.open(old));
                } else {
                    // At once, or the root could be parked with its files unread.
                    child.open(old);
                }
            } else {
                passOver(watcher.subdirectories, child.application);
            }
        }
    }

    private void takeFile(String name, Path entry, BasicFileAttributes found, boolean old) {
        if (!watcher.files.tryTake(application)) {
            passOver(watcher.files, application);
            return;
        }
        try {
            if (root.listener.appeared(entry, old)) {
                identityByFile.put(name, identityOf(found));
            }
        } finally {
            watcher.files.give(application, identityByFile.containsKey(name) ? 0 : 1);
        }
    }

    private void passOver(Shares lacking, String whose) {
        lacking.ranShort(whose);
        listLater();
    }

    private void listLater() {
        watcher.cramped.add(this, () -> {
            list(true);
            return false;
        });
    }

    private void lose(String name) {
        WatchedDirectory child = children.remove(name);
        if (child != null) {
            child.forget(root.listener::removed);
        } else {
            watcher.files.give(application, identityByFile.containsKey(name) ? 1 : 0);
            identityByFile.removeInt(name);
            // The listener may have come upon the file by itself before this thread did.
            root.listener.removed(path.resolve(name));
        }
    }

    /** From its device and its inode. */
    private static int identityOf(BasicFileAttributes attributes) {
        return Objects.hashCode(attributes.fileKey());
    }
}
