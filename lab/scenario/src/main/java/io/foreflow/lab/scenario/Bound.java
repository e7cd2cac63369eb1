package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Times before which no schedule can end the night. Both leave out seeks and events.
 *
 * @param resourceSeconds the busiest disk's, NIC's or rack's bytes over its best rate
 * @param chainSeconds the longest chain along {@code after} of submit time, compute and each job's own busiest resource
 */
public record Bound(double resourceSeconds, double chainSeconds) {
    public static Bound of(Scenario scenario) {
        Workload workload = Workload.of(scenario);
        Int2DoubleOpenHashMap nightSeconds = new Int2DoubleOpenHashMap();
        double[] endSeconds = new double[workload.jobs().size()];
        for (int index : new JobGraph(scenario.jobs()).order()) {
            Job job = workload.jobs().get(index);
            JobLoad load = new JobLoad(scenario.cluster(), job);
            for (Int2DoubleMap.Entry use : load.secondsByResource().int2DoubleEntrySet()) {
                nightSeconds.addTo(use.getIntKey(), use.getDoubleValue());
            }
            double startSeconds = (double) job.submitNanos() / 1e9;
            for (int predecessor : job.after()) {
                startSeconds = Math.max(startSeconds, endSeconds[predecessor]);
            }
            endSeconds[index] = startSeconds + aloneSeconds(job, load.bottleneckSeconds(), scenario.framework());
        }
        return new Bound(
                nightSeconds.values().doubleStream().max().orElse(0),
                Arrays.stream(endSeconds).max().orElse(0));
    }

    public double seconds() {
        return Math.max(resourceSeconds, chainSeconds);
    }

    /** Nothing moves until enough maps have ended, and some reducer computes after the last byte. */
    private static double aloneSeconds(Job job, double busiestSeconds, FetchPattern framework) {
        long[] mapNanos =
                IntStream.range(0, job.maps()).mapToLong(job::mapNanos).sorted().toArray();
        long firstFetchNanos = mapNanos[Math.max(1, framework.mapsBeforeReducers(job.maps())) - 1];
        long reduceNanos = IntStream.range(0, job.reducers())
                .mapToLong(job::reduceNanos)
                .min()
                .orElseThrow();
        return Math.max((double) firstFetchNanos / 1e9 + busiestSeconds, (double) mapNanos[job.maps() - 1] / 1e9)
                + (double) reduceNanos / 1e9;
    }
}
