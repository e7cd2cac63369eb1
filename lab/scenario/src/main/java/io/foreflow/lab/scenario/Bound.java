package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Times before which no schedule can end the night. All leave out seeks and events.
 *
 * @param floors the longest of each kind, longest first
 */
public record Bound(List<Floor> floors) {
    /** The time that one resource needs for its bytes at its best rate, or that one chain of jobs needs. */
    public record Floor(Kind kind, String where, double seconds) {}

    /** What can set a floor. */
    public enum Kind {
        /** A host's disks together, which is what remains of {@link #DISK} if they are striped. */
        HOST_DISKS,
        DISK,
        HOST_LINK,
        RACK_LINKS,
        /** Along {@code after}: submit time, compute and each job's own busiest resource. */
        CHAIN
    }

    public static Bound of(Scenario scenario) {
        Workload workload = Workload.of(scenario);
        Int2DoubleOpenHashMap nightSeconds = new Int2DoubleOpenHashMap();
        double[] endSeconds = new double[workload.jobs().size()];
        int[] awaited = new int[endSeconds.length];
        for (int index : new JobGraph(scenario.jobs()).order()) {
            Job job = workload.jobs().get(index);
            JobLoad load = new JobLoad(scenario.cluster(), job);
            for (Int2DoubleMap.Entry use : load.secondsByResource().int2DoubleEntrySet()) {
                nightSeconds.addTo(use.getIntKey(), use.getDoubleValue());
            }
            double startSeconds = (double) job.submitNanos() / 1e9;
            awaited[index] = -1;
            for (int predecessor : job.after()) {
                if (endSeconds[predecessor] > startSeconds) {
                    startSeconds = endSeconds[predecessor];
                    awaited[index] = predecessor;
                }
            }
            endSeconds[index] = startSeconds + aloneSeconds(job, load.bottleneckSeconds(), scenario);
        }
        Map<Kind, Floor> longest = new EnumMap<>(Kind.class);
        for (Floor floor : JobLoad.describe(scenario.cluster(), nightSeconds)) {
            longest.merge(floor.kind, floor, (first, other) -> other.seconds > first.seconds ? other : first);
        }
        List<Floor> floors = new ArrayList<>(longest.values());
        floors.add(longestChain(workload.jobs(), endSeconds, awaited));
        floors.sort(Comparator.comparingDouble(floor -> -floor.seconds));
        return new Bound(floors);
    }

    public double seconds() {
        return floors.get(0).seconds;
    }

    /** The busiest disk's, NIC's or rack's bytes over its best rate. */
    public double resourceSeconds() {
        return longest(false);
    }

    public double chainSeconds() {
        return longest(true);
    }

    private double longest(boolean chain) {
        return floors.stream()
                .filter(floor -> (floor.kind == Kind.CHAIN) == chain)
                .mapToDouble(Floor::seconds)
                .max()
                .orElse(0);
    }

    private static Floor longestChain(List<Job> jobs, double[] endSeconds, int[] awaited) {
        int last = IntStream.range(0, jobs.size())
                .boxed()
                .max(Comparator.comparingDouble(index -> endSeconds[index]))
                .orElseThrow();
        Deque<String> names = new ArrayDeque<>();
        for (int index = last; index >= 0; index = awaited[index]) {
            names.addFirst(jobs.get(index).name());
        }
        String where = names.size() > 6
                ? names.getFirst() + " → " + (names.size() - 2) + " more → " + names.getLast()
                : String.join(" → ", names);
        return new Floor(Kind.CHAIN, where, endSeconds[last]);
    }

    /** Nothing moves until enough maps have ended, and some reducer computes after the last byte. */
    private static double aloneSeconds(Job job, double busiestSeconds, Scenario scenario) {
        long[] mapNanos =
                IntStream.range(0, job.maps()).mapToLong(job::mapNanos).sorted().toArray();
        // Tables and outputs keep disks busy before any map has ended.
        long firstFetchNanos = scenario.cluster().linux().isPresent()
                ? 0
                : mapNanos[Math.max(1, scenario.framework().mapsBeforeReducers(job.maps())) - 1];
        long reduceNanos = IntStream.range(0, job.reducers())
                .mapToLong(job::reduceNanos)
                .min()
                .orElseThrow();
        return Math.max((double) firstFetchNanos / 1e9 + busiestSeconds, (double) mapNanos[job.maps() - 1] / 1e9)
                + (double) reduceNanos / 1e9;
    }
}
