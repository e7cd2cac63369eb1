package io.foreflow.agent.hooks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Keeps looking at what decides whether the host's hooks can come in, and as whom. Safe from any thread. */
final class Porter {
    static final long LOOK_MILLIS = 1000;

    private final Path pipes;
    private final List<Path> disks;
    private final ServerUsers users = new ServerUsers();
    private volatile Optional<String> problem = Optional.empty();

    /** It blocks. */
    Porter(Path hookDirectory, List<Path> disks) {
        this.pipes = Door.in(hookDirectory).resolve(Door.PIPES);
        this.disks = disks;
        users.lookAt(disks);
    }

    boolean trusts(int uid) {
        return users.includes(uid);
    }

    /** Why no pipe could be made for a hook that knocked now. */
    Optional<String> problem() {
        return problem;
    }

    /** It blocks. */
    void look() {
        users.lookAt(disks);
        try {
            // With no inode left a hook cannot even knock, so only a try of the agent's own shows it.
            Files.newByteChannel(pipes.resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE)
                    .close();
            problem = Optional.empty();
        } catch (IOException e) {
            problem = Optional.of("cannot make a file in " + pipes + ": " + e);
        }
    }
}
