package io.foreflow.controller.core;

import java.util.concurrent.TimeUnit;

/**
 * How late the planning or the ordering thread is. Every renewal is shortened by that much, so leases end within 190 ms of when it
 * stopped or its work was due, and yet outlast any delay that is over sooner. See journal/late-planner.md.
 */
final class Punctuality {
    /** With a lease, this stays within the 200 ms of the fallback. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long PULSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Its last sign of life. */
    private volatile long aliveNanos;

    /** It has done all that was due before this. */
    private volatile long doneUntilNanos;

    Punctuality(long nowNanos) {
        aliveNanos = nowNanos;
        doneUntilNanos = nowNanos;
    }

    /** Safe from any thread. All else is the watched thread's. */
    long lateNanos(long nowNanos) {
        return Math.max(0, Math.max(nowNanos - aliveNanos, nowNanos - doneUntilNanos) - GRACE_NANOS);
    }

    /** Returns whether it took note, which is seldom, because other threads read it. */
    boolean pulse(long nowNanos) {
        boolean due = nowNanos - aliveNanos >= PULSE_NANOS;
        if (due) {
            aliveNanos = nowNanos;
        }
        return due;
    }

    void doneUntil(long nanos) {
        if (nanos - doneUntilNanos > 0) {
            doneUntilNanos = nanos;
        }
    }
}
