package io.foreflow.controller.planner;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Labels;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.JobRule;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Demand;
import io.foreflow.wire.DiskState;
import io.foreflow.wire.Observation;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.Rules;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Four racks of two hosts under four spines. It keeps what the planner has told each node. */
final class TestCluster implements Planner.Output {
    static final long MB = 1_000_000;
    static final long UPLINK = 1000 * MB;
    static final int SPINES = 4;
    static final long DAY_MILLIS = 86_400_000;
    static final long TONIGHT_MILLIS = 2 * DAY_MILLIS;
    private static final long STEP_NANOS = 250_000_000;

    /** What one of rack 0's uplinks shows in its counters. */
    static final class Uplink {
        long bytesPerSecond;
        boolean queued;
        boolean up = true;
        private long bytes;
    }

    private final Map<Map.Entry<Integer, Long>, Long> remainingBytes = new HashMap<>();

    final RunLog runs = new RunLog();
    final Topology topology;
    final ClusterPlanner planner;
    final Uplink[] uplinks = {new Uplink(), new Uplink(), new Uplink(), new Uplink()};
    final List<Advice> feed = new ArrayList<>();
    final Map<Integer, Rules> rules = new HashMap<>();
    /** The leader's own choices, by host and sequence number. */
    private final Map<List<Long>, Integer> chosen = new HashMap<>();

    private final Map<List<Long>, Integer> destinations = new HashMap<>();

    StandingPlan plan = StandingPlan.getDefaultInstance();
    List<JobRule> jobRules = List.of();
    long nowNanos;
    private final long[] sequences = new long[8];

    TestCluster(int ruleCapacity) {
        topology = Topology.uniform(4, 2, SPINES, new Rate(1250 * MB), new Rate(UPLINK), ruleCapacity);
        planner = new ClusterPlanner(
                PlannerSettings.DEFAULT,
                topology,
                new Foresight(
                        runs,
                        Nights.DAYS,
                        () -> jobRules,
                        () -> TONIGHT_MILLIS + nowNanos / 1_000_000,
                        Foresight.Learning.AT_ONCE));
        for (int i = 0; i < 8; i++) {
            planner.joined(new NodeId(NodeId.Role.AGENT, i), 0);
            planner.joined(new NodeId(NodeId.Role.LEAF, i / 2), 0);
        }
        planner.advance(0, this);
    }

    /** Whatever the host has less than at its last word, it has sent. */
    void demand(int host, long shuffle, long... bytesByDisk) {
        long beforeBytes = remainingBytes.getOrDefault(Map.entry(host, shuffle), 0L);
        demandAfterSending(Math.max(0, beforeBytes - LongStream.of(bytesByDisk).sum()), host, shuffle, bytesByDisk);
    }

    void demandAfterSending(long sentBytes, int host, long shuffle, long... bytesByDisk) {
        remainingBytes.put(Map.entry(host, shuffle), LongStream.of(bytesByDisk).sum());
        Demand.Builder demand = Demand.newBuilder().setShuffle(shuffle).setName("job" + shuffle + "/0");
        LongStream.of(bytesByDisk).forEach(demand::addBytesByDisk);
        observe(host, Observation.newBuilder().addDemands(demand.setSentBytes(sentBytes)));
    }

    void queue(int host, int seconds) {
        observe(
                host,
                Observation.newBuilder()
                        .addDisks(DiskState.newBuilder()
                                .setBytesPerSecond(150 * MB)
                                .setQueuedMillis(1000 * seconds)));
    }

    void observe(int host, Observation.Builder observation) {
        planner.observed(host, observation.build(), nowNanos);
        planner.advance(nowNanos, this);
    }

    /** Returns the labels that the host works out. */
    List<Integer> place(int host, long shuffle, int partition, int destination, int count, long sizeBytes) {
        Transfers.Builder transfers =
                Transfers.newBuilder().setFirstSequence(sequences[host]).addShuffles(shuffle);
        for (int i = 0; i < count; i++) {
            transfers
                    .addShuffle(0)
                    .addPartition(partition)
                    .addDestination(destination)
                    .addDisk(0)
                    .addSizeBytes(sizeBytes);
        }
        planner.announced(host, transfers.build(), nowNanos);
        for (int i = 0; i < count; i++) {
            destinations.put(List.of((long) host, sequences[host]++), destination);
        }
        return labels(host, sequences[host] - count);
    }

    /** Of host 0's transfers, by sequence number. */
    List<Integer> labels() {
        return labels(0, 0);
    }

    private List<Integer> labels(int host, long from) {
        return LongStream.range(from, sequences[host])
                .mapToObj(sequence -> {
                    List<Long> name = List.of((long) host, sequence);
                    return chosen.getOrDefault(
                            name, Labels.of(plan, host / 2, destinations.get(name) / 2, host, sequence));
                })
                .toList();
    }

    void run(int seconds) {
        for (long step = 0; step < seconds * 1_000_000_000L / STEP_NANOS; step++) {
            nowNanos += STEP_NANOS;
            Counters.Builder counters = Counters.newBuilder().setSampledNanos(nowNanos);
            for (Uplink uplink : uplinks) {
                uplink.bytes += uplink.bytesPerSecond / 4;
                counters.addPorts(PortCounters.newBuilder()
                        .setBytes(uplink.bytes)
                        .setQueuedBytes(uplink.queued ? 10 * MB : 0)
                        .setUp(uplink.up));
            }
            planner.counted(new NodeId(NodeId.Role.LEAF, 0), counters.build(), nowNanos);
            planner.advance(nowNanos, this);
        }
    }

    double shareOfLabel(int label) {
        return (double) labels().stream().filter(other -> other == label).count() / labels().size();
    }

    @Override
    public void publish(Advice next) {
        plan = next.hasPlan() ? next.getPlan() : plan;
        feed.add(next);
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        for (int i = 0; i < assignments.getLabelCount(); i++) {
            chosen.put(List.of((long) host, assignments.getSequence(i)), assignments.getLabel(i));
        }
    }

    @Override
    public void install(int rack, Rules table) {
        rules.put(rack, table);
    }
}
