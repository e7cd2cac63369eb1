package io.foreflow.controller.planner.order;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.StandingPlans;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Turns tier and slack into a rank for the disks and one of the few classes that links have.
 *
 * @param classLimits the last rank of each class but the lowest
 */
public record Ranks(int[] classLimits) {

    /** Class 0 is left to control messages, small fetches and those that have waited too long. */
    private static final int FIRST_CLASS = 1;

    private static final int LIMITS = Steering.CLASSES - FIRST_CLASS - 1;
    /** Ranks move in steps of 9% of the slack, so that they change seldom. */
    private static final double STEPS_PER_NEPER = 8 / Math.log(2);

    private static final double CLASS_GROWTH = 2;

    /** Each class holds twice the reducers of the one above, since links fill up long before the last is served. */
    public static Ranks of(List<ShuffleState> shuffles) {
        IntArrayList ranks = new IntArrayList();
        for (ShuffleState shuffle : shuffles) {
            int shuffleRank = rank(shuffle);
            for (ReducerState reducer : shuffle.reducers.values()) {
                ranks.add(reducer.lifted ? rank(reducer) : shuffleRank);
            }
        }
        ranks.unstableSort(null);
        int[] limits = new int[ranks.isEmpty() ? 0 : LIMITS];
        for (int i = 0; i < limits.length; i++) {
            limits[i] = ranks.getInt((int) (ranks.size() * Math.pow(CLASS_GROWTH, i - LIMITS)));
        }
        return new Ranks(limits);
    }

    /** Call it in the order of the shuffles' keys. */
    public void write(ShuffleState shuffle, StandingPlan.Builder plan) {
        shuffle.rank = rank(shuffle);
        shuffle.priority = classOf(shuffle.rank);
        // Several tasks may read one partition, and the most urgent speaks for them all.
        Int2IntSortedMap places = new Int2IntAVLTreeMap();
        for (ReducerState reducer : shuffle.reducers.values()) {
            if (reducer.lifted) {
                int rank = rank(reducer);
                int place = StandingPlans.liftedPlace(rank, classOf(rank), reducer.braked);
                places.mergeInt(reducer.partition, place, Math::min);
            }
        }
        plan.addAllLiftedPartition(places.keySet()).addAllLiftedPlace(places.values());
        plan.addLiftedEnd(plan.getLiftedPlaceCount())
                .addKey(shuffle.key)
                .addRank(shuffle.rank)
                .addPriority(shuffle.priority)
                .addBraked(shuffle.braked);
    }

    private int classOf(int rank) {
        int above = 0;
        while (above < classLimits.length && rank > classLimits[above]) {
            above++;
        }
        return FIRST_CLASS + above;
    }

    private static int rank(ShuffleState shuffle) {
        return StandingPlans.rank(shuffle.tier, stepOf(shuffle.slackSeconds), shuffle.serial);
    }

    private static int rank(ReducerState reducer) {
        return StandingPlans.rank(
                reducer.shuffle.tier,
                stepOf(reducer.slackSeconds),
                StandingPlans.tieBreakOf(reducer.shuffle.key, reducer.partition));
    }

    private static int stepOf(double slackSeconds) {
        return (int) (STEPS_PER_NEPER * Math.log1p(1000 * slackSeconds));
    }
}
