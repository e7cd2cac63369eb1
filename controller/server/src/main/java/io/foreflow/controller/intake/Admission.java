package io.foreflow.controller.intake;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the work that waits for the log and the planner. Connections' threads ask it before they decode anything, so a
 * refusal is quick however long the queue is.
 *
 * <p>There are two limits. Reports that await their answer cost time, so few may. What awaits only the planner costs
 * memory, and may be much more.
 */
public final class Admission {
    /** About 600,000 transfers: more than a storm, and what a leader answers well within a lease. */
    private static final long UNANSWERED_MAX_BYTES = 8L << 20;
    /** As encoded. Decoded, it takes several times as much heap. */
    private static final long UNPLANNED_MAX_BYTES = 48L << 20;

    /** What a message costs apart from its bytes. */
    private static final int OVERHEAD_BYTES = 128;

    public final LedgerRoom room;

    private final AtomicLong unansweredBytes = new AtomicLong();
    private final AtomicLong unplannedBytes = new AtomicLong();

    public Admission(LedgerRoom room) {
        this.room = room;
    }

    /** Reports of endings alone are taken for longer, because they make room. */
    public boolean admitReport(int bytes, boolean announces) {
        double share = announces ? 1 : 1.5;
        if ((announces && room.left() == 0) || !admit(unansweredBytes, bytes, share * UNANSWERED_MAX_BYTES)) {
            return false;
        }
        boolean admitted = admit(unplannedBytes, bytes, share * UNPLANNED_MAX_BYTES);
        if (!admitted) {
            answered(bytes);
        }
        return admitted;
    }

    /** Observations and counters cannot be refused without ending their session, so they go last. */
    public boolean admitSoftState(int bytes) {
        return admit(unplannedBytes, bytes, 2.0 * UNPLANNED_MAX_BYTES);
    }

    /** Once for each admitted report, when it is acknowledged. */
    public void answered(int bytes) {
        unansweredBytes.addAndGet(-(bytes + OVERHEAD_BYTES));
    }

    /** Once for everything that was admitted, when the planner takes it or it is dropped. */
    public void planned(int bytes) {
        unplannedBytes.addAndGet(-(bytes + OVERHEAD_BYTES));
    }

    /** In place of both, for an admitted report that goes no further. */
    public void dropped(int bytes, int reservedTransfers) {
        answered(bytes);
        planned(bytes);
        room.release(reservedTransfers);
    }

    private static boolean admit(AtomicLong waitingBytes, int bytes, double limitBytes) {
        if (waitingBytes.addAndGet(bytes + OVERHEAD_BYTES) <= limitBytes) {
            return true;
        }
        waitingBytes.addAndGet(-(bytes + OVERHEAD_BYTES));
        return false;
    }
}
