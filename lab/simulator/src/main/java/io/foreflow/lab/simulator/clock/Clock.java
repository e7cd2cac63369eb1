package io.foreflow.lab.simulator.clock;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Simulated time: a four-way heap of timers, and the chores that follow each. One thread owns it. */
public final class Clock {
    /** About 36 years. */
    public static final long HORIZON_NANOS = 1L << 60;

    private static final int FAN_OUT = 4;

    private final Queue<DeferredStep> decisions = new ArrayDeque<>();
    private final Queue<DeferredStep> consequences = new ArrayDeque<>();
    private Timer[] timers = new Timer[64];
    private long[] dueNanos = new long[64];
    private int size;
    private long sequence;
    private long nowNanos;

    public long nowNanos() {
        return nowNanos;
    }

    public double nowSeconds() {
        return (double) nowNanos / 1e9;
    }

    public Timer timer(Runnable action) {
        return new Timer(this, action);
    }

    public void after(long delayNanos, Runnable action) {
        timer(action).setIn(delayNanos);
    }

    public void every(long periodNanos, Runnable action) {
        after(periodNanos, () -> {
            action.run();
            every(periodNanos, action);
        });
    }

    /** A chore that may change what flows. */
    public DeferredStep decision(Runnable action) {
        return new DeferredStep(decisions, action);
    }

    /** A chore that waits for all decisions, so that rates are worked out once for all of them. */
    public DeferredStep consequence(Runnable action) {
        return new DeferredStep(consequences, action);
    }

    /** Does the pending chores, then moves to the next timer and fires it. There must be one. */
    void step() {
        doChores();
        fireNext();
    }

    /** Does all that is due up to a time, and stops there. */
    void runUntil(long endNanos) {
        for (doChores(); size > 0 && dueNanos[0] <= endNanos; doChores()) {
            fireNext();
        }
        nowNanos = endNanos;
    }

    /** Moves on without firing anything, so that timers which were due meanwhile fire late. */
    void skipTo(long laterNanos) {
        nowNanos = laterNanos;
    }

    private void doChores() {
        while (!decisions.isEmpty() || !consequences.isEmpty()) {
            (decisions.isEmpty() ? consequences : decisions).remove().run();
        }
    }

    private void fireNext() {
        Timer next = timers[0];
        nowNanos = Math.max(nowNanos, dueNanos[0]);
        remove(next);
        next.action.run();
    }

    long dueNanos(Timer timer) {
        return dueNanos[timer.position];
    }

    void schedule(Timer timer, long atNanos) {
        if (!timer.isSet()) {
            if (size == timers.length) {
                timers = Arrays.copyOf(timers, 2 * size);
                dueNanos = Arrays.copyOf(dueNanos, 2 * size);
            }
            timer.position = size++;
        }
        timer.sequence = sequence++;
        sift(timer, atNanos, timer.position);
    }

    void remove(Timer timer) {
        int hole = timer.position;
        timer.position = Timer.IDLE;
        if (hole < --size) {
            sift(timers[size], dueNanos[size], hole);
        }
    }

    private void sift(Timer timer, long atNanos, int start) {
        int hole = start;
        while (hole > 0 && !precedes((hole - 1) / FAN_OUT, atNanos, timer)) {
            hole = moveInto(hole, (hole - 1) / FAN_OUT);
        }
        for (int first = hole * FAN_OUT + 1; hole >= start && first < size; first = hole * FAN_OUT + 1) {
            int least = first;
            for (int child = first + 1; child < Math.min(first + FAN_OUT, size); child++) {
                if (precedes(child, dueNanos[least], timers[least])) {
                    least = child;
                }
            }
            if (!precedes(least, atNanos, timer)) {
                break;
            }
            hole = moveInto(hole, least);
        }
        timers[hole] = timer;
        dueNanos[hole] = atNanos;
        timer.position = hole;
    }

    private boolean precedes(int position, long atNanos, Timer timer) {
        return dueNanos[position] != atNanos
                ? dueNanos[position] < atNanos
                : timers[position].sequence < timer.sequence;
    }

    private int moveInto(int hole, int from) {
        timers[hole] = timers[from];
        dueNanos[hole] = dueNanos[from];
        timers[hole].position = hole;
        return from;
    }
}
