package io.foreflow.common.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;

/** This user's own folder in one that all users share. Anyone can take its name, so it is checked at each use. */
public record SpareFolder(Path shared) {
    /** Any user can write it, and it outlasts a reboot. */
    public static final Path USUAL = Path.of("/var/tmp");

    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");

    public Optional<Path> find() {
        try {
            return Optional.of(checked(path()));
        } catch (IOException missingOrForeign) {
            return Optional.empty();
        }
    }

    public Path create() throws IOException {
        return checked(Files.createDirectories(path(), PosixFilePermissions.asFileAttribute(PRIVATE)));
    }

    private Path path() throws IOException {
        return shared.resolve("foreflow-trust-" + ownUser());
    }

    /** A link fails too, since it has every permission. */
    private static Path checked(Path folder) throws IOException {
        if (!Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(ownUser())
                || !Files.getPosixFilePermissions(folder, LinkOption.NOFOLLOW_LINKS)
                        .equals(PRIVATE)) {
            throw new IOException(folder + " is not this user's alone");
        }
        return folder;
    }

    private static Object ownUser() throws IOException {
        return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    }
}
