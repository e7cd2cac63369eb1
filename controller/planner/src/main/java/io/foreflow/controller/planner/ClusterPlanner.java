package io.foreflow.controller.planner;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Rules;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the cluster's demand and its links' state, and makes a new plan from them up to five times a second. */
public final class ClusterPlanner implements Planner {
    private static final long ROUND_MIN_NANOS = 200_000_000;
    /** Every host reads every plan, so large plans come less often. */
    private static final long ROUND_NANOS_PER_PLAN_BYTE = 40_000;

    private static final long ROUND_MAX_NANOS = 2_000_000_000;
    private static final double ROUNDS_PER_BACKLOG = 250;
    private static final long SWEEP_NANOS = 10_000_000_000L;
    /** Paths stay as they are for this long after a change. Meanwhile agents take a dead link for a stall. */
    private static final long PATH_HOLD_NANOS = 1_000_000_000;
    /** Uneven weights also depend on the traffic, so they are worked out again now and then. */
    private static final long PATH_REFRESH_NANOS = 10_000_000_000L;

    private final PlannerSettings settings;
    private final FlatTopology layout;
    private final Shuffles shuffles = new Shuffles();
    private final TransferLoad ledger;
    private final Links links;
    private final DiskReadings disks;
    private final Urgency urgency;
    private final Precedence precedence = new Precedence();
    private final Ordering ordering;
    private final Paths paths;
    private final Relabelling relabelling;
    private final FastFlows fastFlows;
    private final BitSet agents = new BitSet();
    private final BitSet leaves = new BitSet();
    private final BitSet leavesWithoutRules = new BitSet();
    /** Whether each switch that has ever joined is still there. */
    private final Map<NodeId, Boolean> switches = new HashMap<>();

    private final Rules[] rules;
    private final Accuracy[] accuracy;

    private SpineWeights weights;
    private @Nullable StandingPlan published;
    private Runnable pulse = () -> {};
    private long roundNanos;
    private long roundIntervalNanos = ROUND_MIN_NANOS;

    private long sweepNanos;
    private long pathNanos;

    public ClusterPlanner(PlannerSettings settings, Topology topology) {
        this(settings, topology, Foresight.ofRules(settings::jobs));
    }

    /** The foresight's rules apply, in place of the settings'. */
    public ClusterPlanner(PlannerSettings settings, Topology topology, Foresight foresight) {
        this.settings = settings;
        layout = new FlatTopology(topology);
        ledger = new TransferLoad(layout);
        links = new Links(layout, ledger);
        disks = new DiskReadings(layout);
        urgency = new Urgency(foresight);
        ordering = new Ordering(layout, disks, settings.brakes());

        paths = new Paths(layout, ledger);
        fastFlows = new FastFlows(layout, ledger, links, paths);
        relabelling = new Relabelling(layout, ledger, paths, fastFlows);
        rules = new Rules[layout.racks];
        Arrays.fill(rules, Rules.getDefaultInstance());
        accuracy = new Accuracy[layout.hosts];
        Arrays.fill(accuracy, Accuracy.getDefaultInstance());
        weights = new SpineWeights(layout, links, ledger, pulse);
        applyWeights();
    }

    @Override
    public void onProgress(Runnable next) {
        pulse = next;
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
            leaves.set(node.index());
            leavesWithoutRules.set(node.index());
        }
    }

    @Override
    public void left(NodeId node, long nowNanos) {
        switches.replace(node, false);
        // An agent's work is still there, and goes on without guidance.
        if (node.role() == NodeId.Role.AGENT) {
            agents.clear(node.index());
        } else if (node.role() == NodeId.Role.LEAF) {
            leaves.clear(node.index());
        }
    }

    @Override
    public void gaveUpOn(int host, long nowNanos) {
        forget(host, nowNanos);
        disks.observed(host, List.of());
    }

    private void forget(int host, long nowNanos) {
        shuffles.forget(host);
        ledger.forget(host, nowNanos, pulse);
        fastFlows.forget(host);
    }

    @Override
    public void observed(int host, Observation observation, long nowNanos) {
        for (int i = 0; i < observation.getDemandsCount(); i++) {
            shuffles.demanded(host, observation.getDemands(i), nowNanos);
            pulse.run();
        }
        for (int i = 0; i < observation.getReducersCount(); i++) {
            shuffles.hinted(observation.getReducers(i), nowNanos);
        }
        for (int i = 0; i < observation.getStartedCount(); i++) {
            fastFlows.started(host, observation.getStarted(i));
        }
        if (observation.getDisksCount() > 0) {
            disks.observed(host, observation.getDisksList());
            accuracy[host] = observation.getAccuracy();
        }
    }

    @Override
    public Advice news(Observation observation) {
        return shuffles.news(observation.getReducersList());
    }

    @Override
    public void announced(int host, Transfers transfers, long nowNanos) {
        ShuffleState[] named = new ShuffleState[transfers.getShufflesCount()];
        for (int i = 0; i < named.length; i++) {
            named[i] = shuffles.touch(transfers.getShuffles(i), nowNanos);
        }
        for (int i = 0; i < transfers.getSizeBytesCount(); i++) {
            long sequence = transfers.getFirstSequence() + i;
            long sizeBytes = transfers.getSizeBytes(i);
            int destination = transfers.getDestination(i);
            if (ledger.row(host, sequence) == 0 && sizeBytes > 0 && layout.isHost(destination)) {
                ReducerState reducer = ledger.reducer(
                        named[transfers.getShuffle(i)], transfers.getPartition(i), destination, nowNanos);
                if (reducer != null) {
                    ledger.add(host, sequence, reducer, paths.labelOf(host, sequence, destination), sizeBytes);
                }
            }
        }
    }

    @Override
    public void ended(int host, Endings endings, long nowNanos) {
        boolean completed = endings.getCause() == Cause.COMPLETED;
        for (int i = 0; i < endings.getSequenceCount(); i++) {
            ledger.end(host, endings.getSequence(i), completed, nowNanos);
        }
    }

    @Override
    public void counted(NodeId fabricSwitch, Counters counters, long nowNanos) {
        links.counted(fabricSwitch, counters, nowNanos);
    }

    @Override
    public void advance(long nowNanos, Output output) {
        if (published == null) {
            roundNanos = sweepNanos = pathNanos = nowNanos;
        }
        links.advance(nowNanos);
        if (published == null || nowNanos - roundNanos >= roundIntervalNanos) {
            roundNanos = nowNanos;
            reconsiderPaths(nowNanos);
            replan(nowNanos, output);
        }
        if (nowNanos - sweepNanos >= SWEEP_NANOS) {
            sweepNanos = nowNanos;
            shuffles.sweep(nowNanos, output, pulse);
        }
        if (!leavesWithoutRules.isEmpty()) {
            leavesWithoutRules.stream().filter(leaves::get).forEach(rack -> output.install(rack, rules[rack]));
            leavesWithoutRules.clear();
        }
        relabelling.advance(pulse);
        fastFlows.send(output);
    }

    @Override
    public PlanView view(long nowNanos) {
        return new Viewer(layout, links, disks, weights, rules, accuracy)
                .view(
                        pulsed(shuffles.active(nowNanos)),
                        ledger.transfers(),
                        relabelling.moves() + fastFlows.moves(),
                        agents,
                        switches);
    }

    private List<ShuffleState> pulsed(List<ShuffleState> list) {
        return new PulsedList<>(list, pulse);
    }

    private void reconsiderPaths(long nowNanos) {
        if (relabelling.isBusy() || nowNanos - pathNanos < PATH_HOLD_NANOS) {
            return;
        }
        boolean changed = links.settle(nowNanos);
        if (settings.paths() && (changed || (nowNanos - pathNanos >= PATH_REFRESH_NANOS && !links.areEven()))) {
            pathNanos = nowNanos;
            SpineWeights next = new SpineWeights(layout, links, ledger, pulse);
            if (changed || next.differsFrom(weights)) {
                weights = next;
                applyWeights();
                relabelling.begin();
            }
        }
    }

    private void applyWeights() {
        if (settings.paths()) {
            paths.follow(weights, links.areEven());
        }
        for (int rack : layout.usedRacks) {
            pulse.run();
            Rules table = paths.rules(rack);
            if (!table.equals(rules[rack])) {
                rules[rack] = table;
                leavesWithoutRules.set(rack);
            }
        }
    }

    private void replan(long nowNanos, Output output) {
        StandingPlan.Builder plan = paths.plan().toBuilder();
        double backlogSeconds = 0;
        if (settings.order()) {
            List<ShuffleState> active = pulsed(shuffles.active(nowNanos));
            Backlog backlog = new Backlog(layout, links, disks);
            Map<String, Double> spareSeconds = urgency.weigh(active, backlog);
            ordering.rank(pulsed(precedence.lineUp(active, backlog, nowNanos)), backlog, nowNanos);
            Shuffles.stage(active, output);
            RunOrder.update(active, disks);
            backlogSeconds = backlog.longestSeconds();
            PlanWriter.addOrder(plan, active, spareSeconds);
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
