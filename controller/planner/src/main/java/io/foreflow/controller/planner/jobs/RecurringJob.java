package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** What earlier nights say of one job. Times are medians, in seconds. {@link Routine} links it to others. */
final class RecurringJob {
    /**
     * Causes of a job's starts that times cannot tell apart. It waits for one of them at least.
     *
     * @param clockSeconds how far into a night the clock would start it, unless its start has moved with those jobs' ends
     */
    record Doubt(List<RecurringJob> jobs, OptionalDouble clockSeconds) {}

    private static final double USUAL_FACTOR_MAX = 1.5;

    final Identity identity;
    /** By night. */
    final NavigableMap<Long, JobRun> runs;

    /** From its start to its end, as it really went. */
    final double tookSeconds;

    /** How much its own work varies between nights: the variance of the logarithm. Empty after one night. */
    final OptionalDouble variance;

    final List<ShuffleStep> shuffles;
    final Set<RecurringJob> predecessors = new LinkedHashSet<>();
    /** About those of its predecessors that times have not proven, and no rule states. */
    final List<Doubt> doubts = new ArrayList<>(0);

    final List<RecurringJob> successors = new ArrayList<>();

    /** How far into a night it starts. */
    double startSeconds;
    /** How far into a night the clock lets it start. Minus infinity if only its predecessors have ever held it. */
    double releaseSeconds;
    /** The standard deviation of that, as when it waits for its input. */
    double releaseDeviationSeconds;

    /** How far into a night the first of the jobs that it waits for starts, or else the job itself. */
    double chainStartSeconds;
    /** How far into a usual night it would free the jobs after it. One that is not expected takes no time then. */
    double freesSeconds;
    /** Before this, neither the clock nor its predecessors would let it start on a usual night. */
    double earliestSeconds;
    /** How far its start may stray without having moved. */
    double leewaySeconds;
    /** From its last predecessor's end to its start. */
    double lagSeconds;
    /** The longest that it waits then. */
    double lagMaxSeconds;

    /** Its place in the routine, after all its predecessors. */
    int index;

    /** From each shuffle's turn to the job's end, and last from the last fetch: the compute, and the shuffles alone. */
    private final double[] computeSeconds;

    private final double[] aloneSeconds;
    /** By shuffle: see {@link Crowding#ownDelaySeconds}. It counts as compute. */
    private final double[] ownDelaySeconds;

    RecurringJob(Identity identity, NavigableMap<Long, JobRun> runs, Crowding crowding) {
        this.identity = identity;
        this.runs = runs;
        tookSeconds = median(runs.values(), RecurringJob::seconds);

        // The newest plan counts. A run with no shuffles may not have been watched.
        int count = runs.descendingMap().values().stream()
                .filter(run -> !isShort(run))
                .mapToInt(JobRun::getShufflesCount)
                .filter(steps -> steps > 0)
                .findFirst()
                .orElse(0);
        List<JobRun> alike = runsWith(count);
        shuffles = IntStream.range(0, count)
                .mapToObj(step -> ShuffleStep.newBuilder()
                        .setLeadSeconds((float)
                                median(alike, run -> run.getShuffles(step).getLeadSeconds()))
                        .setAloneSeconds((float)
                                median(alike, run -> run.getShuffles(step).getAloneSeconds()))
                        .setBytes((long) median(
                                alike, run -> (double) run.getShuffles(step).getBytes()))
                        .build())
                .toList();
        ownDelaySeconds = IntStream.range(0, count)
                .mapToDouble(step -> median(alike, run -> crowding.ownDelaySeconds(run, step)))
                .toArray();
        variance = variance(alike.stream()
                .mapToDouble(run -> Math.log1p(ownSeconds(run, crowding)))
                .toArray());
        computeSeconds = new double[count + 1];
        aloneSeconds = new double[count + 1];
        computeSeconds[count] = median(alike, RecurringJob::trailSeconds);
        for (int step = count - 1; step >= 0; step--) {
            computeSeconds[step] =
                    computeSeconds[step + 1] + shuffles.get(step).getLeadSeconds() + ownDelaySeconds[step];
            aloneSeconds[step] = aloneSeconds[step + 1] + shuffles.get(step).getAloneSeconds();
        }
    }

    private List<JobRun> runsWith(int shuffleCount) {
        return runs.values().stream()
                .filter(run -> run.getShufflesCount() == shuffleCount)
                .toList();
    }

    /** As on a holiday or a weekend. One that is long may have grown, and to leave it out would hide a deadline at risk. */
    private boolean isShort(JobRun run) {
        return USUAL_FACTOR_MAX * seconds(run) < tookSeconds;
    }

    /** What is left of it once so many of its shuffles are over. */
    Work workAfter(int shufflesDone) {
        int done = Math.min(shufflesDone, shuffles.size());
        return new Work(computeSeconds[done], aloneSeconds[done]);
    }

    /** How long other jobs usually hold it up, in lengths of its own work. */
    double usualDelay() {
        double bestSeconds = workAfter(0).bestSeconds();
        return bestSeconds > 0 ? Math.max(0, tookSeconds / bestSeconds - 1) : 0;
    }

    double ownDelaySeconds(int shuffle) {
        return shuffle < ownDelaySeconds.length ? ownDelaySeconds[shuffle] : 0;
    }

    /** The compute before that shuffle's first fetch, or after the last shuffle. */
    double leadSeconds(int shuffle) {
        return shuffle < shuffles.size() ? shuffles.get(shuffle).getLeadSeconds() : computeSeconds[shuffles.size()];
    }

    long bytesAfter(int shufflesDone) {
        return shuffles.stream()
                .skip(shufflesDone)
                .mapToLong(ShuffleStep::getBytes)
                .sum();
    }

    boolean isUnproven(RecurringJob predecessor) {
        return doubts.stream().anyMatch(doubt -> doubt.jobs.contains(predecessor));
    }

    JobRun newest() {
        return runs.lastEntry().getValue();
    }

    static <T> double median(Collection<T> items, ToDoubleFunction<T> measure) {
        double[] sorted = items.stream().mapToDouble(measure).sorted().toArray();
        return sorted.length == 0 ? 0 : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    static OptionalDouble variance(double[] values) {
        double mean = Arrays.stream(values).average().orElse(0);
        return values.length < 2
                ? OptionalDouble.empty()
                : OptionalDouble.of(Arrays.stream(values)
                                .map(value -> Math.pow(value - mean, 2))
                                .sum()
                        / (values.length - 1));
    }

    /** What it would have taken with no other job in its way. */
    private static double ownSeconds(JobRun run, Crowding crowding) {
        double seconds = seconds(run);
        for (int i = 0; i < run.getShufflesCount(); i++) {
            ShuffleStep step = run.getShuffles(i);
            seconds -= step.getFetchSeconds() - step.getAloneSeconds() - crowding.ownDelaySeconds(run, i);
        }
        return Math.max(0, seconds);
    }

    private static double seconds(JobRun run) {
        return Math.max(0, run.getEndMillis() - run.getStartMillis()) / 1e3;
    }

    private static double trailSeconds(JobRun run) {
        return Math.max(
                0,
                seconds(run)
                        - run.getShufflesList().stream()
                                .mapToDouble(step -> step.getLeadSeconds() + step.getFetchSeconds())
                                .sum());
    }

    /** A run that ends in under a fifth of the usual time is other work. It takes half to meet a deadline that its own rule lacks. */
    boolean mayBeRenamedTo(JobRun run, boolean borrowsDeadline) {
        return !run.getFailed()
                && run.getUser().equals(newest().getUser())
                && (run.getEndMillis() == 0 || seconds(run) >= tookSeconds / (borrowsDeadline ? 2 : 5));
    }
}
