package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists directories that jobs can fill. */
public final class Directories {
    private static final int ENTRIES_MAX = 4096;

    private Directories() {}

    /** The subdirectories among the first entries, links apart. One that cannot be listed has none. */
    public static List<Path> in(Path directory) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.limit(ENTRIES_MAX)
                    .filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of();
        }
    }
}
