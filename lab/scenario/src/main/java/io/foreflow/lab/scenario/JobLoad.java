package io.foreflow.lab.scenario;

import io.foreflow.lab.scenario.Bound.Floor;
import io.foreflow.lab.scenario.Bound.Kind;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * How long a job's undelivered bytes would keep each resource busy at its best rate. The resources are numbered: the
 * disks, then each NIC's way out and way in, then each rack's.
 */
public final class JobLoad {
    private final Cluster cluster;
    private final Job job;
    private final double diskRate;
    private final double nicRate;
    private final double rackRate;
    private final Int2DoubleOpenHashMap seconds = new Int2DoubleOpenHashMap();

    public JobLoad(Cluster cluster, Job job) {
        this.cluster = cluster;
        this.job = job;
        diskRate = (double) cluster.disk().rate().bytesPerSecond();
        nicRate = (double) cluster.nic().bytesPerSecond();
        rackRate = (double) cluster.uplink().bytesPerSecond() * cluster.spines();
        Int2DoubleOpenHashMap written = new Int2DoubleOpenHashMap();
        Int2DoubleOpenHashMap shareRead = new Int2DoubleOpenHashMap();
        for (int map = 0; map < job.maps(); map++) {
            double bytes = (double) job.outputBytes(map);
            seconds.addTo(diskOf(map), bytes / diskRate);
            written.addTo(nicOut(job.mapHost(map)), bytes);
            written.addTo(rackOut(job.mapHost(map)), bytes);
        }
        for (int reducer = 0; reducer < job.reducers(); reducer++) {
            shareRead.addTo(nicOut(job.reducerHost(reducer)), job.reducerShare(reducer));
            shareRead.addTo(rackOut(job.reducerHost(reducer)), job.reducerShare(reducer));
        }
        cluster.linux().ifPresent(this::addWholeHosts);
        // Executors place their reducers as they go, so nothing is known of the links.
        if (job.spec().executors().isPresent()) {
            return;
        }
        // What a host or a rack both writes and reads never crosses its edge.
        for (int out : written.keySet()) {
            seconds.put(out, written.get(out) * (1 - shareRead.get(out)) / rate(out));
        }
        for (int out : shareRead.keySet()) {
            seconds.put(out + 1, shareRead.get(out) * ((double) job.shuffleBytes() - written.get(out)) / rate(out));
        }
    }

    /** What fits in the page cache need never reach a disk. The rest of a shuffle is written as well as read. */
    private void addWholeHosts(LinuxModel linux) {
        double cacheSeconds = (double) linux.memory().bytes() / diskRate;
        seconds.int2DoubleEntrySet()
                .forEach(disk -> disk.setValue(2 * Math.max(0, disk.getDoubleValue() - cacheSeconds)));
        for (int map = 0; map < job.maps(); map++) {
            seconds.addTo(diskOf(map), (double) job.scanBytes(map) / diskRate);
        }
    }

    /** Takes one block off the load. */
    public void delivered(int map, int reducer) {
        double bytes = (double) job.blockBytes(map, reducer);
        int from = job.mapHost(map);
        int to = job.reducerHost(reducer);
        seconds.addTo(diskOf(map), -bytes / diskRate);
        if (from != to) {
            seconds.addTo(nicOut(from), -bytes / nicRate);
            seconds.addTo(nicOut(to) + 1, -bytes / nicRate);
        }
        if (rackOut(from) != rackOut(to)) {
            seconds.addTo(rackOut(from), -bytes / rackRate);
            seconds.addTo(rackOut(to) + 1, -bytes / rackRate);
        }
    }

    public double bottleneckSeconds() {
        return seconds.values().doubleStream().max().orElse(0);
    }

    Int2DoubleMap secondsByResource() {
        return seconds;
    }

    /** Names each numbered resource, and adds each host's disks taken together. */
    static List<Floor> describe(Cluster cluster, Int2DoubleMap seconds) {
        List<Floor> floors = new ArrayList<>();
        int resource = 0;
        for (int host = 0; host < cluster.hosts(); host++) {
            double allDisks = 0;
            for (int disk = 0; disk < cluster.disksPerHost(); disk++, resource++) {
                floors.add(new Floor(Kind.DISK, cluster.nameOf(host) + "/disk" + disk, seconds.get(resource)));
                allDisks += seconds.get(resource);
            }
            floors.add(new Floor(Kind.HOST_DISKS, cluster.nameOf(host), allDisks / cluster.disksPerHost()));
        }
        for (int way = 0; way < 2 * cluster.hosts(); way++, resource++) {
            floors.add(new Floor(Kind.HOST_LINK, cluster.nameOf(way / 2), seconds.get(resource)));
        }
        for (int way = 0; way < 2 * cluster.racks(); way++, resource++) {
            floors.add(new Floor(Kind.RACK_LINKS, "rack" + way / 2, seconds.get(resource)));
        }
        return floors;
    }

    private int diskOf(int map) {
        return job.mapHost(map) * cluster.disksPerHost() + job.mapDisk(map);
    }

    private int nicOut(int host) {
        return cluster.hosts() * cluster.disksPerHost() + 2 * host;
    }

    private int rackOut(int host) {
        return nicOut(cluster.hosts()) + 2 * cluster.rackOf(host);
    }

    private double rate(int out) {
        return out < rackOut(0) ? nicRate : rackRate;
    }
}
