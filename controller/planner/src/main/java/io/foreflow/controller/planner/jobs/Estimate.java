package io.foreflow.controller.planner.jobs;

import java.util.Arrays;

/** A time in seconds from now, with the range that holds it nine times in ten. */
record Estimate(double earliest, double expected, double latest) {
    /** With a range that holds the other's too. */
    Estimate orElse(Estimate other) {
        return new Estimate(Math.min(earliest, other.earliest), expected, Math.max(latest, other.latest));
    }

    /** The median of some draws, and the range of others. It sorts both. */
    static Estimate of(double[] forMedian, double[] forRange) {
        Arrays.sort(forMedian);
        Arrays.sort(forRange);
        double median = forMedian[forMedian.length / 2];
        // Draws know only the surprises that were thought of, so they are cut at a 25th and not a 20th.
        int beyond = forRange.length / 25;
        return new Estimate(
                Math.min(median, forRange[beyond]), median, Math.max(median, forRange[forRange.length - 1 - beyond]));
    }
}
