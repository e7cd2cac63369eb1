package io.foreflow.controller.planner;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.StandingPlans;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Applies the plan in force to new transfers. The planner's thread publishes the plan, and any number of threads place
 * by it at once, so a storm is spread over them and none of it waits for a new plan to be made.
 */
final class Placer {
    /** Each value is a rank and a class, packed. {@code planned} never changes once it is published. */
    private record Order(Long2LongMap planned, Map<Long, Long> newcomers, long unknown) {
        long ofShuffle(long key) {
            return planned.containsKey(key) ? planned.get(key) : newcomers.getOrDefault(key, unknown);
        }
    }

    private final FlatTopology layout;
    private final Paths paths;
    private volatile Order order;
    private volatile long rateCapBytesPerSecond;

    /** A shuffle of which nothing is known gets the first rank, and {@code unknownPriority}. */
    Placer(FlatTopology layout, Paths paths, int unknownPriority) {
        this.layout = layout;
        this.paths = paths;
        this.order = new Order(new Long2LongOpenHashMap(), new ConcurrentHashMap<>(), pack(0, unknownPriority));
    }

    void follow(StandingPlan plan) {
        Long2LongMap planned = new Long2LongOpenHashMap(2 * plan.getKeyCount());
        for (int row = 0; row < plan.getKeyCount(); row++) {
            planned.put(plan.getKey(row), pack(plan.getRank(row), plan.getPriority(row)));
        }
        order = new Order(planned, new ConcurrentHashMap<>(), order.unknown());
    }

    boolean isPlanned(long shuffle) {
        return order.planned().containsKey(shuffle);
    }

    /** Holds until the next plan. */
    void admit(ShuffleState newcomer) {
        order.newcomers().put(newcomer.key, pack(newcomer.rank, newcomer.priority));
    }

    void setRateCap(long bytesPerSecond) {
        rateCapBytesPerSecond = bytesPerSecond;
    }

    /** Safe from any thread. */
    Assignments choose(int host, Transfers transfers) {
        Order now = order;
        long[] ofShuffles = new long[transfers.getShufflesCount()];
        for (int i = 0; i < ofShuffles.length; i++) {
            ofShuffles[i] = now.ofShuffle(transfers.getShuffles(i));
        }
        int rack = layout.rackOf(host);
        synchronized (paths.lockOf(rack)) {
            return chooseRows(rack, transfers, now.planned(), ofShuffles);
        }
    }

    private Assignments chooseRows(int rack, Transfers transfers, Long2LongMap planned, long[] ofShuffles) {
        long cap = rateCapBytesPerSecond;
        Assignments.Builder rows = Assignments.newBuilder().setFirstSequence(transfers.getFirstSequence());
        for (int i = 0; i < transfers.getSizeBytesCount(); i++) {
            long sizeBytes = transfers.getSizeBytes(i);
            int destination = transfers.getDestination(i);
            if (sizeBytes <= 0 || !layout.isHost(destination)) {
                addBlank(rows);
                continue;
            }
            int shuffle = transfers.getShuffle(i);
            long reducer = StandingPlans.reducerKey(transfers.getShuffles(shuffle), transfers.getPartition(i));
            long packed = planned.getOrDefault(reducer, ofShuffles[shuffle]);
            int label = paths.choose(layout.pair(rack, layout.rackOf(destination)), sizeBytes);
            addRow(rows, label, (int) packed, (int) (packed >>> Integer.SIZE), cap);
        }
        return rows.build();
    }

    /** The row for a live transfer that keeps its place in the order. On the planner's thread. */
    void assign(Assignments.Builder rows, ReducerState reducer, int label) {
        addRow(rows, label, reducer.priority(), reducer.rank(), rateCapBytesPerSecond);
    }

    /** The row for a transfer that has ended or cannot be placed. */
    static void addBlank(Assignments.Builder rows) {
        addRow(rows, Steering.HASHED, 0, 0, 0);
    }

    private static void addRow(Assignments.Builder rows, int label, int priority, int rank, long cap) {
        rows.addLabel(label).addPriority(priority).addRank(rank).addRateCapBytesPerSecond(cap);
    }

    private static long pack(int rank, int priority) {
        return (long) rank << Integer.SIZE | priority;
    }
}
