package io.foreflow.agent.frameworks.spark;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An executor's own list of its directories, in order. Each attempt at an application numbers its executors anew, so
 * several lists may bear one name, and the service goes by the latest.
 *
 * @param oldContainer whose log it was found in, if it was written before the agent looked; empty for one that is news
 */
record Listing(ExecutorId executor, List<Path> directories, int subdirectories, Optional<String> oldContainer) {
    static final int DIRECTORIES_MAX = 256;

    private static final int PATH_LENGTH_MAX = 1024;
    private static final int PATH_OVERHEAD_BYTES = 100;

    /** YARN's names hold the numbers of the ResourceManager's epoch, the attempt and the container, in that order. */
    private static final Comparator<String> BY_LAUNCH =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** Empty unless these could be an executor's directories. */
    static Optional<Listing> of(
            ExecutorId executor, List<String> paths, int subdirectories, Optional<String> oldContainer) {
        if (paths.isEmpty()
                || paths.size() > DIRECTORIES_MAX
                || paths.stream().anyMatch(path -> path.length() > PATH_LENGTH_MAX)) {
            return Optional.empty();
        }
        try {
            List<Path> directories = paths.stream().map(Path::of).toList();
            return directories.stream().anyMatch(path -> isAnothers(path.normalize(), executor.application()))
                    ? Optional.empty()
                    : Optional.of(new Listing(executor, directories, subdirectories, oldContainer));
        } catch (InvalidPathException e) {
            return Optional.empty();
        }
    }

    /** Whether the path leads into the directory that YARN keeps for some other application. */
    static boolean isAnothers(Path path, String application) {
        return IntStream.range(1, path.getNameCount())
                .anyMatch(at -> path.getName(at - 1).endsWith("appcache")
                        && !path.getName(at).toString().equals(application));
    }

    /** Puts each of these in the place of the directory that has its name. The rest keep only their names, which are on no disk. */
    Listing movedTo(List<Path> found) {
        List<Path> moved = directories.stream()
                .map(own -> found.stream()
                        .filter(other -> own.endsWith(other.getFileName()))
                        .findFirst()
                        .orElse(Objects.requireNonNullElse(own.getFileName(), own)))
                .toList();
        return new Listing(executor, moved, subdirectories, oldContainer);
    }

    /** About what a list of these paths keeps. */
    static int heapBytes(List<?> paths) {
        return paths.stream()
                .mapToInt(path -> PATH_OVERHEAD_BYTES + 2 * path.toString().length())
                .sum();
    }

    /** Also true of the same log's list, whose directories may be found this time. */
    boolean supersedes(Listing known) {
        return oldContainer.isEmpty()
                || (known.oldContainer.isPresent()
                        && BY_LAUNCH.compare(oldContainer.get(), known.oldContainer.get()) >= 0);
    }

    Listing later(Listing other) {
        return other.supersedes(this) ? other : this;
    }

    BlockPaths paths() {
        return new BlockPaths(directories.size(), subdirectories);
    }

    Path directoryOf(ShuffleFile file) {
        return directories.get(paths().directoryOf(file.name()));
    }
}
