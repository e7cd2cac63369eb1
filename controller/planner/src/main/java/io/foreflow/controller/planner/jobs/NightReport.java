package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What really happened on one night. It is worked out from the {@link RunLog}, and so outlives any controller. Moments are
 * in milliseconds since 1970.
 *
 * @param startMillis of the first job. Here and in the end, the chain and the earlier nights, long-lived runs do not count
 * @param endMillis of the last job that has ended, or 0
 * @param jobsToCome those that are still expected, and have not started
 * @param timeline every job, in the order of their starts
 * @param criticalPath the job that ended last, after the chain of jobs that it is taken to have waited for
 * @param earlier the nights before, newest first
 * @param caveats sentences on why runs may be missing or wrong, and on the links of that chain that are not proven
 */
public record NightReport(
        long startMillis,
        long endMillis,
        long jobsToCome,
        List<Run> timeline,
        List<Run> criticalPath,
        Saved saved,
        List<Earlier> earlier,
        List<String> caveats) {
    /**
     * One job of the night.
     *
     * @param endMillis 0 if it has not ended
     * @param unlisted its failure is only assumed, because no source lists it any more
     * @param longLived it is a server's or a stream's, or outlasted a night
     * @param fetchSeconds for how long a fetch of it was open, or 0 if that was not watched
     * @param usualSeconds its median on the nights before, or 0 if it is new
     */
    public record Run(
            String name,
            String id,
            long startMillis,
            long endMillis,
            boolean failed,
            boolean unlisted,
            boolean longLived,
            double fetchSeconds,
            double usualSeconds) {}

    public record Earlier(long startMillis, long endMillis, int jobs, Saved saved) {}

    /**
     * What agents estimate to have saved while a night's jobs ran.
     *
     * @param unwatchedJobs those that have ended, and that no one leader watched from their start
     * @param unmanagedJobs those that were watched, and for which no agent was active
     * @param unmanaged no agent was active during any job that was watched
     */
    public record Saved(
            Savings.Figure time, long watchedJobs, long unwatchedJobs, long unmanagedJobs, boolean unmanaged) {
        static Saved of(List<JobRun> batch) {
            List<JobRun> watched = batch.stream().filter(Savings::isKnownOf).toList();
            long unmanagedJobs = watched.stream()
                    .filter(run -> run.getSaving().getUnmanaged())
                    .count();
            return new Saved(
                    Savings.during(batch),
                    watched.size(),
                    batch.stream().filter(run -> run.getEndMillis() != 0).count() - watched.size(),
                    unmanagedJobs,
                    !watched.isEmpty() && unmanagedJobs == watched.size());
        }
    }

    /** Counts the nights that had a job back from the newest, which is 0. */
    static Optional<NightReport> of(
            List<JobRun> runs,
            int back,
            Tonight tonight,
            LongLived longLived,
            List<JobRule> rules,
            Nights nights,
            List<String> caveats) {
        List<List<JobRun>> byNight =
                List.copyOf(nights.split(runs).descendingMap().values());
        if (back < 0 || back >= byNight.size()) {
            return Optional.empty();
        }
        List<JobRun> night = byNight.get(back);
        int first = runs.indexOf(night.get(0));
        // Each of the two routines of a large night takes many seconds.
        CompletableFuture<Routine> withTonight = CompletableFuture.supplyAsync(
                () -> new Routine(runs.subList(0, first + night.size()), longLived, rules, nights));
        Routine usual = new Routine(runs.subList(0, first), longLived, rules, nights);
        Map<JobRun, Double> usualSeconds = new HashMap<>();
        usual.identify(night).forEach((identity, run) -> usual.find(identity)
                .ifPresent(job -> usualSeconds.put(run, job.tookSeconds)));
        Function<JobRun, Run> describe = run -> new Run(
                run.getName(),
                run.getId(),
                run.getStartMillis(),
                run.getEndMillis(),
                run.getFailed(),
                run.getFailed() && !RunLog.isSettled(run),
                longLived.includes(run),
                run.hasFetchingSeconds()
                        ? run.getFetchingSeconds()
                        : run.getShufflesList().stream()
                                .mapToDouble(ShuffleStep::getFetchSeconds)
                                .sum(),
                usualSeconds.getOrDefault(run, 0.0));
        Earlier span = spanOf(night, longLived);
        Map<Identity, JobRun> identified = withTonight.join().identify(night);
        List<Identity> chain = lastChain(identified, withTonight.join());
        List<Run> path = new ArrayList<>(
                chain.stream().map(identified::get).map(describe).toList());
        Collections.reverse(path);
        return Optional.of(new NightReport(
                span.startMillis,
                span.endMillis,
                nights.numberAt(span.startMillis) == nights.numberAt(tonight.nowMillis)
                        ? tonight.parts.stream().filter(Tonight.Part::isToCome).count()
                        : 0,
                night.stream().map(describe).toList(),
                path,
                span.saved,
                byNight.stream()
                        .skip(back + 1L)
                        .map(before -> spanOf(before, longLived))
                        .toList(),
                Caveats.withUnprovenLinks(
                        caveats,
                        chain.stream()
                                .flatMap(identity -> withTonight.join().find(identity).stream())
                                .toList())));
    }

    private static Earlier spanOf(List<JobRun> night, LongLived longLived) {
        List<JobRun> batch = longLived.batchOf(night);
        return new Earlier(
                (batch.isEmpty() ? night : batch).get(0).getStartMillis(), endOf(batch), batch.size(), Saved.of(batch));
    }

    /** From the job that ended last, backwards. */
    private static List<Identity> lastChain(Map<Identity, JobRun> runs, Routine routine) {
        Comparator<Identity> byEnd = Comparator.comparingLong(
                identity -> Objects.requireNonNull(runs.get(identity)).getEndMillis());
        List<Identity> path = new ArrayList<>();
        for (Optional<Identity> last = runs.keySet().stream().max(byEnd); last.isPresent(); ) {
            path.add(last.get());
            last = routine.find(last.get()).stream()
                    .flatMap(job -> job.predecessors.stream())
                    .map(before -> before.identity)
                    .filter(runs::containsKey)
                    .max(byEnd);
        }
        return path;
    }

    static long endOf(List<JobRun> night) {
        return night.stream().mapToLong(JobRun::getEndMillis).max().orElse(0);
    }
}
