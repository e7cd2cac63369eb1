package io.foreflow.lab.emulator.admin;

import io.foreflow.common.model.NodeId;
import java.util.Map;
import java.util.Set;

/**
 * Everything that is wrong with the emulated hardware at one moment. Whatever is not listed is healthy.
 *
 * @param uplinks by {@link #uplinkName}
 * @param diskCapacities by {@link #diskName}
 * @param cuts the directions of links that silently lose everything, by {@link #directionName}
 */
public record Conditions(Map<String, Link> uplinks, Map<String, Double> diskCapacities, Set<String> cuts) {
    public static final Conditions HEALTHY = new Conditions(Map.of(), Map.of(), Set.of());

    /**
     * Both directions of an uplink.
     *
     * @param capacity the share of the nominal rate that the link still has; 0 is a dead link
     * @param background the share of the nominal rate that other traffic takes first
     */
    public record Link(double capacity, double background) {
        public static final Link HEALTHY = new Link(1, 0);
    }

    public Link uplink(int rack, int spine) {
        return uplinks.getOrDefault(uplinkName(rack, spine), Link.HEALTHY);
    }

    public double diskCapacity(int host, int disk) {
        return diskCapacities.getOrDefault(diskName(host, disk), 1.0);
    }

    public boolean isCut(NodeId from, NodeId to) {
        return cuts.contains(directionName(from, to));
    }

    static String uplinkName(int rack, int spine) {
        return "rack" + rack + "/spine" + spine;
    }

    public static String diskName(int host, int disk) {
        return "host" + host + "/disk" + disk;
    }

    public static String directionName(NodeId from, NodeId to) {
        return from + ">" + to;
    }
}
