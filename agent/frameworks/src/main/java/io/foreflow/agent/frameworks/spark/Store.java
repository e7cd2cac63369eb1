package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.frameworks.files.OutputTable;
import io.foreflow.agent.frameworks.files.Part;
import io.foreflow.agent.frameworks.files.Quota;
import io.foreflow.agent.frameworks.files.TreeWatcher;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.common.plan.Observer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One executor's {@code blockmgr-*} directories, and the outputs in them. The event loop owns it. */
final class Store {
    /** A file that has been read. */
    record Found(Path path, ShuffleFile name, Part part) {}

    final ExecutorId executor;
    final Reducers maps;
    final OutputTable<OutputId> outputs;

    /** Those that are on the host's disks. One that seems deleted stays, since a request may yet find files there. */
    final Map<Path, Volume> directories = new HashMap<>();

    /** What goes on when the search for its directories ends. Empty unless there is one. */
    final List<Runnable> awaitingSearch = new ArrayList<>();

    /** Without one, its directories are guesses. */
    @Nullable
    Listing listing;

    final SearchPause searchPause = new SearchPause();

    private final Applications applications;
    private final Quota quota;
    private final Map<Path, Runnable> watches = new HashMap<>();
    private int listingBytes;

    /** So that the outputs in a subdirectory share its path. */
    private final Map<Part, Part> places = new Recent<>(1024);

    private volatile boolean closed;

    Store(ExecutorId executor, Applications applications, ShuffleNames shuffles, Quota quota, Observer observer) {
        this.executor = executor;
        this.applications = applications;
        this.maps = applications.retain(executor.application());
        this.quota = quota;
        this.outputs = new OutputTable<>(
                id -> executor.application(),
                (id, index, data) -> {
                    var output =
                            new SparkOutput(shuffles.of(executor.application(), id.shuffle()), id, this, index, data);
                    maps.written(id.shuffle(), output);
                    return output;
                },
                quota,
                observer);
    }

    /** Returns false if the application has no room for it. */
    boolean keep(Listing next) {
        int bytes = Listing.heapBytes(next.directories());
        boolean fits = quota.keepText(executor.application(), listingBytes, bytes);
        listingBytes = fits ? bytes : 0;
        listing = fits ? next : null;
        return fits;
    }

    /** Not for the loop. Empty if the file is not what its name says. */
    Optional<Found> read(Volume disk, Path path, ShuffleFile name, boolean mayBeOld) {
        Part.Data place = new Part.Data(disk.number(), Objects.requireNonNull(path.getParent()));
        Optional<? extends Part> part = name.kind() == Part.Kind.DATA
                ? Optional.of(place)
                : IndexFile.read(path, quota.roomFor(executor.application()))
                        .map(offsets -> new Part.Index(offsets, mayBeOld && disk.isOld(path), place));
        return part.map(found -> new Found(path, name, found));
    }

    void add(Found found) {
        if (!closed) {
            Part part = found.part();
            outputs.add(found.name().output(), part instanceof Part.Data place ? shared(place) : part);
        }
    }

    Part.Data shared(Part.Data place) {
        return (Part.Data) places.computeIfAbsent(place, same -> same);
    }

    void remove(ShuffleFile name) {
        if (outputs.get(name.output()) != null) {
            maps.removed(name.output().shuffle());
        }
        outputs.remove(name.output(), name.kind());
    }

    /** Watches those of its directories that are not watched yet. {@code ended} hears when the last has been deleted. */
    void watch(Consumer<Store> ended) {
        directories.forEach((path, disk) -> watches.computeIfAbsent(
                path, key -> disk.watcher().watch(path, TreeWatcher.Writes.NONE, new Watch(path, disk, ended))));
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        applications.release(executor.application());
        quota.keepText(executor.application(), listingBytes, 0);
        watches.values().forEach(Runnable::run);
        watches.clear();
        directories.clear();
        outputs.clear();
    }

    boolean isClosed() {
        return closed;
    }

    /** Runs on the disk's watcher thread. Spark renames both files into place once they are whole. */
    private final class Watch implements TreeWatcher.Listener {
        private final Path root;
        private final Volume disk;
        private final Consumer<Store> ended;

        /** Of the disk, when the directory was last found on it. */
        private Optional<Object> identity = Optional.empty();

        Watch(Path root, Volume disk, Consumer<Store> ended) {
            this.root = root;
            this.disk = disk;
            this.ended = ended;
        }

        @Override
        public boolean wants(List<String> directory, String name) {
            return directory.isEmpty()
                    ? BlockPaths.isSubdirectory(name)
                    : directory.size() == 1 && ShuffleFile.parse(name) != null;
        }

        @Override
        public String applicationAt(List<String> directory) {
            return executor.application();
        }

        @Override
        public void named(Path directory, String name, boolean exists) {
            if (maps.usesAgent() && !TaskFileNames.note(disk.taskFiles(), directory, name, exists)) {
                quota.limits().add(executor.application(), Limit.TASK_FILES);
            }
        }

        @Override
        public boolean expectsOldFiles() {
            return true;
        }

        @Override
        public boolean appeared(Path file, boolean old) {
            ShuffleFile name = ShuffleFile.parse(file.getFileName().toString());
            Optional<Found> found = name == null || closed || !outputs.admits(name.output())
                    ? Optional.empty()
                    : read(disk, file, name, old);
            found.ifPresent(part -> disk.onLoop(() -> add(part)));
            return found.isPresent();
        }

        @Override
        public void removed(Path file) {
            ShuffleFile name = ShuffleFile.parse(file.getFileName().toString());
            if (name != null && !closed) {
                disk.onLoop(() -> remove(name));
            }
        }

        @Override
        public void rootFound() {
            identity = disk.identity();
        }

        /** It has been deleted only if its disk is there to say so. */
        @Override
        public void rootMissing() {
            Optional<Object> now = disk.identity();
            if (now.isEmpty() || !now.equals(identity.or(() -> now)) || !Files.notExists(root)) {
                return;
            }
            disk.onLoop(() -> {
                Runnable watch = watches.remove(root);
                if (watch != null) {
                    watch.run();
                    if (watches.isEmpty()) {
                        ended.accept(Store.this);
                    }
                }
            });
        }
    }
}
