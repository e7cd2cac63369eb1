package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.Optional;

/**
 * A running job that has no part in {@link Tonight}. Times are in seconds from now.
 *
 * @param latestSeconds how long the range allows for it, since nothing says how long it will take
 * @param deadlineSeconds when its rule wants it over, or infinity
 */
record Stranger(JobRun run, double latestSeconds, double deadlineSeconds) {
    /** In lengths of the mean job. */
    private static final double LONG_JOB = 2;

    /** It may be a long job, or run for as long again. */
    static Stranger of(JobRun run, Tonight tonight, List<JobRule> rules) {
        boolean isRerun = tonight.routine
                .find(tonight.routine.names.jobOf(run))
                .map(job -> tonight.parts.get(job.index))
                .filter(part -> part.state == Tonight.State.ENDED)
                .isPresent();
        Optional<Deadline> deadline = JobRule.of(run, rules).deadline();
        return new Stranger(
                run,
                Math.max(LONG_JOB * tonight.routine.jobSeconds, (tonight.nowMillis - run.getStartMillis()) / 1e3),
                tonight.endOfAllowance(run, deadline)
                        .orElseGet(() -> tonight.deadlineSecondsOfStranger(
                                run, deadline.flatMap(Deadline::timeOfDay).filter(time -> !isRerun))));
    }
}
