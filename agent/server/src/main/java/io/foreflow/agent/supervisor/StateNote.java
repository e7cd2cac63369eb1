package io.foreflow.agent.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.DiskAccess;
import io.foreflow.common.DurableFile;
import io.foreflow.common.net.SpareFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which {@code state} an agent last served with under a settings file. The last settings say so too, but they may be
 * kept in that very directory, and are then not found once the file names another. It stays with an earlier directory
 * whose mode could not be copied.
 */
record StateNote(SpareFolder folder, Path settingsFile) {
    private static final Logger LOG = LoggerFactory.getLogger(StateNote.class);

    /** It gives up soon, since clients may be waiting. */
    Optional<Path> read() {
        try {
            return DiskAccess.within(1, () -> {
                Optional<Path> note = folder.find().map(this::fileIn).filter(Files::exists);
                return note.isPresent() ? Optional.of(Path.of(Files.readString(note.get()))) : Optional.empty();
            });
        } catch (IOException | InvalidPathException e) {
            LOG.warn("Cannot tell whether 'state' has moved: {}", e.toString());
            return Optional.empty();
        }
    }

    /** It may block. */
    void write(Path state) {
        Path absolute = state.toAbsolutePath();
        try {
            if (!read().equals(Optional.of(absolute))) {
                DurableFile.write(fileIn(folder.create()), absolute.toString());
            }
        } catch (IOException e) {
            LOG.warn("The saved mode may not follow if 'state' is moved: {}", e.toString());
        }
    }

    private Path fileIn(Path directory) {
        String key = settingsFile.toAbsolutePath().normalize().toString();
        return directory.resolve(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)) + ".state");
    }
}
