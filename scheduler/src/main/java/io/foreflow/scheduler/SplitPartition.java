package io.foreflow.scheduler;

import io.foreflow.core.model.MapOutput;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A partition that several tasks may share, each reading a run of consecutive maps. Nothing says where the runs end, but
 * a map that lies between two that one host has asked for is that host's too.
 */
final class SplitPartition {
    private final NavigableMap<Integer, Integer> hostByMap = new TreeMap<>();
    private final int firstHost;
    private boolean severalHosts;

    /** Two hosts have asked for one block, as on the other side of a join, so no block has just one reader. */
    private boolean repeated;

    SplitPartition(int firstHost) {
        this.firstHost = firstHost;
    }

    /** A task on this host reads some of the partition. Returns whether that changes anything. */
    boolean readBy(int host) {
        boolean news = !severalHosts && host != firstHost;
        severalHosts |= news;
        return news;
    }

    /** This host has asked for this map's block. Returns whether that could not have been told already. */
    boolean askedFor(int map, int host) {
        boolean news = readBy(host);
        if (map == MapOutput.NO_PLACE || repeated || between(map) == host) {
            return news;
        }
        repeated = hostByMap.put(map, host) != null;
        return true;
    }

    /** The host that will read this map's block, or {@link Fetch#UNKNOWN_HOST}. There are at least {@code maps} maps. */
    int readerOf(int map, int maps) {
        if (repeated || map == MapOutput.NO_PLACE || hostByMap.isEmpty()) {
            return Fetch.UNKNOWN_HOST;
        }
        // Nobody splits a partition only to leave most of it to one task.
        boolean whole = !severalHosts && 2 * (hostByMap.lastKey() - hostByMap.firstKey()) >= maps;
        return whole ? firstHost : between(map);
    }

    private int between(int map) {
        Map.Entry<Integer, Integer> below = hostByMap.floorEntry(map);
        Map.Entry<Integer, Integer> above = hostByMap.ceilingEntry(map);
        return below != null && above != null && below.getValue().equals(above.getValue())
                ? below.getValue()
                : Fetch.UNKNOWN_HOST;
    }
}
