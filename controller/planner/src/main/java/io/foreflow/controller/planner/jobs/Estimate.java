package io.foreflow.controller.planner.jobs;

/**
 * A time in seconds from now, judged in three ways.
 *
 * @param hurried if each job's shuffles get their best rate
 * @param usual if each job takes its median. That is too long for one that had time to spare, and now has none.
 * @param longest if each job takes the longest that it ever has
 */
record Estimate(double hurried, double usual, double longest) {
    // Fitted on simulated nights: see journal/foresight.md.
    private static final double USUAL_WEIGHT = 0.2;
    private static final double EARLY_FACTOR = 0.85;
    private static final double LATE_FACTOR = 1.3;

    static Estimate exactly(double seconds) {
        return new Estimate(seconds, seconds, seconds);
    }

    Estimate max(Estimate other) {
        return new Estimate(
                Math.max(hurried, other.hurried), Math.max(usual, other.usual), Math.max(longest, other.longest));
    }

    Estimate plus(Estimate other) {
        return new Estimate(hurried + other.hurried, usual + other.usual, longest + other.longest);
    }

    double earliest() {
        return Math.min(hurried, EARLY_FACTOR * hurried);
    }

    double expected() {
        return hurried + USUAL_WEIGHT * (usual - hurried);
    }

    double latest() {
        return Math.max(longest, LATE_FACTOR * hurried);
    }
}
