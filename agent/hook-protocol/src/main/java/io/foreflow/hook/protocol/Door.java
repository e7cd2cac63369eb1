package io.foreflow.hook.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.SecureDirectoryStream;

/**
 * The directory where hooks and the agent meet. Anyone may leave a knock in it, under a name that cannot be guessed, and
 * only the agent can list the knocks. The agent makes two pipes under that name, and then deletes the knock.
 */
public final class Door {
    public static final String DEFAULT_DIRECTORY = "/run/foreflow";

    /** A system property that names the directory, in a JVM whose hook has loaded. */
    public static final String LOADED_PROPERTY = "foreflow.hook";

    /** A system property that says why, in a JVM whose hook has found a server that it cannot change. */
    public static final String REFUSAL_PROPERTY = "foreflow.hook.refusal";

    /** Relative to the door, as are the paths below. */
    public static final Path KNOCKS = Paths.get("knocks");

    public static final Path PIPES = Paths.get("pipes");

    private Door() {}

    /** The agent makes this, so its owner and mode are the agent's whatever the operator's directory has. */
    public static Path in(Path directory) {
        return directory.toAbsolutePath().resolve("door");
    }

    public static Path events(String name) {
        return PIPES.resolve(name + ".events");
    }

    public static Path orders(String name) {
        return PIPES.resolve(name + ".orders");
    }

    /** What is opened through this is in the directory that was checked, even if its path has since been swapped. */
    @SuppressWarnings("StreamResourceLeak")
    public static SecureDirectoryStream<Path> open(Path door) throws IOException {
        return (SecureDirectoryStream<Path>) Files.newDirectoryStream(door);
    }
}
