package io.foreflow.lab.simulator.jobs;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.scenario.Executors;
import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.simulator.fetch.Output;
import io.foreflow.lab.simulator.kernel.Machine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One job, from when it may start until its last reducer ends. */
final class RunningJob {
    final Job job;
    final Shuffle shuffle;

    private final JobRunner night;
    private final Output[] outputs;
    private final BitSet finishedMaps = new BitSet();
    private final BitSet fetchedPartitions = new BitSet();
    private final Set<Reducer> earlyReducers = new LinkedHashSet<>();
    private final BitSet rerunningMaps = new BitSet();
    /** They start again when no map is being rerun. */
    private final List<Reducer> failedReducers = new ArrayList<>();

    /** Its driver is at work, and it has no task yet. */
    boolean isPlanning;

    private int mapsLeft;
    private int reducersLeft;

    RunningJob(JobRunner night, Job job) {
        this.night = night;
        this.job = job;
        this.shuffle = Shuffle.of(applicationOf(job), job.spec().executors().isPresent() ? job.index() : 0);
        this.outputs = Output.allOf(job, shuffle, night.framework.fetcher(), night.hosts());
        this.mapsLeft = job.maps();
        this.reducersLeft = job.reducers();
    }

    /** A job with no executors is an application of its own. */
    static String applicationOf(Job job) {
        return job.spec().executors().map(Executors::application).orElse(job.name());
    }

    void start() {
        if (job.spec().driverTime().isZero()) {
            submitTasks();
        } else {
            isPlanning = true;
            night.clock.after(job.spec().driverTime().toNanos(), this::submitTasks);
        }
    }

    private void submitTasks() {
        isPlanning = false;
        for (int map = 0; map < job.maps(); map++) {
            night.slots.ofMap(job, map).submit(new MapTask(map));
        }
        launchReducersIfDue();
    }

    Output output(int map) {
        return outputs[map];
    }

    List<Output> outputsOn(int host) {
        return finishedMaps.stream()
                .filter(map -> job.mapHost(map) == host)
                .mapToObj(this::output)
                .toList();
    }

    boolean isFinished(int map) {
        return finishedMaps.get(map);
    }

    boolean mapsAreFinished() {
        return mapsLeft == 0;
    }

    void awaitMaps(Reducer reducer) {
        earlyReducers.add(reducer);
    }

    /**
     * A reducer has every block. Returns the nanoseconds until it may compute: the last one waits for links that have run
     * ahead, or the job could end sooner than they allow.
     */
    long fetched(int partition) {
        fetchedPartitions.set(partition);
        return fetchedPartitions.cardinality() == job.reducers() ? night.network.unpaidNanos() : 0;
    }

    void reducerFinished(Reducer reducer) {
        night.slots.release(reducer);
        if (--reducersLeft == 0) {
            removeOutputs();
            night.jobFinished(this);
        }
    }

    /** As Spark's driver does, it takes the server's outputs for lost. Their maps write the same files again. */
    void reducerFailed(Reducer reducer, int serverHost, int failures) {
        if (failures >= Fetcher.REDUCER_FAILURES_MAX) {
            fail();
            return;
        }
        failedReducers.add(reducer);
        for (Output output : outputsOn(serverHost)) {
            if (!rerunningMaps.get(output.map())) {
                rerunningMaps.set(output.map());
                night.countMapRerun();
                night.slots.ofMap(job, output.map()).submit(new MapTask(output.map()));
            }
        }
    }

    private void fail() {
        night.slots.all().forEach(slots -> slots.cancel(task -> task.running == this));
        removeOutputs();
        night.jobFailed(this);
    }

    private void removeOutputs() {
        finishedMaps.stream().forEach(map -> night.server(job.mapHost(map)).remove(outputs[map]));
    }

    private void launchReducersIfDue() {
        if (job.maps() - mapsLeft == night.framework.mapsBeforeReducers(job.maps())) {
            for (int partition = 0; partition < job.reducers(); partition++) {
                night.slots.submit(new Reducer(night, this, partition));
            }
        }
    }

    private final class MapTask extends Task {
        private final int map;

        MapTask(int map) {
            super(night.clock, RunningJob.this);
            this.map = map;
        }

        @Override
        void begin() {
            if (!night.isLinux()) {
                compute(job.mapNanos(map), this::finish);
                return;
            }
            stop();
            Machine machine = night.server(job.mapHost(map)).machine();
            Runnable write = inThisAttempt(() -> machine.write(outputs[map].file, inThisAttempt(this::finish)));
            Runnable compute = inThisAttempt(() -> machine.compute(job.mapNanos(map), write));
            if (job.scanBytes(map) == 0) {
                compute.run();
            } else {
                machine.scan(job.mapDisk(map), job.scanBytes(map), shuffle.key() - 1 - map, compute);
            }
        }

        private void finish() {
            if (rerunningMaps.get(map)) {
                finishRerun();
                return;
            }
            finishedMaps.set(map);
            mapsLeft--;
            night.server(job.mapHost(map)).write(outputs[map]);
            night.slots.ofMap(job, map).release(this);
            earlyReducers.forEach(reducer -> reducer.mapFinished(map));
            launchReducersIfDue();
        }

        private void finishRerun() {
            rerunningMaps.clear(map);
            night.slots.ofMap(job, map).release(this);
            if (rerunningMaps.isEmpty()) {
                failedReducers.forEach(night.slots::submit);
                failedReducers.clear();
            }
        }
    }
}
