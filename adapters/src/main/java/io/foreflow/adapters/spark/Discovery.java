package io.foreflow.adapters.spark;

import io.foreflow.adapters.files.Disks;
import io.foreflow.adapters.files.LogTailer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the directories of an executor that was never seen to start. It reads the file system as it is asked. */
final class Discovery {
    private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);

    /** As deep as YARN puts them: {@code usercache/USER/appcache/APPLICATION/blockmgr-*}. */
    private static final int DEPTH_MAX = 5;

    private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]{0,200}");

    private final List<Path> logs;
    private final Disks disks;

    Discovery(List<Path> logs, Disks disks) {
        this.logs = logs;
        this.disks = disks;
    }

    /** Reads the first lines of the application's logs. */
    void readLogs(String application, Function<Path, LogTailer.Reader> readers) {
        // The name came over the network, and must not lead out of the log directories.
        if (PLAIN_NAME.matcher(application).matches()) {
            logs.stream()
                    .flatMap(root -> subdirectories(root.resolve(application)).stream())
                    .map(container -> container.resolve(ExecutorLog.FILE_NAME))
                    .forEach(log -> LogTailer.readHead(log, readers.apply(log)));
        }
    }

    /** The block manager directories that hold a file of this name. Other applications may have one too. */
    List<Store.Directory> holders(String fileName, Layout layout) {
        List<Store.Directory> holders = new ArrayList<>();
        for (int disk = 0; disk < disks.roots().size(); disk++) {
            for (Path directory : blockManagers(disks.roots().get(disk), DEPTH_MAX)) {
                if (Files.exists(layout.resolve(directory, fileName))) {
                    holders.add(new Store.Directory(directory, disk));
                }
            }
        }
        return holders;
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
