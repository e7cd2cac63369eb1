package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Scalars;
import io.foreflow.controller.planner.jobs.Outcomes.Estimate;
import io.foreflow.controller.planner.jobs.Tonight.Part;
import io.foreflow.wire.JobRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * When the night's jobs are expected to end. Moments are in milliseconds since 1970.
 *
 * @param nightsLearnt how many earlier nights it rests on
 * @param resemblesEarlierNights if not, the planner ignores them, and the times cover only the jobs that are known
 * @param deadlineMillis the whole night's, or 0 if it has none
 * @param criticalPath the chain of jobs that ends last
 * @param atRisk jobs that may end after their deadlines
 * @param failed the night's jobs whose last attempt has failed, as their sources have reported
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
        long deadlineMillis,
        List<Expected> criticalPath,
        List<AtRisk> atRisk,
        List<Failed> failed,
        List<String> unmatchedRules,
        List<String> longLived,
        List<String> caveats) {

    /** A job on the critical path, with its {@link JobState} in lower case. */
    public record Expected(String job, String state, long endMillis) {}

    /** Both ends are 0 if nothing says when it will end, because it is not learnt or has been left out. */
    public record AtRisk(String job, long deadlineMillis, long expectedEndMillis, long latestEndMillis) {
        /** How long after its deadline it is expected to end. Negative if only its range is late, and infinite if nothing says. */
        public double overrunSeconds() {
            return expectedEndMillis == 0 ? Double.POSITIVE_INFINITY : (expectedEndMillis - deadlineMillis) / 1e3;
        }
    }

    /** A job, and the application that was its last attempt. */
    public record Failed(String job, String id) {}

    /** An unknown job's deadline is at risk unless it leaves time for this many mean jobs, and for the job's age again. */
    private static final double LONG_JOB = 2;

    /** How long after its deadline the night is expected to end. NaN if it has no deadline, or no job. */
    public double overrunSeconds() {
        return deadlineMillis == 0 || criticalPath.isEmpty() ? Double.NaN : (expectedEndMillis - deadlineMillis) / 1e3;
    }

    /** @param unended every run that is queued or running, whenever it began */
    static Forecast of(
            Tonight tonight,
            long deadlineMillis,
            List<JobRun> unended,
            List<JobRule> rules,
            List<String> unmatchedRules,
            List<String> longLived,
            List<String> warnings) {
        Outcomes outcomes = new Outcomes(tonight);
        List<AtRisk> atRisk = new ArrayList<>();
        for (Part part : tonight.parts) {
            if (Double.isInfinite(part.atRiskSeconds)) {
                continue;
            }
            String name = part.job.identity.toString();
            long dueMillis = tonight.millisAt(part.atRiskSeconds);
            Estimate end = outcomes.endOf(part);
            if (part.isCounted && end.latest() > part.atRiskSeconds) {
                atRisk.add(
                        new AtRisk(name, dueMillis, tonight.millisAt(end.expected()), tonight.millisAt(end.latest())));
            } else if (!part.isCounted && part.job.isExpected && part.job.tookSeconds > part.atRiskSeconds) {
                atRisk.add(new AtRisk(name, dueMillis, 0, 0));
            }
        }
        List<JobRun> unknown = unended.stream()
                .filter(run -> tonight.partOf(run.getId()).isEmpty())
                .toList();
        unknown.forEach(run ->
                riskOfUnknown(run, JobRule.of(run, rules).deadline(), tonight).ifPresent(atRisk::add));
        List<Part> path = outcomes.criticalPath();
        Estimate end = outcomes.night();
        return new Forecast(
                tonight.routine.learntNights.size(),
                tonight.resemblesRoutine,
                tonight.millisAt(end.earliest()),
                tonight.millisAt(end.expected()),
                tonight.millisAt(end.latest()),
                deadlineMillis,
                path.stream()
                        .map(part -> new Expected(
                                part.job.identity.toString(),
                                Scalars.format(part.state),
                                tonight.millisAt(outcomes.endOf(part).expected())))
                        .toList(),
                atRisk,
                failedIn(tonight, rules),
                unmatchedRules,
                longLived,
                Caveats.of(warnings, tonight, unknown, path, rules));
    }

    /** Tonight's failed runs that are of no known job, and that a rule gives a deadline or makes part of the night. */
    static Stream<JobRun> failedUnknown(Tonight tonight, List<JobRule> rules) {
        return tonight.unknownRuns.stream()
                .filter(run -> JobState.of(run) == JobState.FAILED && isNamedByRule(run, tonight, rules))
                .sorted(RunLog.BY_START);
    }

    private static boolean isNamedByRule(JobRun run, Tonight tonight, List<JobRule> rules) {
        return JobRule.of(run, rules).deadline().isPresent()
                || tonight.routine.longLived.stated(run).isPresent();
    }

    /** A failure that is only assumed is left out, since a source that is down would make every running job one. */
    private static List<Failed> failedIn(Tonight tonight, List<JobRule> rules) {
        Stream<Failed> known = tonight.parts.stream()
                .filter(part -> part.state == JobState.FAILED && RunLog.isSettled(part.sample()))
                .filter(part -> part.job.isExpected || isNamedByRule(part.sample(), tonight, rules))
                .map(part ->
                        new Failed(part.job.identity.toString(), part.sample().getId()));
        Stream<Failed> unknown = failedUnknown(tonight, rules)
                .filter(RunLog::isSettled)
                .map(run -> new Failed(run.getName(), run.getId()));
        return Stream.concat(known, unknown).toList();
    }

    /** A server or a stream meets no deadline, unless its runs are short ones. */
    private static Optional<AtRisk> riskOfUnknown(JobRun run, Optional<Deadline> deadline, Tonight tonight) {
        Routine routine = tonight.routine;
        boolean isRerun = routine.find(routine.names.jobOf(run))
                .filter(job -> tonight.parts.get(job.index).state == JobState.DONE)
                .isPresent();
        double dueSeconds = tonight.endOfAllowance(run, deadline)
                .orElseGet(() -> tonight.deadlineSecondsOfUnknown(
                        run, deadline.flatMap(Deadline::timeOfDay).filter(time -> !isRerun)));
        double ageSeconds = tonight.ageSeconds(run);
        Optional<Double> leftSeconds = Optional.of(Math.max(LONG_JOB * routine.jobSeconds, ageSeconds));
        if (Double.isFinite(dueSeconds) && routine.longLived.includesAt(run, tonight.nowMillis)) {
            // A time of day that passed before its start was an earlier run's.
            leftSeconds = routine.longLived
                    .secondsInSeries(run, ageSeconds + dueSeconds)
                    .filter(seconds -> dueSeconds > tonight.secondsTo(run.getStartMillis()))
                    .map(seconds -> Math.abs(seconds - ageSeconds));
        }
        return leftSeconds
                .filter(seconds -> seconds > dueSeconds)
                .map(seconds -> new AtRisk(run.getName(), tonight.millisAt(dueSeconds), 0, 0));
    }
}
