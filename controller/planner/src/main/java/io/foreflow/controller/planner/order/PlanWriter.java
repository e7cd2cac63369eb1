package io.foreflow.controller.planner.order;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.StandingPlans;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Puts the order into a standing plan. */
public final class PlanWriter {
    private PlanWriter() {}

    /** An application has a row only if its rank is not 0. Its tier is that of its most favoured shuffle. */
    public static void addOrder(
            StandingPlan.Builder plan, List<ShuffleState> shuffles, Map<String, Double> spareSecondsByApplication) {
        Long2ObjectSortedMap<Runnable> rows = new Long2ObjectAVLTreeMap<>();
        Long2IntMap tiers = new Long2IntOpenHashMap();
        for (ShuffleState shuffle : shuffles) {
            rows.put(shuffle.key, () -> addShuffle(plan, shuffle));
            tiers.mergeInt(shuffle.jobKey, shuffle.tier, Math::min);
        }
        Long2IntMap steps = new Long2IntOpenHashMap();
        spareSecondsByApplication.forEach(
                (id, seconds) -> steps.put(Shuffle.keyOfApplication(id), Ranks.stepOf(seconds)));
        LongStream.concat(tiers.keySet().longStream(), steps.keySet().longStream())
                .forEach(key -> {
                    int rank = StandingPlans.rank(tiers.get(key), steps.get(key), 0);
                    if (rank != 0) {
                        rows.putIfAbsent(key, () -> addRow(plan, key, rank, 0, false));
                    }
                });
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
