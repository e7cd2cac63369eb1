package io.foreflow.agent.scheduler.budget;

import io.foreflow.agent.scheduler.HostScheduler;

/**
 * How much one {@link HostScheduler#advance} may still do. It counts steps and not time, so that a seeded run repeats
 * itself. A step is about one look at a block, a file or a fetch.
 *
 * <p>A piece of work that has begun runs to its end and overdraws the budget, so each piece must be bounded by itself.
 */
public final class Budget {
    /** What the caller is taken to spend on one of its {@link HostScheduler.Actions}, which may wake a thread. */
    public static final int ACTION_STEPS = 100;

    /** A millisecond or two. */
    private static final int STEPS = 20_000;

    /** The most that one search, or one line of {@link Chores}, takes before others have their turn. */
    private static final int SLICE_STEPS = 2_000;

    private long spentSteps;
    private long endSteps = STEPS;

    public void renew() {
        endSteps = spentSteps + STEPS;
    }

    public void spend(long steps) {
        spentSteps += steps;
    }

    public boolean isSpent() {
        return spentSteps >= endSteps;
    }

    /** Since the scheduler started. */
    public long spentSteps() {
        return spentSteps;
    }

    /** Whether a whole budget's worth has been spent since the {@link #spentSteps} were these. */
    public boolean isWholeSince(long startSteps) {
        return spentSteps - startSteps >= STEPS;
    }

    /** Whether a slice has been spent since the {@link #spentSteps} were these. */
    public boolean isSliceOver(long startSteps) {
        return spentSteps - startSteps >= SLICE_STEPS;
    }
}
