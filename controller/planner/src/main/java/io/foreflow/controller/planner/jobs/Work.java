package io.foreflow.controller.planner.jobs;

/**
 * Part of a job.
 *
 * @param aloneSeconds what its shuffles need with the cluster to themselves
 */
public record Work(double computeSeconds, double aloneSeconds) {
    /** A shuffle among others seldom gets its best rate, even when it goes first. */
    private static final double SHUFFLE_MARGIN = 1.3;

    /** What a plan allows for it. */
    public double seconds() {
        return computeSeconds + SHUFFLE_MARGIN * aloneSeconds;
    }

    double bestSeconds() {
        return computeSeconds + aloneSeconds;
    }

    Work plus(double moreComputeSeconds, double moreAloneSeconds) {
        return new Work(Math.max(0, computeSeconds + moreComputeSeconds), aloneSeconds + moreAloneSeconds);
    }
}
