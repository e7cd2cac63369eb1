package io.foreflow.protocol.relay;

import io.foreflow.common.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Says which hosts run the relays for which. Every host works that out from the topology alone, and adding hosts at the
 * end of a rack moves no relay.
 */
public final class RelayGroups {
    /** A larger rack is split, as where a topology puts every host in one. */
    static final int HOSTS_MAX = 64;

    /** The first is used, and the second stands by. */
    private static final int RELAYS = 2;

    private RelayGroups() {}

    /** By each serving host's address, a number that it shares with the hosts that have the same relays. */
    public static Map<String, Integer> byAddress(Topology topology) {
        Map<Integer, List<Integer>> racks = new HashMap<>();
        Map<String, Integer> groups = new HashMap<>();
        for (int number = 0; number < topology.hosts().size(); number++) {
            Topology.Host host = topology.hosts().get(number);
            List<Integer> rack = racks.computeIfAbsent(host.rack(), absent -> new ArrayList<>());
            rack.add(number);
            if (!host.retired()) {
                groups.put(host.address(), rack.get(firstOfGroup(rack.size() - 1)));
            }
        }
        return groups;
    }

    /** The hosts whose relays this host's agent uses. None for a host that is alone in its rack. */
    public static List<Integer> relaysOf(Topology topology, int host) {
        int[] rack = IntStream.range(0, topology.hosts().size())
                .filter(other -> topology.rackOf(other) == topology.rackOf(host))
                .toArray();
        int first = firstOfGroup(Arrays.binarySearch(rack, host));
        List<Integer> relays = Arrays.stream(rack, first, Math.min(rack.length, first + HOSTS_MAX))
                .filter(other -> !topology.hosts().get(other).retired())
                .limit(RELAYS)
                .boxed()
                .toList();
        return relays.size() < RELAYS ? List.of() : relays;
    }

    private static int firstOfGroup(int placeInRack) {
        return placeInRack / HOSTS_MAX * HOSTS_MAX;
    }
}
