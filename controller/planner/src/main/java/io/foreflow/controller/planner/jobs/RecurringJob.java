package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** What earlier nights say of one job. Times are medians, in seconds. {@link Routine} links it to others. */
final class RecurringJob {
    final Identity identity;
    /** By night. */
    final NavigableMap<Long, JobRun> runs;

    /** From its start to its end, as it really went. */
    final double tookSeconds;

    private final double longestSeconds;
    final List<ShuffleStep> shuffles;
    final Set<RecurringJob> predecessors = new LinkedHashSet<>();
    final List<RecurringJob> successors = new ArrayList<>();

    /** How far into a night it starts, if it waits for no job. */
    double startSeconds;
    /** Its place in the routine, after all its predecessors. */
    int index;

    /** From each shuffle's turn to the job's end, and last from the last fetch: the compute, and the shuffles alone. */
    private final double[] computeSeconds;

    private final double[] aloneSeconds;

    RecurringJob(Identity identity, NavigableMap<Long, JobRun> runs) {
        this.identity = identity;
        this.runs = runs;
        tookSeconds = median(runs.values(), RecurringJob::seconds);
        longestSeconds =
                runs.values().stream().mapToDouble(RecurringJob::seconds).max().orElse(0);

        int count = runs.descendingMap().values().stream()
                .mapToInt(JobRun::getShufflesCount)
                .filter(steps -> steps > 0)
                .findFirst()
                .orElse(0);
        List<JobRun> alike = runs.values().stream()
                .filter(run -> run.getShufflesCount() == count)
                .toList();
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
        computeSeconds = new double[count + 1];
        aloneSeconds = new double[count + 1];
        computeSeconds[count] = median(alike, RecurringJob::trailSeconds);
        for (int step = count - 1; step >= 0; step--) {
            computeSeconds[step] = computeSeconds[step + 1] + shuffles.get(step).getLeadSeconds();
            aloneSeconds[step] = aloneSeconds[step + 1] + shuffles.get(step).getAloneSeconds();
        }
    }

    /** What is left of it once so many of its shuffles are over. */
    Work workAfter(int shufflesDone) {
        int done = Math.min(shufflesDone, shuffles.size());
        return new Work(computeSeconds[done], aloneSeconds[done]);
    }

    /** How long that much of it takes, in proportion to the whole. */
    Estimate timeFor(Work left) {
        double share = left.seconds() / Math.max(1e-3, workAfter(0).seconds());
        return new Estimate(
                Math.min(left.bestSeconds(), share * tookSeconds), share * tookSeconds, share * longestSeconds);
    }

    long bytesAfter(int shufflesDone) {
        return shuffles.stream()
                .skip(shufflesDone)
                .mapToLong(ShuffleStep::getBytes)
                .sum();
    }

    JobRun newest() {
        return runs.lastEntry().getValue();
    }

    static <T> double median(Collection<T> items, ToDoubleFunction<T> measure) {
        double[] sorted = items.stream().mapToDouble(measure).sorted().toArray();
        return sorted.length == 0 ? 0 : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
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
}
