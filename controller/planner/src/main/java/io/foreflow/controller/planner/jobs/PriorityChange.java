package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.Tonight.Part;
import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.Optional;

/**
 * A new priority for one run, and what the forecast makes of it. Moments are in milliseconds since 1970.
 *
 * @param passed how many of its tenant's other jobs then have a lower priority
 * @param notPassed how many have the same or a higher one
 * @param ofOtherTenants how many jobs keep their share whatever its priority
 * @param othersLoseMaxSeconds what it still needs if its shuffles go first, or 0 if it is not expected to gain
 */
public record PriorityChange(
        String id,
        String name,
        int priority,
        int passed,
        int notPassed,
        int ofOtherTenants,
        Ends before,
        Ends after,
        double othersLoseMaxSeconds) {

    /**
     * Both ends are 0 if earlier nights do not have the job.
     *
     * @param atRisk the jobs that may miss their deadlines
     */
    public record Ends(long jobEndMillis, long nightEndMillis, List<String> atRisk) {
        static Ends of(JobRun run, Tonight tonight, Forecast forecast) {
            Optional<Part> part = tonight.partOf(run.getId());
            return new Ends(
                    part.map(own -> tonight.millisAt(
                                    new Outcomes(tonight).endOf(own).expected()))
                            .orElse(0L),
                    part.isEmpty() ? 0 : forecast.expectedEndMillis(),
                    forecast.atRisk().stream().map(Forecast.AtRisk::job).toList());
        }
    }
}
