package io.foreflow.hook.door;

import com.sun.jna.LastErrorException;
import io.foreflow.hook.protocol.Door;
import io.foreflow.hook.protocol.Pipes;
import io.foreflow.linux.Libc;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.ArrayList;
import java.util.List;

/** Two pipes that wait for a hook. Until it is withdrawn they have names, and seem to have the hook at their far ends. */
record Invitation(Pipes pipes, List<Closeable> scaffolding) {

    static Invitation make(Path door, String name) throws IOException {
        List<Closeable> scaffolding = new ArrayList<>();
        try (SecureDirectoryStream<Path> opened = Door.open(door)) {
            for (Path pipe : List.of(Door.events(name), Door.orders(name))) {
                Path path = door.resolve(pipe);
                Libc.mkfifo(path.toString(), 0600);
                scaffolding.add(() -> Files.deleteIfExists(path));
                // Only the user who knocked knows the name.
                Files.setAttribute(path, "unix:mode", 0666);
                scaffolding.add(Pipes.bothEnds(opened, pipe));
            }
            return new Invitation(Pipes.open(opened, Door.events(name), Door.orders(name)), scaffolding);
        } catch (IOException | LastErrorException e) {
            closeAll(scaffolding);
            throw e;
        }
    }

    /** From now on each side sees the other's death. It may be called again. */
    void withdraw() throws IOException {
        closeAll(scaffolding);
    }

    private static void closeAll(List<Closeable> parts) throws IOException {
        for (Closeable part : parts) {
            part.close();
        }
    }
}
