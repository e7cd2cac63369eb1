package io.foreflow.lab.simulator.jobs;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.simulator.fetch.Output;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One job, from when it may start until its last reducer ends. */
final class RunningJob {
    final Job job;
    final Shuffle shuffle;

    private final JobRunner night;
    private final Output[] outputs;
    private final BitSet finishedMaps = new BitSet();
    private final Set<Reducer> earlyReducers = new LinkedHashSet<>();
    private int mapsLeft;
    private int reducersLeft;

    RunningJob(JobRunner night, Job job) {
        this.night = night;
        this.job = job;
        this.shuffle = Shuffle.of(job.name(), 0);
        this.outputs = IntStream.range(0, job.maps())
                .mapToObj(map -> new Output(job, shuffle, map))
                .toArray(Output[]::new);
        this.mapsLeft = job.maps();
        this.reducersLeft = job.reducers();
    }

    void start() {
        for (int map = 0; map < job.maps(); map++) {
            night.mapSlots(job.mapHost(map)).submit(new MapTask(map));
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

    void reducerFinished(Reducer reducer, int partition) {
        night.reduceSlots(job.reducerHost(partition)).release(reducer);
        if (--reducersLeft == 0) {
            for (Output output : outputs) {
                night.server(output.host()).remove(output);
            }
            night.jobFinished(this);
        }
    }

    private void launchReducersIfDue() {
        if (job.maps() - mapsLeft == night.framework.mapsBeforeReducers(job.maps())) {
            for (int partition = 0; partition < job.reducers(); partition++) {
                night.reduceSlots(job.reducerHost(partition)).submit(new Reducer(night, this, partition));
            }
        }
    }

    private final class MapTask extends Task {
        private final int map;

        MapTask(int map) {
            super(night.clock);
            this.map = map;
        }

        @Override
        void begin() {
            compute(job.mapNanos(map), this::finish);
        }

        private void finish() {
            finishedMaps.set(map);
            mapsLeft--;
            night.server(job.mapHost(map)).write(outputs[map]);
            night.mapSlots(job.mapHost(map)).release(this);
            earlyReducers.forEach(reducer -> reducer.mapFinished(map));
            launchReducersIfDue();
        }
    }
}
