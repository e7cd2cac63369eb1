package io.foreflow.lab.scenario;

import java.util.List;

/**
 * One copy of a job with everything that the seed decides. Immutable, and its memory grows with its tasks: block sizes
 * are computed, and add up exactly to the shuffle's size.
 */
public final class Job {
    private final int index;
    private final JobSpec spec;
    private final String name;
    private final long submitNanos;
    private final List<Integer> after;
    private final long shuffleBytes;
    private final Tasks maps;
    private final Tasks reducers;
    private final byte[] mapDisks;
    private final long[] outputBytes;
    private final long orderSeed;

    Job(int index, JobSpec spec, int copy, List<Integer> after, Scenario scenario, int scale) {
        this.index = index;
        this.spec = spec;
        this.name = spec.nameOfCopy(copy);
        this.submitNanos = spec.submit().plus(spec.every().multipliedBy(copy)).toNanos();
        this.after = after;
        this.shuffleBytes = spec.shuffle().bytes() / scale;
        Cluster cluster = scenario.cluster();
        Draws draws = new Draws(scenario.seed(), index);
        maps = new Tasks(
                Tasks.hosts(spec.maps(), spec.mapHosts(), spec.mapRacks(), cluster, draws),
                Tasks.weights(spec.maps(), spec.mapWeights(), spec.mapSkew(), draws),
                spec.mapTime(),
                draws);
        reducers = new Tasks(
                Tasks.hosts(spec.reducers(), spec.reduceHosts(), spec.reduceRacks(), cluster, draws),
                Tasks.weights(spec.reducers(), spec.partitionWeights(), spec.partitionSkew(), draws),
                spec.reduceTime(),
                draws);
        orderSeed = draws.next();
        mapDisks = new byte[spec.maps()];
        outputBytes = new long[spec.maps()];
        for (int map = 0; map < spec.maps(); map++) {
            mapDisks[map] = (byte) draws.below(cluster.disksPerHost());
            outputBytes[map] =
                    part(shuffleBytes, maps.shareBefore[map + 1]) - part(shuffleBytes, maps.shareBefore[map]);
        }
    }

    private static long part(long bytes, double share) {
        return Math.round((double) bytes * share);
    }

    /** Its place in {@link Workload#jobs}. */
    public int index() {
        return index;
    }

    /** What the scenario says of all its copies. */
    public JobSpec spec() {
        return spec;
    }

    public String name() {
        return name;
    }

    public long submitNanos() {
        return submitNanos;
    }

    /** The indexes of the jobs that must finish first. */
    public List<Integer> after() {
        return after;
    }

    public long shuffleBytes() {
        return shuffleBytes;
    }

    public int maps() {
        return maps.hosts.length;
    }

    public int reducers() {
        return reducers.hosts.length;
    }

    public int mapHost(int map) {
        return maps.hosts[map];
    }

    /** Which of its host's disks holds the map's output. */
    public int mapDisk(int map) {
        return mapDisks[map];
    }

    public long mapNanos(int map) {
        return maps.computeNanos[map];
    }

    public int reducerHost(int reducer) {
        return reducers.hosts[reducer];
    }

    /** The compute that follows the reducer's last fetch. */
    public long reduceNanos(int reducer) {
        return reducers.computeNanos[reducer];
    }

    public long outputBytes(int map) {
        return outputBytes[map];
    }

    public long scanBytes(int map) {
        return part(spec.scan().bytes(), maps.shareBefore[map + 1] - maps.shareBefore[map]);
    }

    public long spillBytes(int reducer) {
        return part(spec.spill().bytes(), reducerShare(reducer));
    }

    /** What the reducer writes of one copy of the job's table. */
    public long tableBytes(int reducer) {
        return part(spec.output().bytes(), reducerShare(reducer));
    }

    /** Where a partition starts in a map's output; {@code offset(map, reducers())} is the output's length. */
    public long offset(int map, int partition) {
        return part(outputBytes[map], reducers.shareBefore[partition]);
    }

    /** May be 0, and such a block is never fetched. */
    public long blockBytes(int map, int reducer) {
        return offset(map, reducer + 1) - offset(map, reducer);
    }

    /** The reducer's share of the shuffle, before rounding to whole bytes. */
    public double reducerShare(int reducer) {
        return reducers.shareBefore[reducer + 1] - reducers.shareBefore[reducer];
    }

    /** Every map once. The reducer always fetches from the first one that has finished and that it still needs. */
    public int[] fetchOrder(int reducer) {
        return new Draws(orderSeed, reducer).permutation(maps());
    }
}
