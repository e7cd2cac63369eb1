package io.foreflow.controller.planner.order;

import io.foreflow.common.plan.StandingPlans;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.Comparator;
import java.util.List;

/** Puts the order into a standing plan. */
public final class PlanWriter {
    private PlanWriter() {}

    public static void addOrder(StandingPlan.Builder plan, List<ShuffleState> shuffles) {
        shuffles.stream()
                .sorted(Comparator.comparingLong(shuffle -> shuffle.key))
                .forEach(shuffle -> addShuffle(plan, shuffle));
    }

    private static void addShuffle(StandingPlan.Builder plan, ShuffleState shuffle) {
        // Several tasks may read one partition, and the most urgent speaks for them all.
        Int2IntSortedMap places = new Int2IntAVLTreeMap();
        for (ReducerState reducer : shuffle.reducers.values()) {
            if (reducer.lifted) {
                places.mergeInt(
                        reducer.partition,
                        StandingPlans.liftedPlace(reducer.ownRank, reducer.ownPriority, reducer.braked),
                        Math::min);
            }
        }
        plan.addAllLiftedPartition(places.keySet()).addAllLiftedPlace(places.values());
        plan.addLiftedEnd(plan.getLiftedPlaceCount())
                .addKey(shuffle.key)
                .addRank(shuffle.rank)
                .addPriority(shuffle.priority)
                .addBraked(shuffle.braked);
    }
}
