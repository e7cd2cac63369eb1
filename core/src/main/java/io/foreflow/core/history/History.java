package io.foreflow.core.history;

import io.foreflow.core.Json;
import io.foreflow.core.Spool;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What one process sent and got at its edges, for {@code foreflow check}. Each event is a line of JSON with {@code
 * at_us} (the wall clock, in microseconds), {@code node}, {@code event} and the event's own fields.
 */
@FunctionalInterface
public interface History {
    History NONE = (event, fields) -> {};

    /** How far a disk may fall behind. */
    int SPOOL_BYTES = 16 << 20;

    /** Takes the fields as alternating names and values. Safe from any thread. */
    void record(String event, Object... fields);

    /** Whether fields are worth computing. */
    default boolean isKept() {
        return this != NONE;
    }

    /** Starts {@code NODE.PID.jsonl} in the directory, if there is one. Lines are unbuffered, and so outlive a kill. */
    static History open(Optional<Path> directory, String node) {
        return open(directory, node, false);
    }

    /**
     * For a thread that must never wait for a disk. Unless the directory is in memory, another thread writes the lines,
     * and a kill may lose the last few.
     */
    static History openWithoutWaiting(Optional<Path> directory, String node) {
        return open(directory, node, true);
    }

    private static History open(Optional<Path> directory, String node, boolean mustNotWait) {
        if (directory.isEmpty()) {
            return NONE;
        }
        try {
            Path file = Files.createDirectories(directory.get())
                    .resolve(node + "." + ProcessHandle.current().pid() + ".jsonl");
            OutputStream direct = new FileOutputStream(file.toFile(), true);
            boolean spooled = mustNotWait && !Files.getFileStore(file).type().equals("tmpfs");
            OutputStream out = spooled ? Spool.before(direct, "history", SPOOL_BYTES) : direct;
            return (event, fields) -> append(out, node, event, fields);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void append(OutputStream out, String node, String event, Object[] fields) {
        Map<Object, Object> line = new LinkedHashMap<>();
        line.put("at_us", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        line.put("node", node);
        line.put("event", event);
        for (int i = 0; i < fields.length; i += 2) {
            line.put(fields[i], fields[i + 1]);
        }
        try {
            out.write((Json.MAPPER.writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
