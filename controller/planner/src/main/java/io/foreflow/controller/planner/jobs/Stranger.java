package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.Optional;

/**
 * A running job that has no part in {@link Tonight}. Times are in seconds from now.
 *
 * @param isOfBatch whether the night's end waits for it
 * @param latestSeconds how long the range allows for it, since nothing says how long it will take
 * @param deadlineSeconds when its rule wants it over, or infinity
 */
record Stranger(JobRun run, boolean isOfBatch, double latestSeconds, double deadlineSeconds) {
    /** In lengths of the mean job. */
    private static final double LONG_JOB = 2;

    /** Empty for a server or a stream, unless its runs are short ones that can meet a deadline. */
    static Optional<Stranger> of(JobRun run, Tonight tonight, List<JobRule> rules) {
        double ageSeconds = (tonight.nowMillis - run.getStartMillis()) / 1e3;
        LongLived longLived = tonight.routine.longLived;
        double deadlineSeconds = deadlineSecondsOf(run, tonight, rules);
        if (!longLived.includesAt(run, tonight.nowMillis)) {
            // It may be a long job, or run for as long again.
            return Optional.of(new Stranger(
                    run, true, Math.max(LONG_JOB * tonight.routine.jobSeconds, ageSeconds), deadlineSeconds));
        }
        // A time of day that passed before its start was an earlier run's.
        return Double.isFinite(deadlineSeconds) && deadlineSeconds > -ageSeconds
                ? longLived
                        .secondsInSeries(run, ageSeconds + deadlineSeconds)
                        .map(seconds -> new Stranger(run, false, Math.abs(seconds - ageSeconds), deadlineSeconds))
                : Optional.empty();
    }

    private static double deadlineSecondsOf(JobRun run, Tonight tonight, List<JobRule> rules) {
        boolean isRerun = tonight.routine
                .find(tonight.routine.names.jobOf(run))
                .map(job -> tonight.parts.get(job.index))
                .filter(part -> part.state == Tonight.State.ENDED)
                .isPresent();
        Optional<Deadline> deadline = JobRule.of(run, rules).deadline();
        return tonight.endOfAllowance(run, deadline)
                .orElseGet(() -> tonight.deadlineSecondsOfStranger(
                        run, deadline.flatMap(Deadline::timeOfDay).filter(time -> !isRerun)));
    }
}
