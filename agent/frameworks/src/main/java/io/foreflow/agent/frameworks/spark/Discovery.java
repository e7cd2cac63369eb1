package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.RegularFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds an executor's directories and files. Every method reads one disk, so none is for the event loop. */
final class Discovery {
    /** As deep as YARN puts them: {@code usercache/USER/appcache/APPLICATION/blockmgr-*}. */
    private static final int DEPTH_MAX = 5;

    private static final int VISITS_MAX = 20_000;
    private static final int NAMES_MAX = 64;
    private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.@-]{0,200}");

    /** YARN's own trees, which are large and hold no block manager. */
    private static final Pattern BARREN = Pattern.compile("filecache|nmPrivate|container_.*|output");

    private Discovery() {}

    /** What the logs under this directory say of an executor that was never seen to start. */
    static Optional<Listing> logged(Layout layout, Path logs, ExecutorId executor) {
        Map<ExecutorId, Listing> latest = new HashMap<>();
        // The name came over the network, and must not lead out of the log directory.
        if (PLAIN_NAME.matcher(executor.application()).matches()) {
            forEachListing(layout, logs, executor.application(), listing -> {
                if (listing.executor().equals(executor)) {
                    latest.merge(executor, listing, Listing::later);
                }
            });
        }
        return Optional.ofNullable(latest.get(executor));
    }

    /** Reads the start of each of the application's logs, however old. */
    static void forEachListing(Layout layout, Path logs, String application, Consumer<Listing> each) {
        for (Path entry : layout.entriesOf(logs, application)) {
            Directories.forEachIn(entry, container -> {
                Path log = container.resolve(layout.logName());
                ExecutorLog reader = new ExecutorLog(application, log, each, line -> {});
                LogTailer.readHead(log, reader, reader::isIntroduced);
            });
        }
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
        List<Path> visited = new ArrayList<>(List.of(root));
        for (int next = 0; next < visited.size(); next++) {
            Directories.forEachIn(visited.get(next), child -> {
                String name = String.valueOf(child.getFileName());
                if (name.startsWith("blockmgr-")) {
                    if (found.size() < VISITS_MAX) {
                        found.add(child);
                    }
                } else if (child.getNameCount() - root.getNameCount() < DEPTH_MAX
                        && visited.size() < VISITS_MAX
                        && !Listing.isAnothers(root.relativize(child), application)
                        && !BARREN.matcher(name).matches()) {
                    visited.add(child);
                }
            });
        }
        return found;
    }
}
