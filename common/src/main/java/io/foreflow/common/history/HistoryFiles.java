package io.foreflow.common.history;

import io.foreflow.common.DiskAccess;
import io.foreflow.common.Json;
import io.foreflow.common.Spool;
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
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a {@link History} to a file, as lines of JSON. */
public final class HistoryFiles {
    /** How far a disk may fall behind. */
    private static final int SPOOL_BYTES = 16 << 20;

    private static final long CLOCKS_APART_NANOS_MAX = 100_000;

    private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);

    private HistoryFiles() {}

    /** Starts {@code NODE.PID.jsonl} in the directory, if there is one. Lines are unbuffered, and so outlive a kill. */
    public static History open(Optional<Path> directory, String node) {
        return open(directory, node, false);
    }

    /**
     * For a thread that must never wait for a disk. Unless the directory is in memory, another thread writes the lines,
     * and a kill may lose the last few. A directory that cannot be written costs the history, and nothing else.
     */
    public static History openWithoutWaiting(Optional<Path> directory, String node) {
        try {
            return DiskAccess.inTime(() -> open(directory, node, true));
        } catch (IOException | UncheckedIOException e) {
            LOG.error("No history is kept: {}", e.getMessage());
            return History.NONE;
        }
    }

    /** An earlier moment, on the clock that events are stamped by. */
    public static long wallMicrosAgo(long nanos) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minusNanos(nanos));
    }

    /** The same, of a reading of {@link System#nanoTime}. A pause between reading the two clocks would shift it, so that is retried. */
    public static long wallMicrosOf(long nanos) {
        while (true) {
            long beforeNanos = System.nanoTime();
            long micros = wallMicrosAgo(beforeNanos - nanos);
            if (System.nanoTime() - beforeNanos < CLOCKS_APART_NANOS_MAX) {
                return micros;
            }
        }
    }

    private static History open(Optional<Path> directory, String node, boolean mustNotWait) {
        if (directory.isEmpty()) {
            return History.NONE;
        }
        try {
            Path file = Files.createDirectories(directory.get())
                    .resolve(node + "." + ProcessHandle.current().pid() + ".jsonl");
            OutputStream direct = new FileOutputStream(file.toFile(), true);
            boolean spooled = mustNotWait && !Files.getFileStore(file).type().equals("tmpfs");
            OutputStream out = spooled ? Spool.before(direct, "history", SPOOL_BYTES) : direct;
            return new Lines(out, node, mustNotWait, new AtomicLong());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param lastDecisionMicros converting between the clocks jitters, which must not swap two decisions of one instant */
    private record Lines(OutputStream out, String node, boolean mayLoseLines, AtomicLong lastDecisionMicros)
            implements History {
        @Override
        public void record(String event, Object... fields) {
            write(wallMicrosAgo(0), event, fields);
        }

        @Override
        public void recordAt(long decidedNanos, String event, Object... fields) {
            long micros = wallMicrosOf(decidedNanos);
            write(lastDecisionMicros.updateAndGet(last -> Math.max(last + 1, micros)), event, fields);
        }

        private void write(long atMicros, String event, Object[] fields) {
            Map<Object, Object> line = new LinkedHashMap<>();
            line.put("at_us", atMicros);
            line.put("node", node);
            line.put("event", event);
            for (int i = 0; i < fields.length; i += 2) {
                line.put(fields[i], fields[i + 1]);
            }
            try {
                out.write((Json.MAPPER.writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                if (!mayLoseLines) {
                    throw new UncheckedIOException(e);
                }
                LOG.debug("A line of history is lost: {}", e.getMessage());
            }
        }
    }
}
