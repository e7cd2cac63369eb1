package io.foreflow.controller.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Labels;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.switches.PortSource.Port;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Rules;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One rack sends to another over four uplinks, wherever a planner puts its transfers, and each transfer that ends is followed
 * by another. The leaf refreshes each port's counters at a moment of its own, and its readings reach the planner late.
 */
final class SteadyFabric implements Planner.Output {
    static final int SPINES = 4;
    static final double UPLINK = 1e9;

    private static final long STEP_MILLIS = 50;
    private static final double STEP_SECONDS = STEP_MILLIS / 1e3;

    private static final class Flow {
        long sequence;
        int spine;
        double leftBytes;
        boolean sending = true;
        boolean isAssigned;
    }

    /** The range of spine 0's weight, and how many running transfers were moved. */
    record Period(double weightMin, double weightMax, int moves) {
        boolean isStill() {
            return weightMin == weightMax && moves == 0;
        }
    }

    private record Reading(long dueMillis, Counters counters) {}

    /** Shares of the nominal rate, by spine. */
    final double[] capacity = {1, 1, 1, 1};

    final double[] otherTraffic = new double[SPINES];

    /** Of the transfers that have waited, the host reports the start of one in this many. */
    int reportsOneIn = 1;

    private final Planner planner = new ClusterPlanner(
            PlannerSettings.DEFAULT,
            Topology.uniform(2, 1, SPINES, new Rate(10_000_000_000L), new Rate((long) UPLINK), 4000));
    private final Samples samples = new Samples((long) UPLINK, false);
    private final SplittableRandom random;
    private final long refreshMillis;
    private final long pollMillis;
    private final long delayMillis;
    private final long[] refreshDueMillis = new long[SPINES];
    private final double[] sentBytes = new double[SPINES];
    private final long[] drops = new long[SPINES];
    private final Port[] shown = new Port[SPINES];
    private final ArrayDeque<Reading> underWay = new ArrayDeque<>();
    private final List<Flow> flows = new ArrayList<>();
    private final Map<Long, Flow> bySequence = new HashMap<>();
    private final ArrayDeque<Flow> waiting = new ArrayDeque<>();
    private StandingPlan plan = StandingPlan.getDefaultInstance();
    private int moves;
    private double flowRate;
    private double flowSeconds;
    private long sequences;
    private long nowMillis;

    SteadyFabric(SplittableRandom random) {
        this.random = random;
        refreshMillis = random.nextLong(100, 5001);
        pollMillis = random.nextBoolean() ? 250 : 1000;
        delayMillis = random.nextLong(100, 5101 - refreshMillis);
        Arrays.setAll(refreshDueMillis, spine -> random.nextLong(refreshMillis));
        Arrays.fill(shown, new Port(true, 0, 0, 0));
        planner.advance(0, this);
    }

    /** Each would take {@code share} of an uplink for about {@code seconds}, if nothing hindered it. */
    void keepRunning(int transfers, double share, double seconds) {
        flowRate = share * UPLINK;
        flowSeconds = seconds;
        for (int i = 0; i < transfers; i++) {
            flows.add(place(new Flow()));
        }
    }

    /** From now on, this many transfers are placed and wait their turn. */
    void queueAhead(int transfers) {
        for (int i = 0; i < transfers; i++) {
            waiting.add(place(new Flow()));
            waiting.getLast().sending = false;
        }
    }

    void stopAll() {
        flows.forEach(flow -> end(flow, Cause.REDUCER_GONE));
        flows.clear();
    }

    Period run(int seconds) {
        DoubleSummaryStatistics weight = new DoubleSummaryStatistics();
        moves = 0;
        for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; ) {
            nowMillis += STEP_MILLIS;
            for (int spine = 0; spine < SPINES; spine++) {
                carry(spine);
            }
            report();
            planner.advance(nowNanos(), this);
            if (nowMillis % 1000 == 0) {
                weight.accept(
                        planner.view(nowNanos()).racks().get(0).up().get(0).weight());
            }
        }
        return new Period(weight.getMin(), weight.getMax(), moves);
    }

    private void carry(int spine) {
        List<Flow> own = flows.stream().filter(flow -> flow.spine == spine).toList();
        double offered = own.size() * flowRate + otherTraffic[spine] * UPLINK;
        double served = Math.min(1, capacity[spine] * UPLINK / offered);
        drops[spine] += served < 1 ? 1 : 0;
        sentBytes[spine] += served * otherTraffic[spine] * UPLINK * STEP_SECONDS;
        for (Flow flow : own) {
            double bytes = Math.min(flow.leftBytes, served * flowRate * STEP_SECONDS);
            sentBytes[spine] += bytes;
            flow.leftBytes -= bytes;
            flow.sending = true;
        }
        if (nowMillis >= refreshDueMillis[spine]) {
            refreshDueMillis[spine] += refreshMillis;
            shown[spine] = new Port(true, (long) sentBytes[spine], drops[spine], 0);
        }
    }

    private void report() {
        flows.replaceAll(flow -> flow.leftBytes > 0 ? flow : follow(flow));
        if (nowMillis % pollMillis == 0) {
            Counters counters = samples.take(List.of(shown), nowNanos());
            long ageNanos = counters.getAgeNanos() + delayMillis * 1_000_000;
            underWay.add(new Reading(
                    nowMillis + delayMillis,
                    counters.toBuilder().setAgeNanos(ageNanos).build()));
        }
        while (!underWay.isEmpty() && underWay.getFirst().dueMillis() <= nowMillis) {
            planner.counted(
                    new NodeId(NodeId.Role.LEAF, 0), underWay.removeFirst().counters(), nowNanos());
        }
    }

    private void end(Flow flow, Cause cause) {
        bySequence.remove(flow.sequence);
        planner.ended(
                0,
                Endings.newBuilder().setCause(cause).addSequence(flow.sequence).build(),
                nowNanos());
    }

    private Flow follow(Flow ended) {
        end(ended, Cause.COMPLETED);
        if (waiting.isEmpty()) {
            return place(ended);
        }
        queueAhead(1);
        Flow next = waiting.removeFirst();
        if (next.sequence % reportsOneIn == 0) {
            planner.observed(
                    0, Observation.newBuilder().addStarted(next.sequence).build(), nowNanos());
        }
        return next;
    }

    private Flow place(Flow flow) {
        long sizeBytes = (long) (flowRate * flowSeconds * random.nextDouble(0.5, 1.5));
        Transfers transfer = Transfers.newBuilder()
                .setFirstSequence(sequences)
                .addShuffles(1)
                .addShuffle(0)
                .addPartition(0)
                .addDestination(1)
                .addDisk(0)
                .addSizeBytes(sizeBytes)
                .build();
        flow.sequence = sequences++;
        flow.leftBytes = (double) sizeBytes;
        flow.isAssigned = false;
        flow.spine = Labels.of(plan, 0, 1, 0, flow.sequence) - 1;
        planner.announced(0, transfer, nowNanos());
        bySequence.put(flow.sequence, flow);
        return flow;
    }

    private long nowNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        for (int i = 0; i < assignments.getLabelCount(); i++) {
            Flow flow = bySequence.get(assignments.getSequence(i));
            if (flow != null) {
                flow.isAssigned = true;
                move(flow, assignments.getLabel(i));
            }
        }
    }

    @Override
    public void publish(Advice advice) {
        if (advice.hasPlan()) {
            plan = advice.getPlan();
            bySequence.values().stream()
                    .filter(flow -> !flow.isAssigned)
                    .forEach(flow -> move(flow, Labels.of(plan, 0, 1, 0, flow.sequence)));
        }
    }

    private void move(Flow flow, int label) {
        moves += flow.sending && flow.spine != label - 1 ? 1 : 0;
        flow.spine = label - 1;
    }

    @Override
    public void install(int rack, Rules rules) {}

    @Override
    public String toString() {
        return "%d transfers at %.3f for %.1f s, capacities %s, other traffic %s, refreshed every %d ms, read every %d ms, %d ms late"
                .formatted(
                        flows.size(),
                        flowRate / UPLINK,
                        flowSeconds,
                        Arrays.toString(capacity),
                        Arrays.toString(otherTraffic),
                        refreshMillis,
                        pollMillis,
                        delayMillis);
    }
}
