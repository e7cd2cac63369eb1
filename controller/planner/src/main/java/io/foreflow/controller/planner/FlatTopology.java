package io.foreflow.controller.planner;

import io.foreflow.common.model.Topology;

/**
 * The topology as flat numbers. A port is {@code rack * spines + spine}, and a pair is {@code source rack * racks +
 * destination rack}.
 */
final class FlatTopology {
    final int hosts;
    final int racks;
    final int spines;
    final double nicBytesPerSecond;
    final double uplinkBytesPerSecond;
    final int ruleCapacity;
    private final int[] rackByHost;

    FlatTopology(Topology topology) {
        rackByHost = topology.hosts().stream().mapToInt(Topology.Host::rack).toArray();
        hosts = rackByHost.length;
        racks = topology.countRacks();
        spines = topology.spines();
        nicBytesPerSecond = (double) topology.nic().bytesPerSecond();
        uplinkBytesPerSecond = (double) topology.uplink().bytesPerSecond();
        ruleCapacity = topology.ruleCapacity();
    }

    boolean isHost(int host) {
        return host >= 0 && host < hosts;
    }

    int rackOf(int host) {
        return rackByHost[host];
    }

    int ports() {
        return racks * spines;
    }

    int port(int rack, int spine) {
        return rack * spines + spine;
    }

    int pair(int sourceRack, int destinationRack) {
        return sourceRack * racks + destinationRack;
    }
}
