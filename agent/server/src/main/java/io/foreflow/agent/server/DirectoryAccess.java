package io.foreflow.agent.server;

import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.frameworks.FrameworkSettings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Which of the framework's directories this process may open. The agent's unit can give it rights that its user lacks. It blocks. */
public final class DirectoryAccess {
    private DirectoryAccess() {}

    /** Frameworks make their subdirectories private, so the first level is tried too. */
    public static Optional<Path> findClosed(Path directory) throws IOException {
        try (Stream<Path> listing = Files.list(directory)) {
            return listing.filter(entry -> Files.isDirectory(entry) && !entry.endsWith("lost+found") && isClosed(entry))
                    .findFirst();
        } catch (AccessDeniedException e) {
            return Optional.of(directory);
        }
    }

    /** For each directory that is there, what is closed in it, or an empty text. */
    static Map<String, String> survey(AgentConfig config, FrameworkSettings framework) {
        List<Path> tables = config.readFrameworkConf()
                .map(FrameworkConf::dataNodeDirectories)
                .orElse(List.of());
        Map<String, String> closed = new HashMap<>();
        Stream.of(framework.disks(), framework.logs(), tables)
                .flatMap(List::stream)
                .map(directory -> directory.toAbsolutePath().normalize())
                .forEach(directory -> describe(directory).ifPresent(found -> closed.put(directory.toString(), found)));
        return closed;
    }

    private static Optional<String> describe(Path directory) {
        try {
            return Optional.of(findClosed(directory).map(Path::toString).orElse(""));
        } catch (IOException noMatterOfRights) {
            return Optional.empty();
        }
    }

    /** Only opening shows it, since access(2), which {@link Files#isReadable} asks, ignores capabilities. */
    private static boolean isClosed(Path directory) {
        try {
            FileChannel.open(directory).close();
            return false;
        } catch (IOException e) {
            // A job may have ended since the listing.
            return !(e instanceof NoSuchFileException);
        }
    }
}
