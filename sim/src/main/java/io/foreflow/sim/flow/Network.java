package io.foreflow.sim.flow;

import io.foreflow.core.settings.Rate;
import io.foreflow.scenario.Cluster;
import io.foreflow.scenario.DiskModel;
import io.foreflow.sim.clock.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;

/** A cluster's disks and links. It knows nothing of jobs or policies. */
public final class Network {
    private static final Rate MEMORY_RATE = new Rate(1_000_000_000_000L);
    private static final DiskModel MEMORY = new DiskModel(MEMORY_RATE, Integer.MAX_VALUE, MEMORY_RATE, Duration.ZERO);

    private final Cluster cluster;
    private final Disk[] disks;
    private final Disk[] memories;
    private final Link[] nicsOut;
    private final Link[] nicsIn;
    private final Link[] uplinks;
    private final Link[] downlinks;

    /** @param tolerance how far a link with one flow may run ahead of the exact model, or behind it */
    public Network(Clock clock, Cluster cluster, Duration tolerance) {
        this.cluster = cluster;
        WaterLine scratch = new WaterLine();
        double seconds = (double) tolerance.toNanos() / 1e9;
        double nic = (double) cluster.nic().bytesPerSecond();
        double uplink = (double) cluster.uplink().bytesPerSecond();
        disks = new Disk[cluster.hosts() * cluster.disksPerHost()];
        memories = new Disk[cluster.hosts()];
        nicsOut = new Link[cluster.hosts()];
        nicsIn = new Link[cluster.hosts()];
        uplinks = new Link[cluster.racks() * cluster.spines()];
        downlinks = new Link[uplinks.length];
        Arrays.setAll(disks, i -> new Disk(clock, scratch, cluster.disk()));
        Arrays.setAll(memories, i -> new Disk(clock, scratch, MEMORY));
        Arrays.setAll(nicsOut, i -> new Link(clock, scratch, nic, seconds));
        Arrays.setAll(nicsIn, i -> new Link(clock, scratch, nic, seconds));
        Arrays.setAll(uplinks, i -> new Link(clock, scratch, uplink, seconds));
        Arrays.setAll(downlinks, i -> new Link(clock, scratch, uplink, seconds));
    }

    public Cluster cluster() {
        return cluster;
    }

    public Disk disk(int host, int disk) {
        return disks[host * cluster.disksPerHost() + disk];
    }

    /** Where a host's cached bytes come from: a source with no seek and no practical limit. */
    public Disk memory(int host) {
        return memories[host];
    }

    public Link nicOut(int host) {
        return nicsOut[host];
    }

    public Link nicIn(int host) {
        return nicsIn[host];
    }

    public Link uplink(int rack, int spine) {
        return uplinks[rack * cluster.spines() + spine];
    }

    public Link downlink(int rack, int spine) {
        return downlinks[rack * cluster.spines() + spine];
    }

    public boolean isPathUp(int fromRack, int spine, int toRack) {
        return uplink(fromRack, spine).isUp() && downlink(toRack, spine).isUp();
    }

    /** Call once for a new flow. One between racks needs {@link #route} too. */
    public void connect(Flow flow, int fromHost, int toHost) {
        if (fromHost != toHost) {
            flow.enterNics(nicsOut[fromHost], nicsIn[toHost]);
        }
    }

    public void route(Flow flow, int fromRack, int spine, int toRack) {
        flow.enterFabric(uplink(fromRack, spine), downlink(toRack, spine));
    }

    /** Whether any flow will end if nothing changes. */
    public boolean isWorking() {
        return Stream.concat(Arrays.stream(disks), Arrays.stream(memories)).anyMatch(Disk::isWorking);
    }
}
