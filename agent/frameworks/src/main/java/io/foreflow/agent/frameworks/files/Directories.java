package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists directories that jobs can fill. */
public final class Directories {
    private static final Logger LOG = LoggerFactory.getLogger(Directories.class);
    private static final int ENTRIES_MAX = 4096;

    private Directories() {}

    /** The subdirectories among the first entries, links apart. One that cannot be listed has none. */
    public static List<Path> in(Path directory) {
        List<Path> found = new ArrayList<>();
        visit(directory, ENTRIES_MAX, found::add);
        return found;
    }

    /** Goes through all of them, for where one job's entries must not hide another's. The caller bounds what it keeps. */
    public static void forEachIn(Path directory, Consumer<Path> each) {
        visit(directory, Long.MAX_VALUE, each);
    }

    private static void visit(Path directory, long entriesMax, Consumer<Path> each) {
        try (Stream<Path> entries = Files.list(directory)) {
            entries.limit(entriesMax)
                    .filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                    .forEach(each);
        } catch (IOException | UncheckedIOException e) {
            LOG.trace("A directory cannot be listed", e);
        }
    }
}
