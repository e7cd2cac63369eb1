package io.foreflow.controller.planner;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reducers;
import io.foreflow.controller.planner.demand.DiskReadings;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.controller.planner.demand.Shuffles;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.order.Backlog;
import io.foreflow.controller.planner.order.Ordering;
import io.foreflow.controller.planner.order.Precedence;
import io.foreflow.controller.planner.order.Ranks;
import io.foreflow.controller.planner.order.RunOrder;
import io.foreflow.controller.planner.order.Urgency;
import io.foreflow.controller.planner.paths.FlatTopology;
import io.foreflow.controller.planner.paths.Routing;
import io.foreflow.controller.planner.paths.Sampling;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the cluster's demand and its links' state, and makes a new plan from them up to five times a second. */
public final class ClusterPlanner implements Planner {
    private static final long ROUND_MIN_NANOS = 200_000_000;
    /** Every host reads every plan, so large plans come less often. */
    private static final long ROUND_NANOS_PER_PLAN_BYTE = 40_000;

    private static final long ROUND_MAX_NANOS = 2_000_000_000;
    private static final double ROUNDS_PER_BACKLOG = 250;
    private static final long SWEEP_NANOS = 10_000_000_000L;

    private final PlannerSettings settings;
    private final FlatTopology layout;
    private final Shuffles shuffles;
    private final Routing routing;
    private final Sampling sampling = new Sampling();
    private final DiskReadings disks;
    private final Urgency urgency;
    private final Precedence precedence = new Precedence();
    private final Ordering ordering;
    private final BitSet agents = new BitSet();
    /** Whether each switch that has ever joined is still there. */
    private final Map<NodeId, Boolean> switches = new HashMap<>();

    private final Map<Integer, Accuracy> accuracyByHost = new HashMap<>();

    private @Nullable StandingPlan published;
    private Runnable pulse = () -> {};
    private long roundNanos;
    private long roundIntervalNanos = ROUND_MIN_NANOS;

    private long sweepNanos;

    public ClusterPlanner(PlannerSettings settings, Topology topology) {
        this(settings, topology, Foresight.ofRules(settings::jobs));
    }

    /** The foresight's rules apply, in place of the settings'. */
    public ClusterPlanner(PlannerSettings settings, Topology topology, Foresight foresight) {
        this.settings = settings;
        layout = new FlatTopology(topology);
        routing = new Routing(layout, settings.paths());
        disks = new DiskReadings(layout.nicBytesPerSecond);
        shuffles = new Shuffles(disks);
        urgency = new Urgency(foresight);
        ordering = new Ordering(layout, disks, settings.brakes());
    }

    @Override
    public void onProgress(Runnable next) {
        pulse = next;
    }

    @Override
    public void inherit(StandingPlan plan, long holdNanos, long nowNanos, Output output) {
        if (plan.getSpines() != routing.paths.plan().getSpines() || (plan.getKeyCount() > 0 && !settings.order())) {
            return;
        }
        published = plan;
        roundNanos = sweepNanos = nowNanos;
        // Uneven weights stand until this planner's own can follow the links.
        roundIntervalNanos =
                Math.max(Math.min(holdNanos, ROUND_MAX_NANOS), plan.getUpWeightCount() > 0 ? Routing.HOLD_NANOS : 0);
        routing.reconsider(nowNanos, pulse);
        output.publish(Advice.newBuilder().setPlan(plan).build());
    }

    @Override
    public void topologyChanged(Topology next, long nowNanos) {
        routing.follow(next, pulse);
    }

    @Override
    public void joined(NodeId node, long nowNanos) {
        if (node.role() != NodeId.Role.AGENT) {
            switches.put(node, true);
        }
        if (node.role() == NodeId.Role.AGENT && layout.isHost(node.index())) {
            forget(node.index(), nowNanos);
            agents.set(node.index());
        } else if (node.role() == NodeId.Role.LEAF && node.index() < layout.racks) {
            routing.leafJoined(node.index());
        }
    }

    @Override
    public void left(NodeId node, long nowNanos) {
        switches.replace(node, false);
        // An agent's work is still there, and goes on without guidance.
        if (node.role() == NodeId.Role.AGENT) {
            agents.clear(node.index());
            disks.forgetQueues(node.index());
        } else if (node.role() == NodeId.Role.LEAF) {
            routing.leafLeft(node.index());
        }
    }

    @Override
    public void gaveUpOn(int host, long nowNanos) {
        forget(host, nowNanos);
        disks.observed(host, List.of());
    }

    private void forget(int host, long nowNanos) {
        shuffles.forget(host);
        routing.ledger.forget(host, nowNanos, pulse);
        routing.choices.forget(host);
    }

    @Override
    public void observed(int host, Observation observation, long nowNanos) {
        for (int i = 0; i < observation.getDemandsCount(); i++) {
            shuffles.demanded(host, observation.getDemands(i), nowNanos);
            pulse.run();
        }
        for (int i = 0; i < observation.getReducersCount(); i++) {
            Reducer reducer = observation.getReducers(i);
            shuffles.hinted(reducer, nowNanos);
            if (Reducers.bindsBlocks(reducer)) {
                readBy(reducer.getShuffle(), reducer.getFirstPartition(), reducer.getHost(), nowNanos);
            }
        }
        for (int i = 0; i < observation.getStartedCount(); i++) {
            routing.fastFlows.started(host, observation.getStarted(i));
        }
        if (observation.getDisksCount() > 0) {
            disks.observed(host, observation.getDisksList());
            accuracyByHost.put(host, observation.getAccuracy());
        }
    }

    @Override
    public Advice news(Observation observation) {
        return shuffles.news(observation.getReducersList());
    }

    @Override
    public void announced(int host, Transfers transfers, long nowNanos) {
        sampling.advance(nowNanos);
        add(host, transfers, sequence -> sampling.weightOf(host, sequence), nowNanos);
    }

    @Override
    public void announcedEarlier(int host, Transfers transfers, long nowNanos) {
        add(host, transfers, sequence -> 1, nowNanos);
    }

    private void add(int host, Transfers transfers, LongToIntFunction weights, long nowNanos) {
        ShuffleState[] named = new ShuffleState[transfers.getShufflesCount()];
        for (int i = 0; i < named.length; i++) {
            named[i] = shuffles.touch(transfers.getShuffles(i), nowNanos);
        }
        for (int i = 0; i < transfers.getSizeBytesCount(); i++) {
            long sequence = transfers.getFirstSequence() + i;
            long sizeBytes = transfers.getSizeBytes(i) * weights.applyAsInt(sequence);
            if (sizeBytes > 0 && routing.ledger.row(host, sequence) == 0) {
                routing.matching.add(
                        host,
                        sequence,
                        named[transfers.getShuffle(i)],
                        transfers.getPartition(i),
                        transfers.getDestination(i),
                        sizeBytes,
                        nowNanos);
            }
        }
    }

    @Override
    public void bound(int host, Destinations destinations, long nowNanos) {
        for (int i = 0; i < destinations.getSequenceCount(); i++) {
            routing.matching.bind(host, destinations.getSequence(i), destinations.getHost(i), nowNanos);
        }
    }

    @Override
    public void readBy(long shuffle, int partition, int host, long nowNanos) {
        if (layout.isHost(host)) {
            routing.matching.readBy(shuffles.touch(shuffle, nowNanos), partition, host, nowNanos);
            pulse.run();
        }
    }

    @Override
    public void ended(int host, Endings endings, long nowNanos) {
        routing.ledger.end(host, endings, nowNanos);
    }

    @Override
    public void counted(NodeId fabricSwitch, Counters counters, long nowNanos) {
        routing.links().counted(fabricSwitch, counters, nowNanos);
    }

    @Override
    public void advance(long nowNanos, Output output) {
        if (published == null) {
            roundNanos = sweepNanos = nowNanos;
        }
        routing.links().advance(nowNanos);
        if (published == null || nowNanos - roundNanos >= roundIntervalNanos) {
            roundNanos = nowNanos;

            routing.reconsider(nowNanos, pulse);
            replan(nowNanos, output);
        }
        if (nowNanos - sweepNanos >= SWEEP_NANOS) {
            sweepNanos = nowNanos;
            shuffles.sweep(nowNanos, output::publish, pulse);
        }
        routing.advance(output::install, output::reassign, pulse);
    }

    @Override
    public PlanView view(long nowNanos) {
        return new Viewer(layout, routing, disks, accuracyByHost.values())
                .view(pulsed(shuffles.active(nowNanos)), agents, switches, pulse);
    }

    private List<ShuffleState> pulsed(List<ShuffleState> list) {
        return new PulsedList<>(list, pulse);
    }

    private void replan(long nowNanos, Output output) {
        StandingPlan.Builder plan = routing.paths.plan().toBuilder();
        double backlogSeconds = 0;
        if (settings.order()) {
            List<ShuffleState> active = pulsed(shuffles.toPlan(nowNanos));
            Backlog backlog = new Backlog(layout, routing.links(), disks);
            urgency.weigh(active, backlog);
            ordering.rank(pulsed(precedence.lineUp(active, backlog, nowNanos)), backlog, nowNanos);
            Shuffles.stage(active, output::publish);
            RunOrder.update(active, disks);
            backlogSeconds = backlog.longestSeconds();
            Ranks ranks = Ranks.of(active);
            active.sort(Comparator.comparingLong(shuffle -> shuffle.key));
            active.forEach(shuffle -> ranks.write(shuffle, plan));
        }
        pulse.run();
        StandingPlan next = plan.build();
        if (!next.equals(published)) {
            published = next;
            output.publish(Advice.newBuilder().setPlan(next).build());
        }
        long wantedNanos = Math.max(ROUND_NANOS_PER_PLAN_BYTE * next.getSerializedSize(), (long)
                (backlogSeconds * 1e9 / ROUNDS_PER_BACKLOG));
        roundIntervalNanos = Math.max(ROUND_MIN_NANOS, Math.min(ROUND_MAX_NANOS, wantedNanos));
    }
}
