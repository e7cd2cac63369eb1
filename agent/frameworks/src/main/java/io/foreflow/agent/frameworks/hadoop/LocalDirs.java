package io.foreflow.agent.frameworks.hadoop;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a NodeManager keeps things, under each of its local directories. Safe from any thread. */
final class LocalDirs {
    private static final String ANY = "*";
    private static final String DATA = "file.out";
    private static final String INDEX = "file.out.index";
    static final String LAUNCH_SCRIPT = "launch_container.sh";

    /** The user, the application and the attempt. */
    private static final List<String> TO_INDEX = List.of("usercache", ANY, "appcache", ANY, "output", ANY, INDEX);

    /** The application and the container. */
    private static final List<String> TO_SCRIPT = List.of("nmPrivate", ANY, ANY, LAUNCH_SCRIPT);

    /** A map whose index is whole. */
    record Finished(Attempt attempt, Path index, Path data, int disk, long[] offsets) {}

    private final List<Path> roots;

    LocalDirs(List<Path> roots) {
        this.roots = roots;
    }

    /** Whether a path from a local directory is an index or a launch script, or leads to one. */
    static boolean matters(Path relative) {
        return leadsAlong(relative, TO_INDEX) || leadsAlong(relative, TO_SCRIPT);
    }

    /** The map whose index this is, or null if it is none. */
    static @Nullable Attempt attemptOf(Path file) {
        return file.endsWith(INDEX)
                ? Attempt.parse(file.getName(file.getNameCount() - 2).toString())
                : null;
    }

    /** Null until the index is whole. */
    @Nullable
    Finished read(Attempt attempt, Path index) {
        long[] offsets = SpillIndex.read(index);
        if (offsets == null) {
            return null;
        }
        Path directory = index.subpath(index.getNameCount() - TO_INDEX.size(), index.getNameCount() - 1);
        for (int disk = 0; disk < roots.size(); disk++) {
            Path data = roots.get(disk).resolve(directory).resolve(DATA);
            if (Files.exists(data)) {
                return new Finished(attempt, index, data, disk, offsets);
            }
        }
        return null;
    }

    /** Looks under every user, because a request does not say whose job it is for. */
    @Nullable
    Finished search(Attempt attempt) {
        Path fromUser = Path.of("appcache", "application_" + attempt.job(), "output", attempt.name(), INDEX);
        for (Path root : roots) {
            try (DirectoryStream<Path> users = Files.newDirectoryStream(root.resolve("usercache"))) {
                for (Path user : users) {
                    Finished found = read(attempt, user.resolve(fromUser));
                    if (found != null) {
                        return found;
                    }
                }
            } catch (IOException | DirectoryIteratorException e) {
                // YARN carries on without a disk that has failed, and so does this.
            }
        }
        return null;
    }

    private static boolean leadsAlong(Path relative, List<String> steps) {
        if (relative.getNameCount() > steps.size()) {
            return false;
        }
        for (int i = 0; i < relative.getNameCount(); i++) {
            if (!steps.get(i).equals(ANY) && !relative.getName(i).endsWith(steps.get(i))) {
                return false;
            }
        }
        return true;
    }
}
