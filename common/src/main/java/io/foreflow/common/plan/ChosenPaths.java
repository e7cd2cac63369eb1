package io.foreflow.common.plan;

import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;

/** At a host, the paths that the leader has chosen for a few transfers, to even out links of equal weight. */
public final class ChosenPaths {
    /** A choice may come after its transfer's end, and then goes only as the oldest. */
    private static final int COUNT_MAX = 16_384;

    private final Long2IntLinkedOpenHashMap labels = new Long2IntLinkedOpenHashMap();

    public void choose(long sequence, int label) {
        labels.putAndMoveToLast(sequence, label);
        if (labels.size() > COUNT_MAX) {
            labels.removeFirstInt();
        }
    }

    public int labelOr(long sequence, int dealt) {
        return labels.getOrDefault(sequence, dealt);
    }

    /** Weights mean that some link is weak or dead, which those choices knew nothing of. */
    public void follow(StandingPlan plan) {
        if (plan.getUpWeightCount() > 0) {
            clear();
        }
    }

    public void ended(long sequence) {
        labels.remove(sequence);
    }

    /** For a new session, whose leader chooses afresh. */
    public void clear() {
        labels.clear();
    }
}
