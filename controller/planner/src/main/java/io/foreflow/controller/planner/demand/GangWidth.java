package io.foreflow.controller.planner.demand;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Chooses one width for a shuffle's gangs, the neighbouring partitions that are read together, from its hosts' proposals.
 * Safe from any thread.
 */
final class GangWidth {
    /** A change makes hosts disagree for a while, so it is made only for a width that is this many times off. */
    private static final double CHANGE_FACTOR = 1.5;

    private final Int2IntOpenHashMap proposedByHost = new Int2IntOpenHashMap(2);
    /** Thousands of hosts propose only a few different widths. */
    private final Int2IntAVLTreeMap hostsByWidth = new Int2IntAVLTreeMap();

    private int chosen;

    synchronized void proposed(int host, int width) {
        int earlier = width > 0 ? proposedByHost.put(host, width) : width;
        if (earlier != width) {
            hostsByWidth.addTo(width, 1);
            if (earlier > 0 && hostsByWidth.addTo(earlier, -1) == 1) {
                hostsByWidth.remove(earlier);
            }
        }
    }

    /** The median of the proposals, or 0 if there are none. */
    synchronized int choose() {
        int hosts = 0;
        for (Int2IntMap.Entry proposal : hostsByWidth.int2IntEntrySet()) {
            hosts += proposal.getIntValue();
            if (hosts > proposedByHost.size() / 2) {
                int median = proposal.getIntKey();
                chosen = Math.max(median, chosen) > CHANGE_FACTOR * Math.min(median, chosen) ? median : chosen;
                break;
            }
        }
        return chosen;
    }
}
