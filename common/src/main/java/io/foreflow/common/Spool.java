package io.foreflow.common;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Writes on a thread of its own, so that a saturated disk never stops whoever has something to say. What does not fit
 * is dropped, and a line in its place says so. Safe from any thread.
 */
public final class Spool extends OutputStream {
    private static final int LOG_BYTES = 1 << 20;
    private static final Duration EXIT_PATIENCE = Duration.ofSeconds(1);

    private final OutputStream out;
    private final Executor writer;
    private final int capacityBytes;
    private ByteArrayOutputStream waiting = new ByteArrayOutputStream();
    private long droppedBytes;

    /** To errors, as of a full disk, since the last write that worked. The writer owns it. */
    private long lostBytes;

    private Spool(OutputStream out, Executor writer, int capacityBytes) {
        this.writer = writer;
        this.out = out;
        this.capacityBytes = capacityBytes;
    }

    /** It lasts as long as the process, which gives it a moment to finish when it exits. A kill does not. */
    public static Spool before(OutputStream out, String threadName, int capacityBytes) {
        Spool spool = new Spool(out, Chores.thread(threadName), capacityBytes);
        // Later, when there is most to log, no thread may be left to start.
        spool.writer.execute(() -> {});
        Runtime.getRuntime().addShutdownHook(new Thread(() -> spool.awaitWritten(EXIT_PATIENCE)));
        return spool;
    }

    /** Puts one before standard error, where the log goes. */
    public static void installForLog() {
        System.setErr(new PrintStream(before(System.err, "log", LOG_BYTES), false, StandardCharsets.UTF_8));
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Takes all of the bytes or none. */
    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (waiting.size() == 0 && droppedBytes == 0 && length > 0) {
            writer.execute(this::writeOut);
        }
        if (droppedBytes > 0 || length > capacityBytes - waiting.size()) {
            droppedBytes += length;
        } else {
            waiting.write(bytes, offset, length);
        }
    }

    /** Returns whether everything was written in time. */
    boolean awaitWritten(Duration patience) {
        return CompletableFuture.supplyAsync(() -> true, writer)
                .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void writeOut() {
        ByteArrayOutputStream batch = take();
        try {
            if (lostBytes > 0) {
                out.write(notice(lostBytes));
            }
            batch.writeTo(out);
            out.flush();
            lostBytes = 0;
        } catch (IOException e) {
            lostBytes += batch.size();
        }
    }

    private synchronized ByteArrayOutputStream take() {
        ByteArrayOutputStream batch = waiting;
        if (droppedBytes > 0) {
            batch.writeBytes(notice(droppedBytes));
        }
        waiting = new ByteArrayOutputStream();
        droppedBytes = 0;
        return batch;
    }

    private static byte[] notice(long bytes) {
        return ("foreflow: " + bytes + " bytes are missing here, because the disk did not take them\n")
                .getBytes(StandardCharsets.UTF_8);
    }
}
