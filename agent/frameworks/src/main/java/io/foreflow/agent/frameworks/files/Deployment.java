package io.foreflow.agent.frameworks.files;

import io.foreflow.linux.Libc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where this host's jobs keep their files and logs, whichever frameworks they run. Adapters reach files only through
 * it. The event loop owns it.
 */
public final class Deployment implements AutoCloseable {
    /** A request whose file exists may wait for three lookups in a row, and must not wait for 5 s in all. */
    private static final Duration LOOKUP_LIMIT = Duration.ofMillis(1500);

    /** About 100 MB. An executor has 64 on each disk, and a MapReduce output has one or two. */
    private static final int SUBDIRECTORIES_MAX = 131_072;

    /** Two for each map output that the {@link Quota} allows, and the launch scripts beside them. */
    private static final int FILES_MAX = 500_000;

    /** Of logs that were written to in the last half hour, and of their directories. */
    private static final int LOGS_MAX = 32_768;

    /** Running maps fill a small page cache until the agent hears of their files. */
    private static final long OUTPUTS_GATHER_NANOS = 15_000_000;

    private final List<Volume> disks;
    private final List<Volume> logs;
    private final Quota quota;

    /** Apart, so that maps' many files neither delay the news of a reducer nor take the room for its log. */
    private final Events diskEvents = new Events(SUBDIRECTORIES_MAX, FILES_MAX);

    private final Events logEvents = new Events(LOGS_MAX, LOGS_MAX);

    Deployment(List<Path> disks, List<Path> logs, Executor loop, Quota quota, Function<Path, Lookups> lookups) {
        Libc.load();
        this.disks = volumes(disks, diskEvents, lookups, loop);
        this.logs = volumes(logs, logEvents, lookups, loop);
        this.quota = quota;
    }

    /** Never reads on the loop, and bounds what it remembers. */
    public static Deployment offLoop(List<Path> disks, List<Path> logs, Executor loop, Quota quota) {
        return new Deployment(disks, logs, loop, quota, root -> new LookupPool(root.toString(), loop, LOOKUP_LIMIT)
                .probing(new BlockDevice(root)::awaitProgress));
    }

    public List<Volume> disks() {
        return disks;
    }

    public List<Volume> logs() {
        return logs;
    }

    public Quota quota() {
        return quota;
    }

    public LimitsReached limits() {
        return quota.limits();
    }

    /**
     * Reads on all of these volumes at once. {@code each} hears of those that answer in time, as they do, and then
     * {@code done} runs. Both run on the loop, perhaps before this returns.
     */
    public static <T> void lookUp(
            Collection<Volume> volumes, Function<Volume, T> read, BiConsumer<Volume, T> each, Runnable done) {
        AtomicInteger awaited = new AtomicInteger(volumes.size());
        if (volumes.isEmpty()) {
            done.run();
        }
        for (Volume volume : volumes) {
            volume.lookups.run(() -> read.apply(volume), found -> {
                found.ifPresent(result -> each.accept(volume, result));
                if (awaited.decrementAndGet() == 0) {
                    done.run();
                }
            });
        }
    }

    /** Says which disk a path is on. Spark names its directories with all links resolved, and the settings may not. */
    public void locate(Path path, Consumer<Volume> found, Runnable onNone) {
        Optional<Volume> plain = disks.stream()
                .filter(disk -> path.normalize().startsWith(disk.root()))
                .max(Comparator.comparingInt(disk -> disk.root().getNameCount()));
        if (plain.isPresent()) {
            found.accept(plain.get());
        } else {
            locateReal(path.normalize(), found, onNone);
        }
    }

    /** Follows symbolic links, and so is not for the loop. Empty if there is no such file. */
    public static Optional<Path> real(Path path) {
        try {
            return Optional.of(path.toRealPath());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** See {@link io.foreflow.agent.frameworks.Adapter#gatherFor}. */
    public void gatherFor(long nanos) {
        diskEvents.started().ifPresent(inotify -> inotify.gatherFor(OUTPUTS_GATHER_NANOS));
        logEvents.started().ifPresent(inotify -> inotify.gatherFor(nanos));
    }

    /** How often a directory was listed again because its events were lost. */
    public long rescans() {
        return all().mapToLong(Volume::rescans).sum();
    }

    @Override
    public void close() {
        all().forEach(Volume::close);
        diskEvents.started().ifPresent(Inotify::close);
        logEvents.started().ifPresent(Inotify::close);
    }

    private void locateReal(Path path, Consumer<Volume> found, Runnable onNone) {
        AtomicInteger holders = new AtomicInteger();
        lookUp(
                disks,
                disk -> real(disk.root()).filter(path::startsWith).isPresent(),
                (disk, holds) -> {
                    if (holds && holders.incrementAndGet() == 1) {
                        found.accept(disk);
                    }
                },
                () -> {
                    if (holders.get() == 0) {
                        onNone.run();
                    }
                });
    }

    private Stream<Volume> all() {
        return Stream.concat(disks.stream(), logs.stream());
    }

    private List<Volume> volumes(List<Path> roots, Events events, Function<Path, Lookups> lookups, Executor loop) {
        return IntStream.range(0, roots.size())
                .mapToObj(number -> {
                    Path root = roots.get(number).toAbsolutePath();
                    return new Volume(
                            root,
                            number,
                            roots.size(),
                            lookups.apply(root),
                            () -> events.newWatcher(roots.size()),
                            loop);
                })
                .toList();
    }

    /** The kernel's news for some of the volumes. It is opened when the first is watched. */
    private final class Events {
        private final int subdirectoriesMax;
        private final Shares files;
        private @Nullable Inotify inotify;

        Events(int subdirectoriesMax, int filesMax) {
            this.subdirectoriesMax = subdirectoriesMax;
            this.files = new Shares(filesMax, application -> limits().add(application, Limit.FILES));
        }

        Optional<Inotify> started() {
            return Optional.ofNullable(inotify);
        }

        /** A watcher can make room only among its own directories, so each has an equal part. */
        TreeWatcher newWatcher(int watchers) {
            if (inotify == null) {
                inotify = new Inotify();
            }
            Shares subdirectories = new Shares(
                    subdirectoriesMax / watchers, application -> limits().add(application, Limit.DIRECTORIES));
            return new TreeWatcher(inotify, subdirectories, files);
        }
    }
}
