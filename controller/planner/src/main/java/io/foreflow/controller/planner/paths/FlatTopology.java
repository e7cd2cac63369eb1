package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Topology;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The topology as flat numbers. A port is {@code rack * spines + spine}, and a pair is a number for a source and a
 * destination rack. Only racks that have hosts make pairs, since tables of pairs are large. When the topology grows, every
 * host, port and pair keeps its number, so tables need only be lengthened.
 */
public final class FlatTopology {
    public final int spines;

    public int hosts;
    public int racks;
    public double nicBytesPerSecond;
    public double uplinkBytesPerSecond;
    int ruleCapacity;
    /** Those that have hosts, the oldest first. */
    public int[] usedRacks = new int[0];

    public BitSet servingRacks = new BitSet();

    private int[] rackByHost = new int[0];
    private int[] placeByRack = new int[0];

    public FlatTopology(Topology topology) {
        spines = topology.spines();
        follow(topology);
    }

    /** The spines are the same, and each host has kept its number and its rack. */
    public void follow(Topology topology) {
        rackByHost = topology.hosts().stream().mapToInt(Topology.Host::rack).toArray();
        hosts = rackByHost.length;
        racks = topology.countRacks();
        usedRacks = IntStream.concat(IntStream.of(usedRacks), IntStream.of(topology.usedRacks()))
                .distinct()
                .toArray();
        servingRacks = topology.servingRacks();
        placeByRack = new int[racks];
        for (int place = 0; place < usedRacks.length; place++) {
            placeByRack[usedRacks[place]] = place;
        }
        nicBytesPerSecond = (double) topology.nic().bytesPerSecond();
        uplinkBytesPerSecond = (double) topology.uplink().bytesPerSecond();
        ruleCapacity = topology.ruleCapacity();
    }

    public boolean isHost(int host) {
        return host >= 0 && host < hosts;
    }

    public int rackOf(int host) {
        return rackByHost[host];
    }

    int ports() {
        return racks * spines;
    }

    public int port(int rack, int spine) {
        return rack * spines + spine;
    }

    int pair(int sourceRack, int destinationRack) {
        int source = placeByRack[sourceRack];
        int destination = placeByRack[destinationRack];
        // The pairs among the first n racks fill the first n * n numbers.
        return source >= destination ? source * source + source + destination : destination * destination + source;
    }

    public int pairs() {
        return usedRacks.length * usedRacks.length;
    }
}
