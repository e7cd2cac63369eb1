package io.foreflow.hook.protocol;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.ByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.SecureDirectoryStream;
import java.util.function.Consumer;

/**
 * A hook's way to its agent from a pod. Pods share their users, and may be root, so no mode could keep one of them from
 * answering another's {@link Knock}. Here the hook makes the pipes itself, in a volume that only its pod and the node can reach.
 */
public final class Offer {
    /** Comes before the directory, in the option of a hook that is to meet its agent in this way. */
    public static final String PREFIX = "pod:";

    /** Relative to that directory, as are the paths below. */
    public static final Path EVENTS = Paths.get("events");

    public static final Path ORDERS = Paths.get("orders");

    /** A symbolic link that holds the application's id, since a link appears whole and is read without being opened. */
    private static final Path APPLICATION = Paths.get("application");

    /** Long, since each try starts a process. */
    private static final long REFUSED_MILLIS = 10_000;

    private Offer() {}

    /** Waits until an agent comes, which on some nodes is never. It reports each try that fails. */
    public static Pipes connect(Path directory, String application, Consumer<IOException> refused)
            throws InterruptedException {
        while (true) {
            try {
                return make(directory, application);
            } catch (IOException e) {
                refused.accept(e);
                Thread.sleep(REFUSED_MILLIS);
            }
        }
    }

    /** The pipes are new each time, so that nothing of an earlier agent's is left in them. */
    private static Pipes make(Path directory, String application) throws IOException, InterruptedException {
        if (!Files.isSymbolicLink(directory.resolve(APPLICATION))) {
            Files.createSymbolicLink(directory.resolve(APPLICATION), Paths.get(application));
        }
        withdraw(directory);
        // Java has no call for this.
        Process mkfifo = new ProcessBuilder("mkfifo", "-m", "666", EVENTS.toString(), ORDERS.toString())
                .directory(directory.toFile())
                .start();
        if (mkfifo.waitFor() != 0) {
            throw new IOException("mkfifo fails in " + directory);
        }
        // Opening a pipe to read waits for a writer.
        try (ByteChannel unused = Files.newByteChannel(directory.resolve(ORDERS), READ);
                SecureDirectoryStream<Path> opened = Door.open(directory)) {
            return Pipes.open(opened, ORDERS, EVENTS);
        } finally {
            withdraw(directory);
        }
    }

    private static void withdraw(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(ORDERS));
        Files.deleteIfExists(directory.resolve(EVENTS));
    }
}
