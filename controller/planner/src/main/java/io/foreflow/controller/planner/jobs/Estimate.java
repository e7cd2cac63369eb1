package io.foreflow.controller.planner.jobs;

import java.util.Arrays;

/** A time in seconds from now, with the range that holds it nine times in ten. */
record Estimate(double earliest, double expected, double latest) {
    static Estimate of(double[] draws) {
        double[] sorted = draws.clone();
        Arrays.sort(sorted);
        int beyond = sorted.length / 20;
        return new Estimate(sorted[beyond], sorted[sorted.length / 2], sorted[sorted.length - 1 - beyond]);
    }
}
