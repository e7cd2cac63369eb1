package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.scenario.FetchPattern;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.simulator.fetch.BlockFetch;
import io.foreflow.lab.simulator.fetch.Server;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Keeps a few fetches open, in its own seeded order, until it has every block. Then it computes. */
final class Reducer extends Task {
    private static final int[] NONE = {};

    private final JobRunner night;
    private final RunningJob running;
    private final Job job;
    private final int partition;
    private final FetchPattern framework;
    private final List<OpenFetch> open = new ArrayList<>();

    /** Places in {@link #order} whose maps have finished and whose blocks have not been asked for. */
    private final BitSet available = new BitSet(0);

    private int[] order = NONE;
    /** The inverse of {@link #order}, if some map was still running at the start. */
    private int[] placeOfMap = NONE;

    private int firstAvailable;
    private int unrequested;
    private long receivedBytes;
    private boolean fetching;

    Reducer(JobRunner night, RunningJob running, int partition) {
        super(night.clock);
        this.night = night;
        this.running = running;
        this.job = running.job;
        this.partition = partition;
        this.framework = night.framework;
    }

    @Override
    void begin() {
        abortFetches();
        night.countDelivered(-receivedBytes);
        receivedBytes = 0;
        fetching = false;
        night.server(job.reducerHost(partition)).launchReducer(running.shuffle, partition);
        compute(framework.launchDelay().toNanos(), this::startFetching);
    }

    void mapFinished(int map) {
        if (fetching) {
            available.set(placeOfMap[map]);
            firstAvailable = Math.min(firstAvailable, placeOfMap[map]);
            fetchMore();
        }
    }

    /** Gives up its open fetches that start or end at a host. {@link #fetchMore} asks for them again. */
    void disconnect(int host) {
        for (OpenFetch fetch : List.copyOf(open)) {
            if (job.reducerHost(partition) == host || job.mapHost(order[fetch.place]) == host) {
                open.remove(fetch);
                fetch.abort();
                available.set(fetch.place);
                firstAvailable = Math.min(firstAvailable, fetch.place);
                unrequested++;
            }
        }
    }

    void abortFetches() {
        open.forEach(OpenFetch::abort);
        open.clear();
    }

    void fetchMore() {
        while (fetching && open.size() < framework.parallelFetches()) {
            int place = available.nextSetBit(firstAvailable);
            if (place < 0) {
                break;
            }
            available.clear(place);
            firstAvailable = place + 1;
            unrequested--;
            long sizeBytes = job.blockBytes(order[place], partition);
            if (sizeBytes > 0) {
                open.add(new OpenFetch(place, sizeBytes));
            }
        }
        if (fetching && unrequested == 0 && open.isEmpty()) {
            fetching = false;
            order = NONE;
            placeOfMap = NONE;
            compute(job.reduceNanos(partition), () -> running.reducerFinished(this, partition));
        }
    }

    private void startFetching() {
        order = job.fetchOrder(partition);
        available.clear();
        available.set(0, order.length);
        if (!running.mapsAreFinished()) {
            placeOfMap = new int[order.length];
            for (int place = 0; place < order.length; place++) {
                placeOfMap[order[place]] = place;
                available.set(place, running.isFinished(order[place]));
            }
            running.awaitMaps(this);
        }
        firstAvailable = 0;
        unrequested = order.length;
        fetching = true;
        fetchMore();
    }

    /** Runs when its block has been delivered. */
    private final class OpenFetch implements Runnable {
        private final int place;
        private final long sizeBytes;
        private final Server server;
        private final BlockFetch fetch;

        OpenFetch(int place, long sizeBytes) {
            this.place = place;
            this.sizeBytes = sizeBytes;
            this.server = night.server(job.mapHost(order[place]));
            this.fetch = server.fetch(running.output(order[place]), partition, sizeBytes, this);
        }

        void abort() {
            server.abort(fetch);
        }

        @Override
        public void run() {
            open.remove(this);
            receivedBytes += sizeBytes;
            night.countDelivered(sizeBytes);
            fetchMore();
        }
    }
}
