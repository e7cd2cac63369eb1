package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.pagecache.SpareMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The next agent, started ahead of need, so that clients do not wait for a JVM to load. A host with memory to spare always
 * has one. Any other starts one only for a drain or a suspected hang. See journal/back-within-two-seconds.md.
 */
final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

    /** Of the agent's share of spare memory: 25 times what a standby takes. It is dismissed at half of this. */
    private static final long SPARE_MIN_BYTES = 2L << 30;

    /** Leaves a new agent the processor while it warms up. */
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After one has ended by itself, as it does when it refuses the settings. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** How long a drain waits for one to load. {@code foreflow drain} allows 30 s beyond its limit. */
    private static final long LOAD_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Starts a worker. */
    interface Starter {
        WorkerProcess start() throws IOException;
    }

    private final Starter starter;
    private final boolean keptWarm;
    private @Nullable WorkerProcess process;
    private boolean prepared;
    private boolean kept;
    private long startedNanos;
    private long reviewNanos = System.nanoTime() + REVIEW_NANOS;

    Standby(Starter starter, boolean keptWarm) {
        this.starter = starter;
        this.keptWarm = keptWarm;
    }

    void start() throws IOException {
        if (process == null) {
            process = starter.start();
            prepared = false;
            startedNanos = System.nanoTime();
        }
    }

    /** One that has waited may be of the version before an upgrade. */
    void renew() throws IOException {
        dismiss();
        start();
    }

    /** Whether waiting longer would gain nothing. */
    boolean isSettled() throws IOException, InterruptedException {
        if (process == null || process.awaitEnd(0) || System.nanoTime() - startedNanos >= LOAD_LIMIT_NANOS) {
            return true;
        }
        prepared |= process.hasSent(Signal.PREPARED);
        return prepared;
    }

    /** Call it while the agent is well. */
    void review(long nowNanos) throws IOException, InterruptedException {
        if (nowNanos - reviewNanos >= 0) {
            boolean ended = process != null && process.awaitEnd(0);
            kept = keptWarm && !ended && spareBytes() >= (kept ? SPARE_MIN_BYTES / 2 : SPARE_MIN_BYTES);
            reviewNanos = nowNanos + (ended ? RETRY_NANOS : REVIEW_NANOS);
            if (kept) {
                start();
            }
        }
        if (!kept) {
            dismiss();
        }
    }

    Optional<WorkerProcess> take() throws InterruptedException {
        WorkerProcess taken = process;
        process = null;
        reviewNanos = System.nanoTime() + REVIEW_NANOS;
        return taken == null || taken.awaitEnd(0) ? Optional.empty() : Optional.of(taken);
    }

    void dismiss() {
        if (process != null) {
            process.kill();
            process = null;
        }
    }

    private static long spareBytes() {
        try {
            return new SpareMemory(Path.of("/")).readShareBytes();
        } catch (IOException e) {
            LOG.debug("Cannot tell how much memory is spare: {}", e.toString());
            return 0;
        }
    }
}
