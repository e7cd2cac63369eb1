package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.DiskLocator;
import io.foreflow.agent.frameworks.files.LogTailer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds an executor's directories and files. Every method reads the file system, so none is for the event loop. */
final class Discovery {
    private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);

    /** As deep as YARN puts them: {@code usercache/USER/appcache/APPLICATION/blockmgr-*}. */
    private static final int DEPTH_MAX = 5;

    private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]{0,200}");

    /**
     * Where an executor's files may be.
     *
     * @param logged its own list of its directories, or none
     * @param holders failing that, the directories that hold a wanted file, by the position that the file's name gives.
     *     Other applications may have files of the same names
     */
    record Leads(List<Store.Directory> logged, Map<Integer, List<Store.Directory>> holders) {
        static final Leads NONE = new Leads(List.of(), Map.of());
    }

    private final List<Path> logs;
    private final DiskLocator disks;

    Discovery(List<Path> logs, DiskLocator disks) {
        this.logs = logs;
        this.disks = disks;
    }

    /** Says which disk each directory is on. Empty unless all are on the configured ones. */
    List<Store.Directory> onDisks(List<String> paths) {
        List<Store.Directory> listed = new ArrayList<>();
        for (String text : paths) {
            Path path;
            try {
                path = Path.of(text);
            } catch (InvalidPathException e) {
                return List.of();
            }
            OptionalInt disk = disks.holding(path);
            if (disk.isEmpty()) {
                if (Files.exists(path)) {
                    LOG.warn("{} is on none of framework.disks, so its executor's fetches pass unmanaged", path);
                }
                return List.of();
            }
            listed.add(new Store.Directory(path, disk.getAsInt()));
        }
        return listed;
    }

    /** For an executor that was never seen to start. */
    Leads search(ExecutorId executor, BlockDirectories layout, List<String> fileNames) {
        List<Store.Directory> logged = readLogs(executor);
        if (!logged.isEmpty()) {
            return new Leads(logged, Map.of());
        }
        List<Store.Directory> all = IntStream.range(0, disks.roots().size())
                .boxed()
                .flatMap(disk -> blockManagers(disks.roots().get(disk), DEPTH_MAX).stream()
                        .map(path -> new Store.Directory(path, disk)))
                .toList();
        Map<Integer, List<Store.Directory>> holders = new HashMap<>();
        for (String name : fileNames) {
            holders.computeIfAbsent(layout.directoryOf(name), position -> {
                List<Store.Directory> expected = those(all, path -> Files.exists(layout.resolve(path, name)));
                return expected.isEmpty()
                        ? those(all, path -> find(path, layout, name).isPresent())
                        : expected;
            });
        }
        return new Leads(List.of(), holders);
    }

    /** Looks where the layout says, and then in every other subdirectory, since the layout may be a guess. */
    static Optional<Path> find(Path directory, BlockDirectories layout, String fileName) {
        return Optional.of(layout.resolve(directory, fileName))
                .filter(Files::exists)
                .or(() -> subdirectories(directory).stream()
                        .map(subdirectory -> subdirectory.resolve(fileName))
                        .filter(Files::exists)
                        .findAny());
    }

    private List<Store.Directory> readLogs(ExecutorId executor) {
        Map<ExecutorId, List<String>> started = new HashMap<>();
        // The name came over the network, and must not lead out of the log directories.
        if (PLAIN_NAME.matcher(executor.application()).matches()) {
            logs.stream()
                    .flatMap(root -> subdirectories(root.resolve(executor.application())).stream())
                    .map(container -> container.resolve(ExecutorLog.FILE_NAME))
                    .forEach(log -> LogTailer.readHead(log, new ExecutorLog(log, started::put, line -> {})));
        }
        return onDisks(started.getOrDefault(executor, List.of()));
    }

    private static List<Store.Directory> those(List<Store.Directory> directories, Predicate<Path> fits) {
        return directories.stream()
                .filter(directory -> fits.test(directory.path()))
                .toList();
    }

    private static List<Path> blockManagers(Path directory, int depth) {
        if (String.valueOf(directory.getFileName()).startsWith("blockmgr-")) {
            return List.of(directory);
        }
        return depth == 0
                ? List.of()
                : subdirectories(directory).stream()
                        .flatMap(child -> blockManagers(child, depth - 1).stream())
                        .toList();
    }

    private static List<Path> subdirectories(Path directory) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(Files::isDirectory).toList();
        } catch (IOException | UncheckedIOException e) {
            LOG.trace("{} cannot be listed", directory, e);
            return List.of();
        }
    }
}
