package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.scenario.Draws;
import io.foreflow.lab.scenario.FetchPattern;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.simulator.kernel.CachedFile;
import io.foreflow.lab.simulator.kernel.Machine;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Keeps a few requests open, in its own seeded order, until it has every block. Then it computes. */
final class Reducer extends Task {
    private static final int[] NONE = {};

    final JobRunner night;
    final int partition;

    /** With executors it is that of the slot which it gets. */
    int host;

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
        super(night.clock, running);
        this.night = night;
        this.job = running.job;
        this.partition = partition;
        this.host = job.reducerHost(partition);
        this.framework = night.framework;
    }

    int host() {
        return host;
    }

    @Override
    void begin() {
        stop();
        if (!framework.fetcher().isAdaptive()) {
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
        night.slots.release(this);
        running.reducerFailed(this, serverHost, ++failures);
    }

    private void fetchMore() {
        firstAvailable = Math.max(0, available.nextSetBit(firstAvailable));
        for (int place = available.nextSetBit(firstAvailable);
                place >= 0 && open.size() < framework.parallelFetches();
                place = available.nextSetBit(place + 1)) {
            IntList maps = framework.fetcher().mapsPerRequest() > 1 ? takeHostsMaps(place) : take(place);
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
            if (night.isLinux()) {
                compute(waitNanos, this::reduce);
            } else {
                compute(waitNanos + job.reduceNanos(partition), () -> running.reducerFinished(this));
            }
        }
    }

    private void reduce() {
        Machine machine = night.server(host()).machine();
        Runnable write = inThisAttempt(() -> writeTable(0));
        machine.spill(
                newFile(job.spillBytes(partition), -1),
                inThisAttempt(() -> machine.compute(job.reduceNanos(partition), write)));
    }

    private void writeTable(int copy) {
        int copies = Math.min(
                night.hosts(), night.network.cluster().linux().orElseThrow().replicas());
        if (copy == copies || job.tableBytes(partition) == 0) {
            running.reducerFinished(this);
        } else {
            night.server((host() + copy) % night.hosts())
                    .machine()
                    .writeTable(newFile(job.tableBytes(partition), copy), inThisAttempt(() -> writeTable(copy + 1)));
        }
    }

    private CachedFile newFile(long sizeBytes, int number) {
        long key = Draws.hash(running.shuffle.key() + partition, number);
        return new CachedFile(Math.floorMod(key, night.network.cluster().disksPerHost()), sizeBytes, key);
    }

    /** Returns the map at a place, unless its block is empty. */
    private IntList take(int place) {
        available.clear(place);
        unrequested--;
        return job.blockBytes(order[place], partition) > 0 ? IntList.of(order[place]) : IntList.of();
    }

    /** It asks a host for all that it has, up to a limit, and has one request open there at most. */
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
