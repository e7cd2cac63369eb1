package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Prints lower bounds on the makespan that are tighter than {@link Bound}. See README.md. */
public final class ReleaseBound {
    private record Released(double firstFetchSeconds, JobLoad load) {}

    private ReleaseBound() {}

    public static void main(String[] arguments) {
        for (String file : arguments) {
            Scenario written = Scenario.read(Path.of(file));
            for (long seed : java.util.stream.LongStream.of(written.seed(), 1, 2, 3).distinct().toArray()) {
                Scenario scenario = written.withSeed(seed);
                System.out.printf(
                        "%s seed %d: bound %.0f, with release times %.0f, and with reducers held to their disks %.0f%n",
                        scenario.name(), seed, Bound.of(scenario).seconds(), of(scenario, false), of(scenario, true));
            }
        }
    }

    private static double of(Scenario scenario, boolean fromDisks) {
        Workload workload = Workload.of(scenario);
        double reducerRate = (double) scenario.framework().parallelFetches()
                * (double) scenario.cluster().disk().rate().bytesPerSecond();
        double[] endSeconds = new double[workload.jobs().size()];
        List<Released> jobs = new ArrayList<>();
        double bound = 0;
        for (int index : new JobGraph(scenario.jobs()).order()) {
            Job job = workload.jobs().get(index);
            double start = job.submitNanos() / 1e9;
            for (int predecessor : job.after()) {
                start = Math.max(start, endSeconds[predecessor]);
            }
            long[] mapNanos = new long[job.maps()];
            java.util.Arrays.setAll(mapNanos, job::mapNanos);
            java.util.Arrays.sort(mapNanos);
            double firstFetch = start + mapNanos[Math.max(1, scenario.framework().mapsBeforeReducers(job.maps())) - 1] / 1e9;
            JobLoad load = new JobLoad(scenario.cluster(), job);
            double fetching = load.bottleneckSeconds();
            double computing = Double.MAX_VALUE;
            for (int reducer = 0; reducer < job.reducers(); reducer++) {
                computing = Math.min(computing, job.reduceNanos(reducer) / 1e9);
                if (fromDisks) {
                    fetching = Math.max(fetching, job.reducerShare(reducer) * job.shuffleBytes() / reducerRate);
                }
            }
            endSeconds[index] = firstFetch + fetching + computing;
            bound = Math.max(bound, endSeconds[index]);
            jobs.add(new Released(firstFetch, load));
        }
        // No resource can begin a job's work before that job's first fetch.
        jobs.sort(Comparator.comparingDouble(job -> -job.firstFetchSeconds()));
        Int2DoubleOpenHashMap later = new Int2DoubleOpenHashMap();
        for (Released job : jobs) {
            for (var use : job.load().secondsByResource().int2DoubleEntrySet()) {
                later.addTo(use.getIntKey(), use.getDoubleValue());
                bound = Math.max(bound, job.firstFetchSeconds() + later.get(use.getIntKey()));
            }
        }
        return bound;
    }
}
