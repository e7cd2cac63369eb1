package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.RegularFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds an executor's directories and files. Every method reads one disk, so none is for the event loop. */
final class Discovery {
    /** As deep as YARN puts them: {@code usercache/USER/appcache/APPLICATION/blockmgr-*}. */
    private static final int DEPTH_MAX = 5;

    private static final int VISITS_MAX = 20_000;
    private static final int NAMES_MAX = 64;
    private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]{0,200}");

    /** YARN's own trees, which are large and hold no block manager. */
    private static final Pattern BARREN = Pattern.compile("filecache|nmPrivate|container_.*|output");

    private Discovery() {}

    /** What the logs under this directory say of an executor that was never seen to start. */
    static List<Listing> logged(Layout layout, Path logs, ExecutorId executor) {
        List<Listing> listings = new ArrayList<>();
        // The name came over the network, and must not lead out of the log directory.
        if (PLAIN_NAME.matcher(executor.application()).matches()) {
            layout.entriesOf(logs, executor.application()).stream()
                    .flatMap(entry -> Directories.in(entry).stream())
                    .map(container -> container.resolve(layout.logName()))
                    .forEach(log -> LogTailer.readHead(
                            log, new ExecutorLog(executor.application(), log, listings::add, line -> {})));
        }
        listings.removeIf(listing -> !listing.executor().equals(executor));
        return listings;
    }

    /**
     * Which block managers on a disk hold each of these files. Other applications may have files of the same names.
     *
     * @param disks how many the host has, of which the executor may have been given only some
     */
    static Map<ShuffleFile, List<Path>> holders(
            Layout layout, Path disk, int disks, String application, List<ShuffleFile> files) {
        Map<ShuffleFile, List<Path>> holders = new HashMap<>();
        for (Path directory : blockManagers(layout, disk, application)) {
            for (int i = 0; i < Math.min(files.size(), NAMES_MAX); i++) {
                ShuffleFile file = files.get(i);
                // Trying every subdirectory of every executor is too slow for more than one output.
                if ((i < 2 ? anywhere(directory, file) : likely(directory, disks, file)).isPresent()) {
                    holders.computeIfAbsent(file, key -> new ArrayList<>()).add(directory);
                }
            }
        }
        return holders;
    }

    /** Looks where the file should be, and then everywhere, since the number of subdirectories may be a guess. */
    static Optional<Path> find(Path directory, BlockPaths paths, ShuffleFile file) {
        return Optional.of(paths.resolve(directory, file.name()))
                .filter(RegularFile::isAt)
                .or(() -> anywhere(directory, file));
    }

    private static Optional<Path> likely(Path directory, int disks, ShuffleFile file) {
        return IntStream.rangeClosed(1, disks)
                .mapToObj(count -> new BlockPaths(count, BlockPaths.DEFAULT_SUBDIRECTORIES))
                .map(paths -> paths.resolve(directory, file.name()))
                .filter(RegularFile::isAt)
                .findAny();
    }

    private static Optional<Path> anywhere(Path directory, ShuffleFile file) {
        return Directories.in(directory).stream()
                .map(subdirectory -> subdirectory.resolve(file.name()))
                .filter(RegularFile::isAt)
                .findAny();
    }

    /** Those on a disk that may be this application's. */
    static List<Path> blockManagers(Layout layout, Path disk, String application) {
        return layout.placesOn(disk, application).stream()
                .flatMap(place -> blockManagersUnder(place, application).stream())
                .toList();
    }

    /** Level by level, so that one job's large tree hides only what is deeper. */
    private static List<Path> blockManagersUnder(Path place, String application) {
        List<Path> found = new ArrayList<>();
        Path root = Deployment.real(place).orElse(place);
        Deque<Path> waiting = new ArrayDeque<>(List.of(root));
        int visits = 0;
        while (!waiting.isEmpty()) {
            Path directory = waiting.remove();
            String name = String.valueOf(directory.getFileName());
            if (name.startsWith("blockmgr-")) {
                found.add(directory);
            } else if (directory.equals(root)
                    || (directory.getNameCount() - root.getNameCount() < DEPTH_MAX
                            && visits < VISITS_MAX
                            && !Listing.isAnothers(root.relativize(directory), application)
                            && !BARREN.matcher(name).matches())) {
                List<Path> children = Directories.in(directory);
                visits += children.size();
                waiting.addAll(children);
            }
        }
        return found;
    }
}
