package io.foreflow.lab.emulator.pacing;

import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Usage;

/**
 * Keeps the account between the time that has passed and the time that a link or disk has spent working. Timers fire
 * late, so work that was waiting may catch up; what is too late for that is lost, and shows that the machine set the
 * pace. Owned by one thread.
 */
public final class WorkClock {
    /** Covers a garbage collection or a wait for a core. Longer, and catching up would be a burst that no link has. */
    static final long CATCH_UP_MAX_NANOS = 100_000_000;

    private long settledNanos;
    private long creditNanos;
    private boolean backlogged;
    private long backloggedNanos;
    private long lostNanos;

    public WorkClock(long nowNanos) {
        settledNanos = nowNanos;
    }

    /** Brings the account up to date. Idle time pays off debt and earns no credit. */
    public void settle(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - settledNanos);
        settledNanos += elapsedNanos;
        if (backlogged) {
            backloggedNanos += elapsedNanos;
            lostNanos += Math.max(0, creditNanos + elapsedNanos - CATCH_UP_MAX_NANOS);
            creditNanos = Math.min(creditNanos + elapsedNanos, CATCH_UP_MAX_NANOS);
        } else if (creditNanos < 0) {
            creditNanos = Math.min(0, creditNanos + elapsedNanos);
        }
    }

    /** Says whether work is waiting, from the last {@link #settle} on. */
    public void setBacklogged(boolean waiting) {
        backlogged = waiting;
    }

    public void spend(long workNanos) {
        creditNanos -= workNanos;
    }

    /** How long until all the work that was charged is done; 0 if it is. */
    public long debtNanos() {
        return Math.max(0, -creditNanos);
    }

    /** Gives up catching up, because the work that was late is gone. */
    public void forfeitCredit() {
        creditNanos = Math.min(0, creditNanos);
    }

    /** Returns the account since the last call. */
    public Usage takeUsage(Kind kind, String name, double loadSeconds) {
        Usage usage = new Usage(kind, name, loadSeconds, backloggedNanos / 1e9, lostNanos / 1e9);
        backloggedNanos = 0;
        lostNanos = 0;
        return usage;
    }
}
