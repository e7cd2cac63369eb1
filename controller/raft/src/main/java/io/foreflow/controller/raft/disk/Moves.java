package io.foreflow.controller.raft.disk;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers where replaced replicas now are, in case this one restarts before its configuration is edited. The file
 * {@code moved-N} holds replica N's configured address and its new one, and is ignored once the former has changed.
 */
public final class Moves {
    private static final String MOVED = "moved";

    private final Directory directory;
    private final List<Address> configured;

    public Moves(Path directory, List<Address> configured) {
        this.directory = new Directory(directory);
        this.configured = configured;
    }

    /** The configured addresses, with the moves applied. */
    public List<Address> addresses() {
        List<Address> addresses = new ArrayList<>(configured);
        for (int replica = 0; replica < addresses.size(); replica++) {
            Path file = directory.file(MOVED, replica);
            try {
                List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
                if (lines.size() == 2 && Address.parse(lines.get(0)).equals(configured.get(replica))) {
                    addresses.set(replica, Address.parse(lines.get(1)));
                }
            } catch (IOException | IllegalArgumentException e) {
                throw new BadInputException(file + ": " + e.getMessage(), e);
            }
        }
        return addresses;
    }

    public void record(int replica, Address address) throws IOException {
        Path draft = directory.path().resolve("moved.draft");
        Files.writeString(
                draft,
                configured.get(replica) + "\n" + address + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        directory.rename(draft, directory.file(MOVED, replica));
    }
}
