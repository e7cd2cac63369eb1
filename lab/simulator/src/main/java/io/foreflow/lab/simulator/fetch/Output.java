package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.simulator.kernel.CachedFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** One map's file. The product sees it only as a {@link MapOutput}, which is what an index file tells. */
public final class Output implements MapOutput {
    private final Job job;
    private final Shuffle shuffle;
    private final int map;
    private final int host;
    private final int disk;
    private final Fetcher fetcher;
    private final int partitionsPerReducer;
    public final CachedFile file;

    /** The reducers that have had their blocks, which a hook tells the next agent. */
    final BitSet sentTo = new BitSet(0);

    /** By host, and shared by the job's files: whether the agent there has had a request of the job's. */
    private final boolean[] calledHosts;

    /** By map. */
    public static Output[] allOf(Job job, Shuffle shuffle, Fetcher fetcher, int hosts) {
        boolean[] calledHosts = new boolean[hosts];
        // A query runs in an application that has fetched before, so agents look after its files from the first.
        Arrays.fill(calledHosts, job.spec().executors().isPresent());
        return IntStream.range(0, job.maps())
                .mapToObj(map -> new Output(job, shuffle, map, fetcher, calledHosts))
                .toArray(Output[]::new);
    }

    private Output(Job job, Shuffle shuffle, int map, Fetcher fetcher, boolean[] calledHosts) {
        this.calledHosts = calledHosts;
        this.job = job;
        this.shuffle = shuffle;
        this.map = map;
        this.host = job.mapHost(map);
        this.disk = job.mapDisk(map);
        this.file = new CachedFile(disk, job.outputBytes(map), shuffle.key() + map);
        this.fetcher = fetcher;
        this.partitionsPerReducer = fetcher.partitionsPerReducer(job);
    }

    public Job job() {
        return job;
    }

    public int map() {
        return map;
    }

    public int host() {
        return host;
    }

    @Override
    public Shuffle shuffle() {
        return shuffle;
    }

    @Override
    public long attempt() {
        return map;
    }

    @Override
    public int disk() {
        return disk;
    }

    @Override
    public int partitions() {
        return job.reducers() * partitionsPerReducer;
    }

    @Override
    public long offsetOf(int partition) {
        if (partitionsPerReducer == 1) {
            return job.offset(map, partition);
        }
        int reducer = partition / partitionsPerReducer;
        int pieces = partition % partitionsPerReducer;
        return job.offset(map, reducer)
                + (pieces == 0 ? 0 : job.blockBytes(map, reducer) * pieces / partitionsPerReducer);
    }

    @Override
    public boolean isAdaptive() {
        return fetcher.isAdaptive();
    }

    @Override
    public int place() {
        return isAdaptive() ? map : NO_PLACE;
    }

    @Override
    public boolean isFetchedByOwnHost() {
        return fetcher == Fetcher.HADOOP;
    }

    /** An agent learns this of a Spark application from a call that passes it, and never of a Hadoop job. */
    @Override
    public boolean isFetchedThroughAgent() {
        return fetcher != Fetcher.HADOOP && calledHosts[host];
    }

    @Override
    public boolean hasSlowStartingReducers() {
        return fetcher == Fetcher.HADOOP;
    }

    @Override
    public boolean isAskedAgainIfAbandoned() {
        return fetcher == Fetcher.HADOOP;
    }

    @Override
    public boolean isKeptAliveByTrickle() {
        return fetcher == Fetcher.HADOOP;
    }

    /** Holds for all the job's files on this host. Only the host's zone may call it. */
    void setCalled(boolean called) {
        calledHosts[host] = called;
    }

    public List<Block> sentBlocks() {
        return sentTo.stream().mapToObj(this::blockOf).toList();
    }

    Block blockOf(int reducer) {
        return new Block(this, reducer * partitionsPerReducer, (reducer + 1) * partitionsPerReducer);
    }

    /** The same in every run, so that the order of a hash table cannot change a result. */
    @Override
    public int hashCode() {
        return 31 * Long.hashCode(shuffle.key()) + map;
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }
}
