package io.foreflow.controller.planner.order;

import io.foreflow.common.plan.StandingPlans;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;

/** Puts the order into a standing plan. */
public final class PlanWriter {
    private PlanWriter() {}

    /** Adds a row for each shuffle, and for each application that its chain or a rule {@linkplain Delays delays}. */
    public static void addOrder(StandingPlan.Builder plan, List<ShuffleState> shuffles, Long2IntMap byChains) {
        Long2IntMap delays = Delays.underRules(byChains, shuffles);
        Long2ObjectSortedMap<Runnable> rows = new Long2ObjectAVLTreeMap<>();
        delays.keySet().forEach(key -> rows.put(key, () -> addRow(plan, key, delays.get(key), 0, false)));
        shuffles.forEach(shuffle -> rows.put(shuffle.key, () -> addShuffle(plan, shuffle)));
        rows.values().forEach(Runnable::run);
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
        addRow(plan, shuffle.key, shuffle.rank, shuffle.priority, shuffle.braked);
    }

    private static void addRow(StandingPlan.Builder plan, long key, int rank, int priority, boolean braked) {
        plan.addKey(key).addRank(rank).addPriority(priority).addBraked(braked).addLiftedEnd(plan.getLiftedPlaceCount());
    }
}
