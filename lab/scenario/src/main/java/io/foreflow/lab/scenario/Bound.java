package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
 * @param busiestOfChain the disk or link that the longest chain's own jobs need for longest
 */
public record Bound(List<Floor> floors, Floor busiestOfChain) {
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
            add(load, nightSeconds);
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
        Deque<Job> chain = longestChain(workload.jobs(), endSeconds, awaited);
        floors.add(new Floor(
                Kind.CHAIN, describe(chain), endSeconds[chain.getLast().index()]));
        floors.sort(Comparator.comparingDouble(floor -> -floor.seconds));
        return new Bound(floors, busiestOf(chain, scenario.cluster()));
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

    private static Deque<Job> longestChain(List<Job> jobs, double[] endSeconds, int[] awaited) {
        int last = IntStream.range(0, jobs.size())
                .boxed()
                .max(Comparator.comparingDouble(index -> endSeconds[index]))
                .orElseThrow();
        Deque<Job> chain = new ArrayDeque<>();
        for (int index = last; index >= 0; index = awaited[index]) {
            chain.addFirst(jobs.get(index));
        }
        return chain;
    }

    private static String describe(Deque<Job> chain) {
        return chain.size() > 6
                ? chain.getFirst().name() + " → " + (chain.size() - 2) + " more → "
                        + chain.getLast().name()
                : String.join(" → ", chain.stream().map(Job::name).toList());
    }

    private static Floor busiestOf(Deque<Job> chain, Cluster cluster) {
        Int2DoubleOpenHashMap seconds = new Int2DoubleOpenHashMap();
        chain.forEach(job -> add(new JobLoad(cluster, job), seconds));
        return Collections.max(JobLoad.describe(cluster, seconds), Comparator.comparingDouble(Floor::seconds));
    }

    private static void add(JobLoad load, Int2DoubleOpenHashMap seconds) {
        for (Int2DoubleMap.Entry use : load.secondsByResource().int2DoubleEntrySet()) {
            seconds.addTo(use.getIntKey(), use.getDoubleValue());
        }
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
