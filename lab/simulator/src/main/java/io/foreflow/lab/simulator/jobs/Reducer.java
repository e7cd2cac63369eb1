package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.scenario.FetchPattern;
import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.scenario.Job;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Keeps a few requests open, in its own seeded order, until it has every block. Then it computes. */
final class Reducer extends Task {
    private static final int[] NONE = {};

    final JobRunner night;
    final RunningJob running;
    final int partition;

    private final Job job;
    private final FetchPattern framework;
    private final List<BlockRequest> open = new ArrayList<>();

    /** Places in {@link #order} whose maps have finished and whose blocks have not been asked for. */
    private final BitSet available = new BitSet(0);

    private int[] order = NONE;
    /** The inverse of {@link #order}, if some map was still running at the start. */
    private int[] placeOfMap = NONE;

    private int firstAvailable;
    private int unrequested;
    private long receivedBytes;
    private boolean fetching;
    private int failures;

    Reducer(JobRunner night, RunningJob running, int partition) {
        super(night.clock);
        this.night = night;
        this.running = running;
        this.job = running.job;
        this.partition = partition;
        this.framework = night.framework;
    }

    int host() {
        return job.reducerHost(partition);
    }

    @Override
    void begin() {
        stop();
        if (framework.fetcher() != Fetcher.ADAPTIVE_SPARK) {
            night.server(host()).launchReducer(running.shuffle, partition);
        }
        compute(framework.launchDelay().toNanos(), this::startFetching);
    }

    /** Gives up its requests and whatever it has received. */
    @Override
    void stop() {
        super.stop();
        abortRequests();
        night.countDelivered(-receivedBytes);
        receivedBytes = 0;
        fetching = false;
    }

    void abortRequests() {
        open.forEach(BlockRequest::abort);
        open.clear();
    }

    void mapFinished(int map) {
        if (fetching && placeOfMap != NONE) {
            available.set(placeOfMap[map]);
            firstAvailable = Math.min(firstAvailable, placeOfMap[map]);
            fetchMore();
        }
    }

    /** Its open requests that start or end at a host. */
    List<BlockRequest> requestsThrough(int host) {
        return open.stream()
                .filter(request -> host() == host || request.serverHost == host)
                .toList();
    }

    void received(long bytes) {
        receivedBytes += bytes;
        night.countDelivered(bytes);
    }

    void answered(BlockRequest request) {
        open.remove(request);
        fetchMore();
    }

    /** Every retry of a request has failed. */
    void fail(int serverHost) {
        stop();
        night.reduceSlots(host()).release(this);
        running.reducerFailed(this, serverHost, ++failures);
    }

    private void fetchMore() {
        firstAvailable = Math.max(0, available.nextSetBit(firstAvailable));
        for (int place = available.nextSetBit(firstAvailable);
                place >= 0 && open.size() < framework.parallelFetches();
                place = available.nextSetBit(place + 1)) {
            IntList maps = framework.fetcher() == Fetcher.HADOOP ? takeHostsMaps(place) : take(place);
            if (!maps.isEmpty()) {
                BlockRequest request = new BlockRequest(this, maps);
                open.add(request);
                request.send();
            }
        }
        if (unrequested == 0 && open.isEmpty()) {
            fetching = false;
            order = NONE;
            placeOfMap = NONE;
            long waitNanos = running.fetched(partition);
            compute(waitNanos + job.reduceNanos(partition), () -> running.reducerFinished(this));
        }
    }

    /** Returns the map at a place, unless its block is empty. */
    private IntList take(int place) {
        available.clear(place);
        unrequested--;
        return job.blockBytes(order[place], partition) > 0 ? IntList.of(order[place]) : IntList.of();
    }

    /** Hadoop asks a host for all that it has, up to a limit, and has one request open there at most. */
    private IntList takeHostsMaps(int firstPlace) {
        int host = job.mapHost(order[firstPlace]);
        for (BlockRequest request : open) {
            if (request.serverHost == host) {
                return IntList.of();
            }
        }
        IntList maps = new IntArrayList();
        for (int place = firstPlace;
                place >= 0 && maps.size() < framework.fetcher().mapsPerRequest();
                place = available.nextSetBit(place + 1)) {
            if (job.mapHost(order[place]) == host) {
                maps.addAll(take(place));
            }
        }
        return maps;
    }

    private void startFetching() {
        order = job.fetchOrder(partition);
        placeOfMap = NONE;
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
}
