package io.foreflow.hook.door;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.Door;
import io.foreflow.hook.protocol.Pipes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;

/** Answers one knock, and then writes whatever bytes a test likes: those of a broken agent, or of another version. */
public final class RawAgent implements AutoCloseable {
    private final Pipes pipes;

    public RawAgent(Path directory) throws IOException {
        Path door = Door.in(directory);
        Files.createDirectories(door.resolve(Door.PIPES));
        Files.setAttribute(door, "unix:mode", 0755);
        Path knocks = Files.createDirectories(door.resolve(Door.KNOCKS));
        String name = await().atMost(60, SECONDS).until(() -> knocks.toFile().list(), names -> names.length > 0)[0];
        Invitation invitation = Invitation.make(door, name);
        try (SecureDirectoryStream<Path> opened = Door.open(door)) {
            pipes = Pipes.open(opened, Door.events(name), Door.orders(name));
        }
        invitation.close();
        Files.delete(knocks.resolve(name));
        pipes.in().read(ByteBuffer.allocate(1));
        invitation.withdraw();
    }

    public void write(byte[] bytes) throws IOException {
        pipes.out().write(ByteBuffer.wrap(bytes));
    }

    /** Sends a frame of this type, with these fields. */
    public void order(int type, byte[] fields) throws IOException {
        write(ByteBuffer.allocate(5 + fields.length)
                .putInt(1 + fields.length)
                .put((byte) type)
                .put(fields)
                .array());
    }

    /** Returns once the hook has closed its end. */
    public void awaitHangUp() throws IOException {
        ByteBuffer events = ByteBuffer.allocate(1 << 16);
        while (pipes.in().read(events) >= 0) {
            events.clear();
        }
    }

    @Override
    public void close() throws IOException {
        pipes.close();
    }
}
