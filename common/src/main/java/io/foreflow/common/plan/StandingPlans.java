package io.foreflow.common.plan;

import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.HashCommon;

/** Reads a {@link StandingPlan} in place. */
public final class StandingPlans {
    public static final int ABSENT = -1;
    /** From this bit up, a rank is the tier that the operator's rules give. With no rules it is 0. */
    public static final int TIER_SHIFT = 21;

    private StandingPlans() {}

    /** Names the reducer that reads a shuffle from this partition on. A collision would only misorder it. */
    public static long reducerKey(long shuffle, int firstPartition) {
        return shuffle + HashCommon.mix(firstPartition + 1L);
    }

    /** The reducer's own row, or else its shuffle's, or else {@link #ABSENT}. */
    public static int rowOf(StandingPlan plan, long shuffle, int firstPartition) {
        int own = search(plan, reducerKey(shuffle, firstPartition));
        return own != ABSENT ? own : search(plan, shuffle);
    }

    private static int search(StandingPlan plan, long key) {
        int low = 0;
        int high = Math.min(plan.getKeyCount(), Math.min(plan.getRankCount(), plan.getPriorityCount())) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            long found = plan.getKey(middle);
            if (found == key) {
                return middle;
            } else if (found < key) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ABSENT;
    }
}
