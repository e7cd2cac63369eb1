package io.foreflow.protocol.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;

/** Remembers where a host's key lay, to tell one that a mount has hidden from one that an operator has deleted. */
final class KeyPlace {
    /** Has no inode, since a directory that is deleted and made again is the same place. */
    private record Place(Object device, Path path) {}

    private volatile Optional<Place> last = Optional.empty();

    /** The key is in these files now. */
    void note(JoinedFiles files) {
        last = placeOf(files);
    }

    /** Whether the directory has another key, or has none and is not where the key lay. */
    boolean isHidden(NodeKey key, JoinedFiles files) {
        Optional<Place> now = placeOf(files);
        try {
            if (!Pem.read(files.tls().key()).key().equals(key.privateKey())) {
                return true;
            }
            last = now;
            return false;
        } catch (IOException | BadInputException unreadable) {
            return Files.notExists(files.tls().key()) && now.isPresent() && last.isPresent() && !now.equals(last);
        }
    }

    /** Where the directory is, or would be made. */
    private static Optional<Place> placeOf(JoinedFiles files) {
        Path directory = files.directory().toAbsolutePath();
        Path existing = directory;
        while (Files.notExists(existing, LinkOption.NOFOLLOW_LINKS) && existing.getParent() != null) {
            existing = existing.getParent();
        }
        try {
            return Optional.of(new Place(
                    Files.getAttribute(existing, "unix:dev"),
                    existing.toRealPath().resolve(existing.relativize(directory))));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
