package io.foreflow.controller.planner;

import io.foreflow.common.plan.StandingPlans;
import io.foreflow.wire.StandingPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Puts the order and the spine weights into a standing plan. */
final class PlanWriter {
    private record Row(long key, int rank, int priority, boolean braked) {}

    private PlanWriter() {}

    static void addOrder(StandingPlan.Builder plan, List<ShuffleState> shuffles) {
        List<Row> rows = new ArrayList<>();
        for (ShuffleState shuffle : shuffles) {
            rows.add(new Row(shuffle.key, shuffle.rank, shuffle.priority, shuffle.supply.braked()));
            for (ReducerState reducer : shuffle.reducers.values()) {
                if (reducer.lifted) {
                    rows.add(new Row(
                            StandingPlans.reducerKey(shuffle.key, reducer.partition),
                            reducer.rank(),
                            reducer.priority(),
                            reducer.braked));
                }
            }
        }
        rows.sort(Comparator.comparingLong(Row::key));
        rows.forEach(row -> plan.addKey(row.key())
                .addRank(row.rank())
                .addPriority(row.priority())
                .addBraked(row.braked()));
    }

    static void addWeights(StandingPlan.Builder plan, SpineWeights weights) {
        for (int port = 0; port < weights.up.length; port++) {
            plan.addUpWeight((float) weights.up[port]).addDownWeight((float) weights.down[port]);
        }
    }
}
