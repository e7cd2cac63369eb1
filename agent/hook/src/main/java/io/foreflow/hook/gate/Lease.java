package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.foreflow.hook.protocol.Orders;
import org.jspecify.annotations.Nullable;

/** What one agent may have for now. Each agent gets a new one, and nothing that was held under the last carries over. */
final class Lease {
    /** Of no agent. */
    static final Lease NONE = new Lease(0, 0);

    /** A renewal can bring an end forward, so the lease is looked at this often even if none is near. */
    private static final long LOOK_NANOS = MILLISECONDS.toNanos(25);

    private static final int QUIET_MILLIS_MIN = 500;

    final long quietNanos;
    final long limitNanos;

    private final Pauses pauses = new Pauses(LOOK_NANOS);
    private volatile Term term = new Term(0, 0, 0);

    // Only the thread that reads orders uses these.
    private boolean isDated;
    private long sentNanos;

    /** The least time from a renewal's date to its reading. It includes how the clocks differ, as they may in a container. */
    private long lagNanosMin = Long.MAX_VALUE;

    private static final class Term {
        final long startNanos;
        final long holdNanos;
        final long marksNanos;

        /** When a look first found its time for holds over. */
        volatile @Nullable Long foundOverNanos;

        Term(long startNanos, long holdNanos, long marksNanos) {
            this.startNanos = startNanos;
            this.holdNanos = holdNanos;
            this.marksNanos = marksNanos;
        }
    }

    Lease(int quietMillis, int limitMillis) {
        quietNanos = nanos(Math.max(quietMillis, QUIET_MILLIS_MIN), Orders.QUIET_MILLIS_MAX);
        limitNanos = nanos(limitMillis, Orders.LIMIT_MILLIS_MAX);
    }

    void date(long sentNanos) {
        this.sentNanos = sentNanos;
        isDated = true;
    }

    void renew(long nowNanos, boolean hold, int marksMillis) {
        long holdNanos = hold ? MILLISECONDS.toNanos(Orders.LEASE_MILLIS) : 0;
        long startNanos = nowNanos;
        if (isDated) {
            lagNanosMin = Math.min(lagNanosMin, nowNanos - sentNanos);
            startNanos = sentNanos + lagNanosMin;
        }
        term = new Term(startNanos, holdNanos, nanos(marksMillis, Orders.LEASE_MILLIS));
    }

    void end() {
        term = new Term(0, 0, 0);
    }

    boolean asksForHolds() {
        return term.holdNanos > 0;
    }

    boolean allowsHolds(long nowNanos) {
        Term now = term;
        return now.holdNanos > 0 && (nowNanos - now.startNanos < now.holdNanos || mayBeRenewed(now, nowNanos));
    }

    /** After a pause the agent's renewals are still in the pipe. They have until the next look, however many pauses follow. */
    private boolean mayBeRenewed(Term over, long nowNanos) {
        Long foundNanos = over.foundOverNanos;
        return pauses.isWaking(nowNanos) && (foundNanos == null || nowNanos - foundNanos < LOOK_NANOS);
    }

    /** Whoever enforces it is about to. */
    void look(long nowNanos) {
        pauses.beat(nowNanos);
        Term now = term;
        if (now.foundOverNanos == null && nowNanos - now.startNanos >= now.holdNanos) {
            now.foundOverNanos = nowNanos;
        }
    }

    boolean allowsMarks(long nowNanos) {
        Term now = term;
        return now.marksNanos > 0 && nowNanos - now.startNanos < now.marksNanos;
    }

    /** How long whoever enforces it may sleep. An end that has come since the last look began is due at once. */
    long untilLookNanos(long lookedNanos, long nowNanos) {
        Term now = term;
        long untilNanos = LOOK_NANOS;
        for (long lengthNanos : new long[] {now.holdNanos, now.marksNanos}) {
            if (lookedNanos - now.startNanos < lengthNanos) {
                untilNanos = Math.min(untilNanos, lengthNanos - (nowNanos - now.startNanos));
            }
        }
        return Math.max(0, untilNanos);
    }

    private static long nanos(int millis, int millisMax) {
        return MILLISECONDS.toNanos(Math.max(0, Math.min(millis, millisMax)));
    }
}
