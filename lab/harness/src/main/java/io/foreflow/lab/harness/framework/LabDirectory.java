package io.foreflow.lab.harness.framework;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How {@code up}, {@code status} and {@code down} find the process that keeps a cluster, as a picocli mixin. The keeper
 * holds a lock, so files that a crash left behind are never taken for a running cluster, nor a reused process id.
 */
public final class LabDirectory {
    /** What the keeper says of its cluster once it is ready. */
    record Description(String title, List<Member> nodes, String logs, String howToSubmit) {}

    /** A node that has a status port. */
    record Member(String name, Node.Kind kind, Address status) {}

    @Option(
            names = "--state",
            paramLabel = "DIR",
            description =
                    "Where the running cluster is noted. Give each cluster its own. Default: .lab in the checkout.")
    private @Nullable Path chosen;

    public static LabDirectory at(@Nullable Path chosen) {
        LabDirectory directory = new LabDirectory();
        directory.chosen = chosen;
        return directory;
    }

    Path path() {
        return chosen == null ? Jvm.home().resolve(".lab") : chosen.toAbsolutePath();
    }

    /** Makes the caller the keeper until it closes the result. */
    FileChannel claim() throws IOException {
        FileChannel channel =
                FileChannel.open(create().resolve("keeper"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw alreadyUp();
        }
        Files.deleteIfExists(descriptionFile());
        channel.truncate(0)
                .write(StandardCharsets.UTF_8.encode(
                        Long.toString(ProcessHandle.current().pid())));
        return channel;
    }

    Path create() {
        if (Files.exists(descriptionFile()) && Files.notExists(path().resolve("keeper"))) {
            throw new BadInputException(
                    "--state: " + descriptionFile() + " is not of a lab cluster; name another directory");
        }
        try {
            return Files.createDirectories(path());
        } catch (IOException e) {
            throw BadInputException.ofFile("--state: cannot make the directory " + path(), e);
        }
    }

    BadInputException alreadyUp() {
        return new BadInputException("a cluster is already up; stop it with 'foreflow down', or name another --state");
    }

    Optional<ProcessHandle> keeper() throws IOException {
        if (Files.isRegularFile(path())) {
            throw new BadInputException("--state: " + path() + " is not a directory");
        }
        Path file = path().resolve("keeper");
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try (FileChannel channel = FileChannel.open(file);
                FileLock unclaimed = channel.tryLock(0, Long.MAX_VALUE, true)) {
            String pid = unclaimed == null ? Files.readString(file) : "";
            return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
        }
    }

    void describe(Description description) throws IOException {
        Path draft = Files.write(path().resolve("cluster.draft"), Json.MAPPER.writeValueAsBytes(description));
        Files.move(draft, descriptionFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Empty while the cluster is starting. */
    Optional<Description> description() throws IOException {
        return Files.exists(descriptionFile())
                ? Optional.of(Json.MAPPER.readValue(descriptionFile().toFile(), Description.class))
                : Optional.empty();
    }

    /** The status ports of the controllers, if a cluster that has them is up. */
    public List<Address> controllers() throws IOException {
        return keeper().isEmpty()
                ? List.of()
                : description().stream()
                        .flatMap(cluster -> cluster.nodes().stream())
                        .filter(member -> member.kind() == Node.Kind.CONTROLLER)
                        .map(Member::status)
                        .toList();
    }

    void clear() throws IOException {
        Files.deleteIfExists(descriptionFile());
    }

    private Path descriptionFile() {
        return path().resolve("cluster.json");
    }
}
