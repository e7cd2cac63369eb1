package io.foreflow.controller.planner.jobs;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.foreflow.common.settings.Scalars;
import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What really happened on one night. It is worked out from the {@link RunLog}, and so outlives any controller. Moments are
 * in milliseconds since 1970.
 *
 * @param startMillis of the first job. Here and in the end, the chain and the earlier nights, only the night's own jobs count
 * @param endMillis of the last job that has ended, or 0
 * @param deadlineMillis the whole night's, as it is set now, or 0
 * @param jobsToCome those that are still expected, and have not started
 * @param missingJobs see {@link Summary}
 * @param timeline every job, in the order of their starts
 * @param criticalPath the job that ended last, after the chain of jobs that it is taken to have waited for
 * @param lateness of that chain. Null unless a job of it has ended that earlier nights have too
 * @param earlier the nights before, newest first
 * @param caveats sentences on why runs may be missing or wrong, and on the links of that chain that are not proven
 */
public record NightReport(
        long startMillis,
        long endMillis,
        long deadlineMillis,
        long jobsToCome,
        long missingJobs,
        List<Run> timeline,
        List<Run> criticalPath,
        @Nullable Lateness lateness,
        @JsonProperty(ROLLOUT) NightRollout rollout,
        List<Summary> earlier,
        List<String> caveats) {
    /** Scripts know it by this name. */
    private static final String ROLLOUT = "saved";

    /** A report on more runs goes by what the forecast has learnt, since learning up to its own night would take minutes. */
    private static final int LEARNT_AFRESH_MAX = 100_000;

    /**
     * One job of the night.
     *
     * @param startMillis when it was submitted
     * @param usualStartMillis its median on the nights before, or 0 if it is new
     * @param endMillis 0 if it has not ended
     * @param state its {@link JobState} in lower case
     * @param queuedSeconds how long it waited to be launched
     * @param unlisted its failure is only assumed, because no source lists it any more
     * @param longLived it is a server's or a stream's, or outlasted a night
     * @param oneOff no other night has it, and no rule makes it part of the night
     * @param fetchSeconds for how long a fetch of it was open, or 0 if that was not watched
     * @param usualSeconds its median from launch to end on the nights before, or 0 if it is new
     */
    public record Run(
            String name,
            String id,
            long startMillis,
            long usualStartMillis,
            long endMillis,
            String state,
            double queuedSeconds,
            boolean failed,
            boolean unlisted,
            boolean longLived,
            boolean oneOff,
            double fetchSeconds,
            double usualSeconds) {
        public boolean countsForNight() {
            return !longLived && !oneOff;
        }
    }

    /**
     * A night's batch in brief.
     *
     * @param unfinishedJobs those that are running or still to come
     * @param missingJobs those that at least half of the nights have, and this one lacks
     */
    public record Summary(
            long startMillis,
            long endMillis,
            int jobs,
            long failedJobs,
            long unfinishedJobs,
            long missingJobs,
            @JsonProperty(ROLLOUT) NightRollout rollout) {}

    public Summary summary() {
        List<Run> batch = timeline.stream().filter(Run::countsForNight).toList();
        return new Summary(
                startMillis,
                endMillis,
                batch.size(),
                batch.stream().filter(Run::failed).count(),
                batch.stream().filter(run -> run.endMillis == 0).count() + jobsToCome,
                missingJobs,
                rollout);
    }

    /**
     * Counts the nights that had a job back from the newest, which is 0.
     *
     * @param stored as {@link Retention#reachingRecent} gives them
     */
    static Optional<NightReport> of(
            List<JobRun> stored,
            int back,
            Tonight tonight,
            List<JobRule> rules,
            Nights nights,
            Optional<TimeOfDay> deadline,
            List<String> caveats) {
        List<JobRun> runs = Retention.recent(stored, nights, nights.numberAt(tonight.nowMillis));
        List<List<JobRun>> byNight =
                List.copyOf(nights.split(runs).descendingMap().values());
        if (back < 0 || back >= byNight.size()) {
            return Optional.empty();
        }
        List<JobRun> night = byNight.get(back);
        Optional<Routine> learnt = Optional.of(tonight.routine)
                .filter(routine ->
                        runs.size() > LEARNT_AFRESH_MAX && routine.nights.equals(nights) && !routine.jobs.isEmpty());
        LongLived longLived = learnt.map(routine -> routine.longLived)
                .orElseGet(() -> new LongLived(stored, nights.numberAt(tonight.nowMillis), rules, nights));
        IntFunction<Routine> ofFirst = count -> learnt.orElseGet(
                () -> new Routine(runs.subList(0, count), longLived, rules, nights, tonight.routine.graph));
        long number = nights.numberAt(night.get(0).getStartMillis());
        int first = nights.countBefore(number, runs);
        Routine usual = ofFirst.apply(first);
        IdentityHashMap<JobRun, RecurringJob> usualOf = new IdentityHashMap<>();
        usual.identify(night).forEach((identity, run) -> usual.find(identity).ifPresent(job -> usualOf.put(run, job)));
        // A retry has taken these attempts' places.
        night.stream().filter(JobRun::getFailed).forEach(run -> usual.find(usual.names.jobOf(run))
                .ifPresent(job -> usualOf.putIfAbsent(run, job)));
        List<List<JobRun>> batches = byNight.stream().map(longLived::batchOf).toList();
        JobNames names = learnt.map(routine -> routine.names).orElseGet(() -> longLived.namesFor(batches));
        // Each job has a set of the nights that it ran on, which its runs share.
        Map<Identity, BitSet> nightsByJob = new HashMap<>();
        List<List<BitSet>> nightsOfRuns = new ArrayList<>();
        for (List<JobRun> batch : batches) {
            List<BitSet> ofRuns = batch.stream()
                    .map(run -> nightsByJob.computeIfAbsent(names.jobOf(run), job -> new BitSet()))
                    .toList();
            ofRuns.forEach(ranOn -> ranOn.set(nightsOfRuns.size()));
            nightsOfRuns.add(ofRuns);
        }
        List<BitSet> usualJobs = nightsByJob.values().stream()
                .filter(ranOn -> ranOn.cardinality() > 1 && 2 * ranOn.cardinality() >= batches.size())
                .toList();
        IntFunction<List<JobRun>> ownOn = i -> ownOf(batches.get(i), nightsOfRuns.get(i), longLived);
        List<Summary> summaries = IntStream.range(0, batches.size())
                .mapToObj(i -> summarise(
                        byNight.get(i),
                        ownOn.apply(i),
                        usualJobs.stream().filter(ranOn -> !ranOn.get(i)).count()))
                .toList();
        Set<JobRun> own = new ReferenceLinkedOpenHashSet<>(ownOn.apply(back));
        Function<JobRun, Run> describe = run -> new Run(
                run.getName(),
                run.getId(),
                run.getStartMillis(),
                Optional.ofNullable(usualOf.get(run))
                        .map(job -> nights.millisAt(number, job.startSeconds))
                        .orElse(0L),
                run.getEndMillis(),
                Scalars.format(JobState.of(run)),
                JobState.queuedSeconds(run, tonight.nowMillis),
                run.getFailed(),
                run.getFailed() && !RunLog.isSettled(run),
                longLived.includes(run),
                !longLived.includes(run) && !own.contains(run),
                run.hasFetchingSeconds()
                        ? run.getFetchingSeconds()
                        : run.getShufflesList().stream()
                                .mapToDouble(ShuffleStep::getFetchSeconds)
                                .sum(),
                Optional.ofNullable(usualOf.get(run)).map(job -> job.runSeconds).orElse(0.0));
        Routine withTonight = ofFirst.apply(first + night.size());
        Summary span = summaries.get(back);
        Map<Identity, JobRun> identified = withTonight.identify(List.copyOf(own));
        List<Identity> chain = lastChain(identified, withTonight);
        List<JobRun> path = chain.stream().map(identified::get).toList();
        List<LatenessAccount.Step> steps = stepsOf(path, night, usualOf, usual.names);
        List<List<JobRun>> nightsBefore = byNight.stream()
                .skip(back + 1L)
                .limit(usual.learntNights.size())
                .toList();
        return Optional.of(new NightReport(
                span.startMillis,
                span.endMillis,
                nights.deadlineMillis(span.startMillis, deadline),
                nights.numberAt(span.startMillis) == nights.numberAt(tonight.nowMillis)
                                && tonight.routine.nights.equals(nights)
                        ? tonight.parts.stream().filter(Tonight.Part::isToCome).count()
                        : 0,
                span.missingJobs,
                night.stream().map(describe).toList(),
                path.stream().map(describe).toList(),
                steps.isEmpty() ? null : LatenessAccount.of(steps, usual, usualOf, nightsBefore),
                span.rollout,
                summaries.subList(back + 1, summaries.size()),
                Caveats.withUnprovenLinks(
                        caveats,
                        chain.stream()
                                .flatMap(identity -> withTonight.find(identity).stream())
                                .toList())));
    }

    /** The chain's jobs that have ended, and have usual times. A job's first attempt is the first failure since its last success. */
    private static List<LatenessAccount.Step> stepsOf(
            List<JobRun> chain, List<JobRun> night, IdentityHashMap<JobRun, RecurringJob> usualOf, JobNames names) {
        Map<Identity, Long> failingSinceMillis = new HashMap<>();
        IdentityHashMap<JobRun, Long> submittedMillis = new IdentityHashMap<>();
        for (JobRun run : night) {
            if (failingSinceMillis.isEmpty() && !run.getFailed()) {
                continue;
            }
            Identity job = names.jobOf(run);
            Optional.ofNullable(failingSinceMillis.remove(job)).ifPresent(millis -> submittedMillis.put(run, millis));
            if (run.getFailed()) {
                failingSinceMillis.put(job, submittedMillis.getOrDefault(run, run.getStartMillis()));
            }
        }
        return chain.stream()
                .filter(run -> run.getEndMillis() != 0)
                .flatMap(run -> Optional.ofNullable(usualOf.get(run))
                        .map(job -> new LatenessAccount.Step(
                                job, run, submittedMillis.getOrDefault(run, run.getStartMillis())))
                        .stream())
                .toList();
    }

    /** The jobs that recur, or that a rule names. A night with none keeps its one-off jobs. */
    private static List<JobRun> ownOf(List<JobRun> batch, List<BitSet> nightsOfRuns, LongLived longLived) {
        List<JobRun> own = IntStream.range(0, batch.size())
                .filter(i -> nightsOfRuns.get(i).cardinality() > 1
                        || longLived.stated(batch.get(i)).isPresent())
                .mapToObj(batch::get)
                .toList();
        return own.isEmpty() ? batch : own;
    }

    private static Summary summarise(List<JobRun> night, List<JobRun> own, long missingJobs) {
        return new Summary(
                (own.isEmpty() ? night : own).get(0).getStartMillis(),
                endOf(own),
                own.size(),
                own.stream().filter(JobRun::getFailed).count(),
                own.stream().filter(run -> run.getEndMillis() == 0).count(),
                missingJobs,
                NightRollout.of(own));
    }

    private static List<Identity> lastChain(Map<Identity, JobRun> runs, Routine routine) {
        Comparator<Identity> byEnd = Comparator.comparingLong(
                identity -> Objects.requireNonNull(runs.get(identity)).getEndMillis());
        List<Identity> path = new ArrayList<>();
        for (Optional<Identity> last = runs.keySet().stream().max(byEnd); last.isPresent(); ) {
            path.add(last.get());
            long startMillis = Objects.requireNonNull(runs.get(last.get())).getStartMillis();
            last = routine.find(last.get()).stream()
                    .flatMap(job -> job.predecessors.stream())
                    .map(before -> before.identity)
                    .filter(before ->
                            runs.containsKey(before) && runs.get(before).getEndMillis() <= startMillis)
                    .max(byEnd);
        }
        Collections.reverse(path);
        return path;
    }

    static long endOf(List<JobRun> night) {
        return night.stream().mapToLong(JobRun::getEndMillis).max().orElse(0);
    }
}
