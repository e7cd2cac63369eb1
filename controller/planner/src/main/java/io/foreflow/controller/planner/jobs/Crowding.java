package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How crowded the cluster was on earlier nights. A shuffle takes longer than its busiest resource needs for two reasons:
 * others are in its way, or its reducers compute as they fetch. Going first cures only the former, so they are told apart.
 */
final class Crowding {
    /** The moments at which the load changed, and the load summed up to each. A shuffle at its best rate is a load of 1. */
    private final double[] seconds;

    private final double[] loadSeconds;

    /** Of the time in which any shuffle was being fetched, for each byte. Infinite if none was. */
    final double secondsPerByte;

    Crowding(List<JobRun> runs) {
        NavigableMap<Double, Double> lastFetchByFirst = new TreeMap<>();
        double bytes = 0;
        NavigableMap<Double, Double> changes = new TreeMap<>();
        for (JobRun run : runs) {
            for (int i = 0; i < run.getShufflesCount(); i++) {
                ShuffleStep step = run.getShuffles(i);
                double first = firstFetchSeconds(run, i);
                changes.merge(first, loadOf(step), Double::sum);
                changes.merge(first + step.getFetchSeconds(), -loadOf(step), Double::sum);
                lastFetchByFirst.merge(first, first + step.getFetchSeconds(), Math::max);
                bytes += (double) step.getBytes();
            }
        }
        secondsPerByte = bytes > 0 ? coveredSeconds(lastFetchByFirst) / bytes : Double.POSITIVE_INFINITY;
        seconds = changes.keySet().stream().mapToDouble(Double::doubleValue).toArray();
        double[] loads =
                changes.values().stream().mapToDouble(Double::doubleValue).toArray();
        Arrays.parallelPrefix(loads, Double::sum);
        loadSeconds = new double[seconds.length];
        for (int i = 1; i < seconds.length; i++) {
            loadSeconds[i] = loadSeconds[i - 1] + loads[i - 1] * (seconds[i] - seconds[i - 1]);
        }
    }

    /** How much longer than its busiest resource that shuffle of the run would have taken with no other in its way. */
    double ownDelaySeconds(JobRun run, int shuffle) {
        ShuffleStep step = run.getShuffles(shuffle);
        double fetch = step.getFetchSeconds();
        if (fetch <= 0) {
            return 0;
        }
        double first = firstFetchSeconds(run, shuffle);
        double others = (loadUntil(first + fetch) - loadUntil(first)) / fetch - loadOf(step);
        return Math.max(0, fetch / (1 + Math.max(0, others)) - step.getAloneSeconds());
    }

    private static double coveredSeconds(NavigableMap<Double, Double> endByStart) {
        double covered = 0;
        double reached = Double.NEGATIVE_INFINITY;
        for (Map.Entry<Double, Double> span : endByStart.entrySet()) {
            covered += Math.max(0, span.getValue() - Math.max(reached, span.getKey()));
            reached = Math.max(reached, span.getValue());
        }
        return covered;
    }

    private double loadUntil(double change) {
        return loadSeconds[Arrays.binarySearch(seconds, change)];
    }

    private static double loadOf(ShuffleStep step) {
        return step.getFetchSeconds() > 0 ? step.getAloneSeconds() / step.getFetchSeconds() : 0;
    }

    private static double firstFetchSeconds(JobRun run, int shuffle) {
        double first = run.getStartMillis() / 1e3 + run.getShuffles(shuffle).getLeadSeconds();
        for (ShuffleStep before : run.getShufflesList().subList(0, shuffle)) {
            first += before.getLeadSeconds() + before.getFetchSeconds();
        }
        return first;
    }
}
