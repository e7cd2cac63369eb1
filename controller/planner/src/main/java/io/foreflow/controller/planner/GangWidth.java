package io.foreflow.controller.planner;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/** Chooses one width for a shuffle's gangs, the neighbouring partitions that are read together, from its hosts' proposals. */
final class GangWidth {
    /** A change makes hosts disagree for a while, so it is made only for a width that is this many times off. */
    private static final double CHANGE_FACTOR = 1.5;

    private final Int2IntOpenHashMap proposedByHost = new Int2IntOpenHashMap(2);
    private boolean changed;
    private int chosen;

    void proposed(int host, int width) {
        changed |= width > 0 && proposedByHost.put(host, width) != width;
    }

    /** The median of the proposals, or 0 if there are none. */
    int choose() {
        if (changed) {
            changed = false;
            int[] widths = proposedByHost.values().toIntArray();
            Arrays.sort(widths);
            int median = widths[widths.length / 2];
            chosen = Math.max(median, chosen) > CHANGE_FACTOR * Math.min(median, chosen) ? median : chosen;
        }
        return chosen;
    }
}
