package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Scalars;
import io.foreflow.controller.planner.jobs.Tonight.Part;
import io.foreflow.controller.planner.jobs.Tonight.State;
import io.foreflow.wire.JobRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;

/**
 * When tonight's jobs are expected to end. Moments are in milliseconds since 1970.
 *
 * @param nightsLearnt how many earlier nights it rests on
 * @param resemblesEarlierNights if not, the planner ignores them, and the times cover only the jobs that are known
 * @param criticalPath the chain of jobs that ends last
 * @param atRisk jobs that may end after their deadlines
 * @param unmatchedRules the {@code match} of each rule that names no job of tonight or the nights before
 */
public record Forecast(
        int nightsLearnt,
        boolean resemblesEarlierNights,
        long earliestEndMillis,
        long expectedEndMillis,
        long latestEndMillis,
        List<Expected> criticalPath,
        List<AtRisk> atRisk,
        List<String> unmatchedRules) {

    /** A job on the critical path, whose state is waiting, running or ended. */
    public record Expected(String job, String state, long endMillis) {}

    public record AtRisk(String job, long deadlineMillis, long expectedEndMillis, long latestEndMillis) {}

    /** @param leastSeconds what the bytes that are left need, whatever their order */
    static Forecast of(
            Tonight tonight,
            int nightsLearnt,
            double leastSeconds,
            Function<JobRun, OptionalDouble> deadlineSeconds,
            List<String> unmatchedRules,
            long nowMillis) {
        List<Part> present = tonight.parts.stream()
                .filter(part -> part.state != State.ABSENT)
                .toList();
        Optional<Part> last = present.stream().max(Comparator.comparingDouble(part -> part.end.expected()));
        Estimate end =
                present.stream().map(part -> part.end).reduce(Estimate::max).orElse(Estimate.exactly(0));
        double floorSeconds = leastSeconds > 0 ? leastSeconds : Double.NEGATIVE_INFINITY;
        List<Expected> path = new ArrayList<>();
        for (Part part = last.orElse(null); part != null; part = part.gate) {
            if (part.state != State.ABSENT) {
                path.add(new Expected(
                        part.job.identity.toString(), Scalars.format(part.state), at(nowMillis, part.end.expected())));
            }
        }
        Collections.reverse(path);
        List<AtRisk> atRisk = new ArrayList<>();
        for (Part part : present) {
            deadlineSeconds.apply(part.sample()).stream()
                    .filter(deadline -> part.end.latest() > deadline)
                    .forEach(deadline -> atRisk.add(new AtRisk(
                            part.job.identity.toString(),
                            at(nowMillis, deadline),
                            at(nowMillis, part.end.expected()),
                            at(nowMillis, part.end.latest()))));
        }
        return new Forecast(
                nightsLearnt,
                tonight.resemblesRoutine(),
                at(nowMillis, Math.max(floorSeconds, end.earliest())),
                at(nowMillis, Math.max(floorSeconds, end.expected())),
                at(nowMillis, end.max(Estimate.exactly(floorSeconds)).latest()),
                path,
                atRisk,
                unmatchedRules);
    }

    private static long at(long nowMillis, double seconds) {
        return nowMillis + Math.round(1e3 * seconds);
    }
}
