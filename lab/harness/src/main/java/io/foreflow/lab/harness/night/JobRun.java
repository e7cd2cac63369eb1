package io.foreflow.lab.harness.night;

import io.foreflow.lab.contract.Message.Output;
import io.foreflow.lab.scenario.Job;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** How far one job has come. Owned by the {@link ReplayDriver}. */
final class JobRun {
    enum State {
        WAITING,
        RUNNING,
        DONE,
        FAILED
    }

    final Job job;
    final BitSet hosts = new BitSet();
    final BitSet reducerHosts = new BitSet();
    final BitSet reduced = new BitSet();
    final long[] outputTaskIds;
    final int[] mapAttempts;
    final int[] reducerAttempts;
    final int[] reducerFetchFailures;
    State state = State.WAITING;
    boolean reducersLaunched;
    int outputs;
    int serials;
    long startNanos;
    long endNanos;

    JobRun(Job job) {
        this.job = job;
        IntStream.range(0, job.reducers()).map(job::reducerHost).forEach(reducerHosts::set);
        IntStream.range(0, job.maps()).map(job::mapHost).forEach(hosts::set);
        hosts.or(reducerHosts);
        outputTaskIds = new long[job.maps()];
        Arrays.fill(outputTaskIds, Output.NONE);
        mapAttempts = new int[job.maps()];
        reducerAttempts = new int[job.reducers()];
        reducerFetchFailures = new int[job.reducers()];
    }

    boolean hasEnded() {
        return state == State.DONE || state == State.FAILED;
    }

    boolean hasOutput(int map) {
        return outputTaskIds[map] != Output.NONE;
    }

    Output output(int map) {
        return new Output(job.index(), map, outputTaskIds[map]);
    }

    static long partitionBytes(Job job, int partition) {
        return IntStream.range(0, job.maps())
                .mapToLong(map -> job.blockBytes(map, partition))
                .sum();
    }
}
