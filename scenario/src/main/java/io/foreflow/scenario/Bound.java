package io.foreflow.scenario;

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
        Resources resources = new Resources(scenario.cluster());
        double[] nightSeconds = new double[resources.count()];
        double[] endSeconds = new double[workload.jobs().size()];
        for (int index : new JobGraph(scenario.jobs()).order()) {
            Job job = workload.jobs().get(index);
            double busiestSeconds = 0;
            for (Int2DoubleMap.Entry use : resources.secondsUsedBy(job).int2DoubleEntrySet()) {
                nightSeconds[use.getIntKey()] += use.getDoubleValue();
                busiestSeconds = Math.max(busiestSeconds, use.getDoubleValue());
            }
            double startSeconds = (double) job.submitNanos() / 1e9;
            for (int predecessor : job.after()) {
                startSeconds = Math.max(startSeconds, endSeconds[predecessor]);
            }
            endSeconds[index] = startSeconds + aloneSeconds(job, busiestSeconds, scenario.framework());
        }
        return new Bound(
                Arrays.stream(nightSeconds).max().orElse(0),
                Arrays.stream(endSeconds).max().orElse(0));
    }

    public double seconds() {
        return Math.max(resourceSeconds, chainSeconds);
    }

    /** Nothing moves until enough maps have ended, and some reducer computes after the last byte. */
    private static double aloneSeconds(Job job, double busiestSeconds, Framework framework) {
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

    /** Numbers the disks, then each NIC's two directions, then each rack's. */
    private record Resources(Cluster cluster) {
        int count() {
            return rackOut(cluster.racks());
        }

        private int nicOut(int host) {
            return cluster.hosts() * cluster.disksPerHost() + 2 * host;
        }

        private int rackOut(int rack) {
            return nicOut(cluster.hosts()) + 2 * rack;
        }

        Int2DoubleMap secondsUsedBy(Job job) {
            Int2DoubleOpenHashMap seconds = new Int2DoubleOpenHashMap();
            Int2DoubleOpenHashMap written = new Int2DoubleOpenHashMap();
            Int2DoubleOpenHashMap shareRead = new Int2DoubleOpenHashMap();
            double diskRate = (double) cluster.disk().rate().bytesPerSecond();
            for (int map = 0; map < job.maps(); map++) {
                int host = job.mapHost(map);
                double bytes = (double) job.outputBytes(map);
                seconds.addTo(host * cluster.disksPerHost() + job.mapDisk(map), bytes / diskRate);
                written.addTo(nicOut(host), bytes);
                written.addTo(rackOut(cluster.rackOf(host)), bytes);
            }
            for (int reducer = 0; reducer < job.reducers(); reducer++) {
                int host = job.reducerHost(reducer);
                shareRead.addTo(nicOut(host), job.reducerShare(reducer));
                shareRead.addTo(rackOut(cluster.rackOf(host)), job.reducerShare(reducer));
            }
            // What a host or a rack both writes and reads never crosses its edge.
            written.forEach((out, bytes) -> seconds.put((int) out, bytes * (1 - shareRead.get((int) out)) / rate(out)));
            shareRead.forEach((out, share) ->
                    seconds.put(out + 1, share * ((double) job.shuffleBytes() - written.get((int) out)) / rate(out)));
            return seconds;
        }

        private double rate(int out) {
            return out < rackOut(0)
                    ? (double) cluster.nic().bytesPerSecond()
                    : (double) cluster.uplink().bytesPerSecond() * cluster.spines();
        }
    }
}
