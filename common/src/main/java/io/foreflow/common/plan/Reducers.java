package io.foreflow.common.plan;

import io.foreflow.wire.Reducer;

/** What the ledger, the planner and the holders must agree on about news of a reducer. */
public final class Reducers {
    private Reducers() {}

    /** Whether a partition's unbound blocks go to it. A later stage finds none, since each block is announced for one fetch. */
    public static boolean bindsBlocks(Reducer reducer) {
        return reducer.getEndPartition() - reducer.getFirstPartition() == 1
                && !reducer.hasAskedMap()
                && reducer.getEarlierReads() == 0;
    }
}
