package io.foreflow.lab.simulator.flow;

import io.foreflow.common.settings.Rate;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.DiskModel;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.clock.Zone;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster's disks and links. It knows nothing of jobs or policies. A flow belongs to its source's zone, as do the
 * links out of a rack. The links into one carry every zone's flows, so the hub runs them.
 */
public final class FlowNetwork {
    public static final long CORE_NANOS_PER_SECOND = 1_000_000_000;

    private static final Rate MEMORY_RATE = new Rate(1_000_000_000_000L);
    private static final DiskModel MEMORY = new DiskModel(MEMORY_RATE, Integer.MAX_VALUE, MEMORY_RATE, Duration.ZERO);

    private final World world;
    private final Cluster cluster;
    private final double toleranceSeconds;
    private final Map<Zone, WaterLine> scratch = new HashMap<>();
    private final SimulatedDisk[] disks;
    private final SimulatedDisk[] memories;
    private final SimulatedDisk[] cores;
    private final Link[] nicsOut;
    private final Link[] nicsIn;
    private final Link[] uplinks;
    private final Link[] downlinks;
    /** The lanes of the links above, by link and then by sending zone, to save each new flow a few hops. */
    private final ZoneShare[] nicOutLanes;

    private final ZoneShare[] nicInLanes;

    /** @param tolerance how far a link with one flow may run ahead of the exact model, or behind it */
    public FlowNetwork(World world, Cluster cluster, Duration tolerance) {
        this.world = world;
        this.cluster = cluster;
        this.toleranceSeconds = (double) tolerance.toNanos() / 1e9;
        disks = new SimulatedDisk[cluster.hosts() * cluster.disksPerHost()];
        memories = new SimulatedDisk[cluster.hosts()];
        nicsOut = new Link[cluster.hosts()];
        nicsIn = new Link[cluster.hosts()];
        uplinks = new Link[cluster.racks() * cluster.spines()];
        downlinks = new Link[uplinks.length];
        Arrays.setAll(disks, disk -> newDisk(disk / cluster.disksPerHost(), cluster.disk()));
        Arrays.setAll(memories, host -> newDisk(host, MEMORY));
        cores = cluster.linux().stream()
                .map(linux -> new Rate((long) (linux.cores() * CORE_NANOS_PER_SECOND)))
                .flatMap(rate -> IntStream.range(0, cluster.hosts())
                        .mapToObj(host -> newDisk(host, new DiskModel(rate, Integer.MAX_VALUE, rate, Duration.ZERO))))
                .toArray(SimulatedDisk[]::new);
        Arrays.setAll(nicsOut, host -> newLinkOut(cluster.rackOf(host), cluster.nic()));
        Arrays.setAll(nicsIn, host -> newLink(world.hub(), world.rackZones(), cluster.nic()));
        Arrays.setAll(uplinks, link -> newLinkOut(link / cluster.spines(), cluster.uplink()));
        Arrays.setAll(downlinks, link -> newLink(world.hub(), world.rackZones(), cluster.uplink()));
        int zones = world.rackZones().size();
        nicOutLanes = Arrays.stream(nicsOut).map(link -> link.lane(0)).toArray(ZoneShare[]::new);
        nicInLanes = new ZoneShare[nicsIn.length * zones];
        Arrays.setAll(nicInLanes, lane -> nicsIn[lane / zones].lane(lane % zones));
    }

    public Cluster cluster() {
        return cluster;
    }

    public SimulatedDisk disk(int host, int disk) {
        return disks[host * cluster.disksPerHost() + disk];
    }

    /** Where a host's cached bytes come from: a source with no seek and no practical limit. */
    public SimulatedDisk memory(int host) {
        return memories[host];
    }

    /** Only in a Linux model. A host's cores are shared as a disk is, with nanoseconds for bytes. */
    public SimulatedDisk cores(int host) {
        return cores[host];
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
            int zone = world.zoneNumber(cluster.rackOf(fromHost));
            flow.enterNics(
                    nicOutLanes[fromHost], nicInLanes[toHost * world.rackZones().size() + zone]);
        }
    }

    public void route(Flow flow, int fromRack, int spine, int toRack) {
        flow.enterFabric(
                uplink(fromRack, spine).lane(0), downlink(toRack, spine).lane(world.zoneNumber(fromRack)));
    }

    public long seeks() {
        return Arrays.stream(disks).mapToLong(SimulatedDisk::seeks).sum();
    }

    /** Whether any flow will end if nothing changes. */
    public boolean isWorking() {
        return Stream.of(disks, memories, cores).flatMap(Arrays::stream).anyMatch(SimulatedDisk::isWorking);
    }

    /**
     * How long until the links that have fallen idle could really have carried what they did. With several zones it is 0,
     * since no thread may look at every link. Their windows delay each fetch instead.
     */
    public long unpaidNanos() {
        if (world.rackZones().size() > 1) {
            return 0;
        }
        return Stream.of(nicsOut, nicsIn, uplinks, downlinks)
                .flatMap(Arrays::stream)
                .mapToLong(Link::unpaidNanos)
                .max()
                .orElse(0);
    }

    private SimulatedDisk newDisk(int host, DiskModel model) {
        Zone zone = world.zoneOf(cluster.rackOf(host));
        return new SimulatedDisk(zone.clock(), scratchOf(zone), model);
    }

    private Link newLinkOut(int rack, Rate rate) {
        return newLink(world.zoneOf(rack), List.of(world.zoneOf(rack)), rate);
    }

    private Link newLink(Zone home, List<Zone> senders, Rate rate) {
        return new Link(home, senders, scratchOf(home), (double) rate.bytesPerSecond(), toleranceSeconds);
    }

    private WaterLine scratchOf(Zone zone) {
        return scratch.computeIfAbsent(zone, key -> new WaterLine());
    }
}
