package io.foreflow.hook.door;

import com.sun.jna.LastErrorException;
import io.foreflow.hook.protocol.Door;
import io.foreflow.linux.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The agent's ends of two pipes, which never wait. Until it is withdrawn they may have names, and seem to have a hook at their far
 * ends.
 */
record Invitation(int events, int orders, int farEnd, List<Path> names) {
    static Invitation make(Path door, String name) throws IOException {
        List<Path> names = List.of(door.resolve(Door.events(name)), door.resolve(Door.orders(name)));
        try {
            for (Path pipe : names) {
                Libc.mkfifo(pipe.toString(), 0600);
                // Only the user who knocked knows the name.
                Files.setAttribute(pipe, "unix:mode", 0666);
            }
            return open(names.get(0), names.get(1), names);
        } catch (IOException | LastErrorException e) {
            delete(names);
            throw e;
        }
    }

    /** The orders come last, since a hook in a pod goes ahead once those are open. */
    static Invitation open(Path events, Path orders, List<Path> names) {
        int flags = Libc.O_NONBLOCK | Libc.O_CLOEXEC;
        int farEnd = Libc.open(events.toString(), flags | Libc.O_RDWR);
        int reading = -1;
        try {
            reading = Libc.open(events.toString(), flags);
            return new Invitation(reading, Libc.open(orders.toString(), flags | Libc.O_RDWR), farEnd, names);
        } catch (LastErrorException e) {
            Libc.close(reading);
            Libc.close(farEnd);
            throw e;
        }
    }

    /** From now on the agent sees the hook's death. Call it once. It may wait for a disk, as may {@link #close}. */
    void withdraw() {
        Libc.close(farEnd);
        delete(names);
    }

    void close() {
        Libc.close(orders);
        Libc.close(events);
    }

    private static void delete(List<Path> names) {
        names.forEach(pipe -> pipe.toFile().delete());
    }
}
