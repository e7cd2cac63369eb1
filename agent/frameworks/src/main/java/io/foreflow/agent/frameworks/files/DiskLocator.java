package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Tells which of the configured disks a path is on. */
public final class DiskLocator {
    private final List<Path> roots;

    public DiskLocator(List<Path> roots) {
        this.roots = roots;
    }

    public List<Path> roots() {
        return roots;
    }

    /** Follows symbolic links, and so reads the file system. Empty for a path that is elsewhere or does not exist. */
    public OptionalInt holding(Path path) {
        return real(path)
                .map(target -> IntStream.range(0, roots.size())
                        .filter(disk ->
                                real(roots.get(disk)).filter(target::startsWith).isPresent())
                        .findFirst())
                .orElse(OptionalInt.empty());
    }

    private static Optional<Path> real(Path path) {
        try {
            return Optional.of(path.toRealPath());
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
