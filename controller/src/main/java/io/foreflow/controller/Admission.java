package io.foreflow.controller;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Bounds the work that waits for the log and the planner. Connections' threads ask it before they decode anything, so a
 * refusal is quick however long the queue is.
 */
final class Admission {
    /** About 600,000 transfers: more than a storm, and what a leader answers well within a lease. */
    private static final long WAITING_MAX_BYTES = 8L << 20;

    private static final long BUSY_BYTES = 128 << 10;

    /** What a message costs apart from its bytes. */
    private static final int OVERHEAD_BYTES = 128;

    private final AtomicLong waitingBytes = new AtomicLong();
    private final BooleanSupplier ledgerFull;
    private volatile boolean late;

    Admission(BooleanSupplier ledgerFull) {
        this.ledgerFull = ledgerFull;
    }

    /** Reports of endings alone are taken for longer, because they make room. */
    boolean admitReport(int bytes, boolean announces) {
        if (!announces) {
            return admit(bytes, 2 * WAITING_MAX_BYTES);
        }
        return !late && !ledgerFull.getAsBoolean() && admit(bytes, WAITING_MAX_BYTES);
    }

    /** Observations and counters cannot be refused without ending their session, so they go last. */
    boolean admitSoftState(int bytes) {
        return admit(bytes, 4 * WAITING_MAX_BYTES);
    }

    void release(int bytes) {
        waitingBytes.addAndGet(-(bytes + OVERHEAD_BYTES));
    }

    /** Bytes are a poor measure of delay on a slow machine, so the office also says when it is behind. */
    void setLate(boolean isLate) {
        late = isLate;
    }

    /** Whether a storm is under way. */
    boolean isBusy() {
        return waitingBytes.get() > BUSY_BYTES;
    }

    private boolean admit(int bytes, long limitBytes) {
        if (waitingBytes.addAndGet(bytes + OVERHEAD_BYTES) <= limitBytes) {
            return true;
        }
        release(bytes);
        return false;
    }
}
