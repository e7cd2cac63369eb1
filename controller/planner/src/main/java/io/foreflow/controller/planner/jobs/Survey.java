package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the {@link Routine} and {@link Tonight} in step with the log, the rules and the clock. That takes a pass over every
 * job, and seconds when a night has ended, so the planner reads only the last result. Safe from any thread.
 */
final class Survey {
    /**
     * What one survey has found.
     *
     * @param runs those that began tonight, in the order of their starts
     * @param identified the same, as {@link Routine#identify} has them
     * @param runningBatchIds of the running jobs that are no servers or streams, whenever they began
     */
    record Result(Tonight tonight, List<JobRun> runs, Map<Identity, JobRun> identified, Set<String> runningBatchIds) {}

    private final RunLog log;
    private final Nights nights;
    private final Supplier<List<JobRule>> rules;
    private final MatchedRules matched = new MatchedRules();
    private List<JobRun> learntRuns = List.of();
    private List<JobRule> learntRules = List.of();
    private volatile Result latest;

    Survey(RunLog log, Nights nights, Supplier<List<JobRule>> rules, long nowMillis) {
        this.log = log;
        this.nights = nights;
        this.rules = rules;
        Routine none = routineOf(learntRuns, learntRules, 0);
        latest = new Result(
                tonightOf(none, Map.of(), new ShuffleTimes(log, nowMillis), nowMillis), List.of(), Map.of(), Set.of());
    }

    /** It never waits. */
    Result latest() {
        return latest;
    }

    synchronized Result renew(ShuffleTimes times, LongSupplier wallMillis) {
        long night = nights.numberAt(wallMillis.getAsLong());
        List<JobRun> all = log.runs();
        List<JobRule> nowRules = rules.get();
        List<JobRun> earlier = all.subList(0, nights.countBefore(night, all));
        List<JobRun> runs = all.subList(earlier.size(), nights.countBefore(night + 1, all));
        boolean isLearnt = nowRules.equals(learntRules) && earlier.equals(learntRuns);
        Routine routine = isLearnt ? latest.tonight.routine : routineOf(earlier, nowRules, night);
        Map<Identity, JobRun> identified = latest.identified;
        if (!isLearnt || !runs.equals(latest.runs)) {
            // Masking names for the first time is slow, and of no use until there is a routine to look them up in.
            identified = routine.jobs.isEmpty() ? Map.of() : routine.identify(runs);
        }
        matched.follow(nowRules, routine.jobs.size());
        long nowMillis = wallMillis.getAsLong();
        Set<String> runningBatchIds = all.stream()
                .filter(run -> run.getEndMillis() == 0 && !routine.longLived.includesAt(run, nowMillis))
                .map(JobRun::getId)
                .collect(Collectors.toSet());
        latest = new Result(tonightOf(routine, identified, times, nowMillis), runs, identified, runningBatchIds);
        learntRuns = earlier;
        learntRules = nowRules;
        return latest;
    }

    synchronized Tonight tonightOf(
            Routine routine, Map<Identity, JobRun> identified, ShuffleTimes times, long nowMillis) {
        return new Tonight(
                routine, identified, times, nights, run -> matched.of(run).deadline(), nowMillis);
    }

    private Routine routineOf(List<JobRun> earlier, List<JobRule> inForce, long tonight) {
        LongLived longLived = new LongLived(earlier, tonight, inForce, nights);
        return new Routine(Retention.recent(earlier, nights, tonight), longLived, inForce, nights);
    }
}
