package io.foreflow.controller.planner;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.EncodedEndings;
import io.foreflow.common.plan.Reducers;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.paths.FlatTopology;
import io.foreflow.controller.planner.paths.Routing;
import io.foreflow.controller.planner.paths.Sampling;
import io.foreflow.controller.planner.paths.ShuffleLoad;
import io.foreflow.controller.planner.paths.ShuffleLoads;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Follows the cluster's transfers and links, and has a {@link ShuffleOrder} finish a new plan up to five times a second. */
public final class ClusterPlanner implements Planner {
    private static final long ROUND_MIN_NANOS = 200_000_000;
    /** Every host reads every plan, so large plans come less often. */
    private static final long ROUND_NANOS_PER_PLAN_BYTE = 40_000;

    private static final long ROUND_MAX_NANOS = 2_000_000_000;
    private static final double ROUNDS_PER_BACKLOG = 250;
    private static final long SWEEP_NANOS = 10_000_000_000L;

    private final PlannerSettings settings;
    private final FlatTopology layout;
    private final ShuffleLoads shuffles = new ShuffleLoads();
    private final Routing routing;
    private final Sampling sampling = new Sampling();
    /** Only tasks of {@link #orderThread} may use it, but for its news. */
    private final ShuffleOrder order;

    private final BitSet agents = new BitSet();
    /** Whether each switch that has ever joined is still there. */
    private final Map<NodeId, Boolean> switches = new HashMap<>();

    private Executor orderThread = Runnable::run;
    private Runnable pulse = () -> {};
    private boolean hasBegun;
    private long roundNanos;
    private long sweepNanos;

    // A round takes these over, until it has cleared the flag.
    private volatile boolean isInRound;
    private @Nullable StandingPlan published;
    private long roundIntervalNanos = ROUND_MIN_NANOS;

    public ClusterPlanner(PlannerSettings settings, Topology topology) {
        this(settings, topology, Foresight.ofRules(settings::jobs));
    }

    /** The foresight's rules apply, in place of the settings'. */
    public ClusterPlanner(PlannerSettings settings, Topology topology, Foresight foresight) {
        this.settings = settings;
        layout = new FlatTopology(topology);
        routing = new Routing(layout, settings.paths());
        order = new ShuffleOrder(topology, foresight, settings.brakes());
        order.pulse = () -> pulse.run();
    }

    @Override
    public void onProgress(Runnable next) {
        pulse = next;
    }

    @Override
    public void orderOn(Executor thread, Runnable itsPulse) {
        orderThread = thread;
        order.pulse = itsPulse;
    }

    @Override
    public void inherit(StandingPlan plan, long holdNanos, long nowNanos, Output output) {
        if (plan.getSpines() != routing.paths.plan().getSpines() || (plan.getKeyCount() > 0 && !settings.order())) {
            return;
        }
        published = plan;
        hasBegun = true;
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
        orderThread.execute(() -> order.layout.follow(next));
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
            orderThread.execute(() -> order.disks.forgetQueues(node.index()));
        } else if (node.role() == NodeId.Role.LEAF) {
            routing.leafLeft(node.index());
        }
    }

    @Override
    public void gaveUpOn(int host, long nowNanos) {
        forget(host, nowNanos);
        orderThread.execute(() -> order.disks.observed(host, List.of()));
    }

    private void forget(int host, long nowNanos) {
        orderThread.execute(() -> order.shuffles.forget(host));
        routing.ledger.forget(host, nowNanos, pulse);
        routing.choices.forget(host);
    }

    @Override
    public void observed(int host, Observation observation, long nowNanos) {
        orderThread.execute(() -> order.observed(host, observation, nowNanos));
        for (int i = 0; i < observation.getReducersCount(); i++) {
            Reducer reducer = observation.getReducers(i);
            if (Reducers.bindsBlocks(reducer)) {
                readBy(reducer.getShuffle(), reducer.getFirstPartition(), reducer.getHost(), nowNanos);
            }
        }
        for (int i = 0; i < observation.getStartedCount(); i++) {
            routing.fastFlows.started(host, observation.getStarted(i));
        }
    }

    @Override
    public Advice news(Observation observation) {
        return order.shuffles.news(observation.getReducersList());
    }

    @Override
    public void runsBehind(long nanos) {
        sampling.runsBehind(nanos);
    }

    @Override
    public boolean hasSpareWork() {
        return routing.matching.isBehind();
    }

    @Override
    public void announced(int host, Transfers transfers, long nowNanos) {
        sampling.advance(routing.ledger.transfers(host), layout.hosts, nowNanos);
        add(host, transfers, sequence -> sampling.weightOf(host, sequence), nowNanos);
    }

    @Override
    public void announcedEarlier(int host, Transfers transfers, int weight, long nowNanos) {
        add(host, transfers, sequence -> weight, nowNanos);
    }

    private void add(int host, Transfers transfers, LongToIntFunction weights, long nowNanos) {
        ShuffleLoad[] named = new ShuffleLoad[transfers.getShufflesCount()];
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
    public void ended(int host, EncodedEndings endings, long nowNanos) {
        routing.ledger.end(host, endings, nowNanos);
    }

    @Override
    public void counted(NodeId fabricSwitch, Counters counters, long nowNanos) {
        routing.links().counted(fabricSwitch, counters, nowNanos);
    }

    @Override
    public void advance(long nowNanos, Output output) {
        routing.matching.nextTurn(nowNanos);
        routing.links().advance(nowNanos);
        if (!hasBegun) {
            hasBegun = true;
            sweepNanos = nowNanos;
            beginRound(nowNanos, output);
        } else if (!isInRound && nowNanos - roundNanos >= roundIntervalNanos) {
            beginRound(nowNanos, output);
        }
        if (nowNanos - sweepNanos >= SWEEP_NANOS) {
            sweepNanos = nowNanos;
            sweep(nowNanos, output);
        }
        routing.advance(output::install, output::reassign, pulse);
    }

    @Override
    public CompletableFuture<PlanView> viewSoon(long nowNanos) {
        ShuffleOrder.Traffic traffic = takeTraffic(nowNanos);
        PathsView paths = PathsView.of(layout, routing, agents, switches);
        return CompletableFuture.supplyAsync(() -> order.view(traffic, paths), orderThread);
    }

    private ShuffleOrder.Traffic takeTraffic(long nowNanos) {
        return new ShuffleOrder.Traffic(
                shuffles.takeSums(pulse), routing.links().rackRates(), nowNanos);
    }

    private void sweep(long nowNanos, Output output) {
        shuffles.sweep(
                nowNanos,
                gone -> {
                    output.publish(gone);
                    orderThread.execute(() -> gone.getGoneList().forEach(order.shuffles::gone));
                },
                pulse);
        orderThread.execute(() -> order.shuffles.sweep(nowNanos));
    }

    private void beginRound(long nowNanos, Output output) {
        roundNanos = nowNanos;
        routing.reconsider(nowNanos, pulse);
        StandingPlan paths = routing.paths.plan();
        ShuffleOrder.Traffic traffic = takeTraffic(nowNanos);
        isInRound = true;
        orderThread.execute(() -> endRound(paths.toBuilder(), traffic, output));
    }

    private void endRound(StandingPlan.Builder plan, ShuffleOrder.Traffic traffic, Output output) {
        order.follow(traffic);
        double backlogSeconds = settings.order() ? order.rank(traffic, plan, output::publish) : 0;
        StandingPlan next = plan.build();
        if (!next.equals(published)) {
            published = next;
            output.publish(Advice.newBuilder().setPlan(next).build());
        }
        long wantedNanos = Math.max(ROUND_NANOS_PER_PLAN_BYTE * next.getSerializedSize(), (long)
                (backlogSeconds * 1e9 / ROUNDS_PER_BACKLOG));
        roundIntervalNanos = Math.max(ROUND_MIN_NANOS, Math.min(ROUND_MAX_NANOS, wantedNanos));
        isInRound = false;
    }
}
