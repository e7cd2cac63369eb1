package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Scalars;
import io.foreflow.controller.planner.jobs.Outcomes.Reading;
import io.foreflow.controller.planner.jobs.Tonight.Part;
import io.foreflow.controller.planner.jobs.Tonight.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * When tonight's jobs are expected to end. Moments are in milliseconds since 1970.
 *
 * @param nightsLearnt how many earlier nights it rests on
 * @param resemblesEarlierNights if not, the planner ignores them, and the times cover only the jobs that are known
 * @param criticalPath the chain of jobs that ends last
 * @param atRisk jobs that may end after their deadlines
 * @param unmatchedRules each {@code match} or {@code after} of a rule that names no job of tonight or the nights before
 * @param longLived the servers and streams that it leaves out
 * @param caveats sentences on what else it leaves out, or could not settle
 */
public record Forecast(
        int nightsLearnt,
        boolean resemblesEarlierNights,
        long earliestEndMillis,
        long expectedEndMillis,
        long latestEndMillis,
        List<Expected> criticalPath,
        List<AtRisk> atRisk,
        List<String> unmatchedRules,
        List<String> longLived,
        List<String> caveats) {

    /** A job on the critical path, whose state is waiting, late, running or ended. */
    public record Expected(String job, String state, long endMillis) {}

    /** Both ends are 0 if nothing says when it will end, because it is not learnt or has been left out. */
    public record AtRisk(String job, long deadlineMillis, long expectedEndMillis, long latestEndMillis) {}

    /** The ranges hold every reading of the unproven dependencies, and the other night that the same runs may mean. */
    static Forecast of(
            Tonight tonight,
            Optional<Tonight> otherwise,
            List<Stranger> strangers,
            Pressure pressure,
            List<String> unmatchedRules,
            List<String> longLived,
            List<String> caveats) {
        Outcomes outcomes = new Outcomes(tonight, Reading.EVERY_JOB, pressure);
        List<Part> present = tonight.parts.stream()
                .filter(part -> part.state != State.ABSENT)
                .toList();
        List<Expected> path = new ArrayList<>();
        List<RecurringJob> toCome = new ArrayList<>();
        boolean isAwaited = true;
        for (Optional<Part> last = outcomes.lastOf(present.stream());
                last.isPresent();
                last = outcomes.lastOf(tonight.predecessors(last.get()))) {
            Part part = last.get();
            if (isAwaited) {
                toCome.add(part.job);
                isAwaited = part.run.isEmpty();
            }
            if (part.state != State.ABSENT) {
                path.add(new Expected(
                        part.name(),
                        Scalars.format(part.state),
                        tonight.millisAt(outcomes.endOf(part).expected())));
            }
        }
        Collections.reverse(path);

        Estimate end = outcomes.night();
        Map<Part, Estimate> due = new LinkedHashMap<>();
        for (Part part : present) {
            if (Double.isFinite(part.atRiskSeconds)) {
                due.put(part, outcomes.endOf(part));
            }
        }
        if (tonight.parts.stream().anyMatch(part -> part.run.isEmpty() && !part.job.doubts.isEmpty())) {
            for (Reading reading : List.of(Reading.FIRST_CAUSE, Reading.LAST_CAUSE)) {
                Outcomes other = new Outcomes(tonight, reading, pressure);
                end = end.orElse(other.night());
                due.replaceAll((part, estimate) -> estimate.orElse(other.endOf(part)));
            }
        }
        if (otherwise.isPresent()) {
            end = end.orElse(new Outcomes(otherwise.get(), Reading.EVERY_JOB, pressure).night());
        }
        List<AtRisk> atRisk = new ArrayList<>();
        due.forEach((part, estimate) -> {
            if (estimate.latest() > part.atRiskSeconds) {
                atRisk.add(new AtRisk(
                        part.name(),
                        tonight.millisAt(part.atRiskSeconds),
                        tonight.millisAt(estimate.expected()),
                        tonight.millisAt(estimate.latest())));
            }
        });
        for (Part part : tonight.parts) {
            if (tonight.isMissed(part) && part.job.tookSeconds > part.atRiskSeconds) {
                atRisk.add(new AtRisk(part.name(), tonight.millisAt(part.atRiskSeconds), 0, 0));
            }
        }
        for (Stranger stranger : strangers) {
            if (stranger.isOfBatch()) {
                end = new Estimate(end.earliest(), end.expected(), Math.max(end.latest(), stranger.latestSeconds()));
            }
            if (stranger.latestSeconds() > stranger.deadlineSeconds()) {
                atRisk.add(new AtRisk(stranger.run().getName(), tonight.millisAt(stranger.deadlineSeconds()), 0, 0));
            }
        }
        return new Forecast(
                tonight.routine.nightCount,
                tonight.resemblesRoutine,
                tonight.millisAt(end.earliest()),
                tonight.millisAt(end.expected()),
                tonight.millisAt(end.latest()),
                path,
                atRisk,
                unmatchedRules,
                longLived,
                Caveats.withUnprovenLinks(caveats, toCome));
    }
}
