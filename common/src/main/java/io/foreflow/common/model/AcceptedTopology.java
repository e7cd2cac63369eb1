package io.foreflow.common.model;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.DurableFile;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.settings.SettingsWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the last topology that it ran with, so that a file which it ignores while it runs is ignored at its
 * next start too. A copy that cannot be read or written costs only that protection.
 *
 * @param directory the node's own, if it has one
 */
public record AcceptedTopology(Optional<Path> directory) {
    public static final AcceptedTopology NONE = new AcceptedTopology(Optional.empty());

    private static final Logger LOG = LoggerFactory.getLogger(AcceptedTopology.class);

    /** What to start with: the file's topology, unless that would renumber a host. */
    public Topology startWith(Path file) {
        Topology offered = Topology.read(file);
        return loadUnless(headingOf(offered))
                .filter(accepted -> accepted.findRenumberingIn(offered).isPresent())
                .orElse(offered);
    }

    /** Whether the node has run with a topology file. It may block. */
    public boolean exists() {
        return copy().filter(Files::exists).isPresent();
    }

    /** How an operator can have hosts renumbered after all. */
    String wayToRenumber() {
        return copy().map(file -> ". To renumber hosts, stop the node and delete " + file)
                .orElse("");
    }

    void save(Topology topology) {
        try {
            if (copy().isPresent()) {
                DurableFile.write(copy().get(), headingOf(topology) + SettingsWriter.toYaml(topology));
            }
        } catch (IOException e) {
            LOG.warn("Cannot keep a copy of the topology: {}", e.toString());
        }
    }

    /** Usually the names are unchanged, and this spares a start the parsing of a second large file. */
    private static String headingOf(Topology topology) {
        String names = topology.hosts().stream().map(Topology.Host::name).collect(Collectors.joining("\n"));
        return "# Names " + UUID.nameUUIDFromBytes(names.getBytes(StandardCharsets.UTF_8)) + "\n";
    }

    private Optional<Topology> loadUnless(String heading) {
        if (copy().isEmpty()) {
            return Optional.empty();
        }
        Path file = copy().get();
        try {
            String text = DiskAccess.within(1, () -> Files.notExists(file) ? heading : Files.readString(file));
            return text.startsWith(heading)
                    ? Optional.empty()
                    : Optional.of(SettingsFile.read(file, text, Topology.class).value());
        } catch (IOException | BadInputException e) {
            LOG.warn("Cannot read the copy of the last topology: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private Optional<Path> copy() {
        return directory.map(path -> path.resolve("accepted-topology.yaml"));
    }
}
