package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The top of a tree that a {@link TreeWatcher} follows, whose thread owns it. It may be missing, or parked. */
final class WatchedRoot {
    final TreeWatcher watcher;
    final Path path;
    final TreeWatcher.Writes writes;
    final TreeWatcher.Listener listener;

    /** Empty for a root that applications share, which is never parked. */
    final String application;

    @Nullable
    WatchedDirectory directory;

    boolean isParked;

    /** Those that were taken when it was parked. */
    final List<Path> parkedFiles = new ArrayList<>();

    /** The latest time of modification that was seen under it. */
    long modifiedMillis;

    WatchedRoot(TreeWatcher watcher, Path path, TreeWatcher.Writes writes, TreeWatcher.Listener listener) {
        this.watcher = watcher;
        this.path = path;
        this.writes = writes;
        this.listener = listener;
        this.application = listener.applicationAt(List.of());
    }

    void check(boolean old) {
        BasicFileAttributes found = TreeWatcher.attributesOf(path);
        if (directory != null && (found == null || !directory.isStill(found))) {
            end();
        }
        if (found == null) {
            listener.rootMissing();
        } else if (directory == null && !isParked) {
            directory = new WatchedDirectory(this, path, List.of(), found);
            listener.rootFound();
            directory.open(old || listener.expectsOldFiles());
        }
    }

    void end() {
        if (directory != null) {
            directory.forget(listener::removed);
            directory = null;
        }
        parkedFiles.forEach(listener::removed);
        parkedFiles.clear();
    }

    void park(WatchedDirectory top) {
        long modified = sumOfTimes();
        top.forget(parkedFiles::add);
        directory = null;
        isParked = true;
        watcher.parked.add(this, () -> {
            if (sumOfTimes() != modified) {
                wake();
            }
            return isParked;
        });
    }

    void wake() {
        isParked = false;
        watcher.parked.remove(this);
        check(false);
        parkedFiles.forEach(file -> watcher.followLoosely(file, () -> listener.removed(file)));
        parkedFiles.clear();
    }

    /** Whether the file is taken, so that its going will be heard of. */
    boolean holds(Path file) {
        WatchedDirectory holder = file.startsWith(path) ? directory : null;
        for (int step = path.getNameCount(); holder != null && step < file.getNameCount() - 1; step++) {
            holder = holder.children.get(file.getName(step).toString());
        }
        return holder != null && holder.identityByFile.containsKey(String.valueOf(file.getFileName()));
    }

    /** Changes when a name comes or goes in any subdirectory, even if the clock has been set back. */
    private long sumOfTimes() {
        try (Stream<Path> children = Files.list(path)) {
            return children.filter(child -> listener.wants(List.of(), String.valueOf(child.getFileName())))
                    .flatMap(child -> Stream.ofNullable(TreeWatcher.attributesOf(child, LinkOption.NOFOLLOW_LINKS)))
                    .mapToLong(found -> found.lastModifiedTime().to(TimeUnit.NANOSECONDS))
                    .sum();
        } catch (IOException | UncheckedIOException e) {
            return 0;
        }
    }
}
