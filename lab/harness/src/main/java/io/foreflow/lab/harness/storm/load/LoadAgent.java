package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.ChosenPaths;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.plan.Labels;
import io.foreflow.lab.harness.storm.link.HostLink;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.protocol.receiver.AgentReceiver;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.WaitChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Plays one host's part in the storms and the night, over its link. Its event loop owns it. */
public final class LoadAgent implements Guidance, AgentReceiver.Acknowledgements {
    /** How long before a storm its sizes are known, if they come first. The driver leaves at least this much time. */
    public static final long SIZES_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** An old storm completes from this long before the new one until this long after. */
    public static final long COMPLETION_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int COMPLETION_STEPS = 8;

    /** An event loop spins while a deadline is near, and a finer grid would keep every loop spinning. */
    private static final long COMPLETION_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final int host;

    private final Topology topology;
    private final HostLink client;
    private final StormNews news;
    private final Executor spareTime;
    private final LoadSwitch leaf;
    private final LiveTransfers transfers;
    private final ChosenPaths chosen = new ChosenPaths();
    private final Outages outages = new Outages();
    private final Deque<StormShare> live = new ArrayDeque<>();
    private final List<Step> steps = new ArrayList<>();
    private @Nullable NightHost night;

    /** The last of this session. */
    private @Nullable StandingPlan plan;

    private boolean leased;

    LoadAgent(int host, Topology topology, HostLink client, LoadSwitch leaf, StormNews news, Executor spareTime) {
        this.spareTime = spareTime;
        this.news = news;
        this.host = host;

        this.topology = topology;
        this.client = client;
        this.leaf = leaf;
        this.transfers = new LiveTransfers(client, new LiveTransfers.Leaf() {
            @Override
            public boolean routes(int destination, int label) {
                return leaf.routes(topology.rackOf(destination), label);
            }

            @Override
            public boolean hasRules() {
                return leaf.table.size() > 0;
            }
        });
    }

    void start() {
        client.start(this, this);
    }

    /** A block is no transfer until it is bound. */
    @Override
    public void below(long endSequence) {}

    @Override
    public void bound(long sequence) {
        transfers.acknowledged(sequence, System.nanoTime());
    }

    void join(NightPlayer player) {
        night = player.addHost(host, topology.rackOf(host), client, transfers, spareTime);
        if (plan != null) {
            night.advised(Advice.newBuilder().setPlan(plan).build(), System.nanoTime());
        }
        if (leased && plan != null) {
            night.guided(System.nanoTime());
        }
    }

    /** Tells the leader of the outputs that the night begins with. */
    void openNight() {
        Objects.requireNonNull(night).resumed(System.nanoTime());
    }

    void leaveNight() {
        if (night != null) {
            night.close();
            night = null;
        }
    }

    /** Makes every message ahead of time, so that the storm times the product and not the generator. */
    List<Step> prepare(Storm storm) {
        List<Storm.Output> outputs = storm.outputsOf(host);
        StormShare wave = new StormShare(outputs, transfers, news);
        steps.clear();
        outages.stormPrepared();
        if (live.size() >= storm.spec().stormsKept()) {
            planCompletion(
                    live.removeFirst(), storm.spec().spreadNanos(), storm.spec().number());
        }
        live.addLast(wave);
        if (storm.spec().sizesFirst()) {
            planObservation(-SIZES_LEAD_NANOS, wave.demands, List.of());
        }
        planAnnouncements(wave, outputs, !storm.spec().sizesFirst());
        planObservation(0, List.of(), storm.reducersOn(host));
        return List.copyOf(steps);
    }

    boolean hasJoined() {
        return client.session().leased() || client.session().lapses() > 0;
    }

    boolean isSettled() {
        return client.session().leased()
                && plan != null
                && !outages.isOngoing()
                && live.stream().allMatch(StormShare::isAnswered);
    }

    void addTo(Tally tally) {
        AgentReceiver.Counts counts = client.counts();
        tally.addAgent(client.session().lapses(), counts.refusals(), counts.announcedAgain());
        tally.addOutages(outages);
        live.forEach(wave -> tally.addWave(host, transfers, wave, wave == live.getLast()));
    }

    @Override
    public void resumed(long nowNanos) {
        spareTime.execute(() -> tellAll(nowNanos));
        plan = null;
        chosen.clear();
        restored(nowNanos);
    }

    private void tellAll(long nowNanos) {
        Observation.Builder observation = Observation.newBuilder();
        live.forEach(wave -> observation.addAllDemands(wave.demands));
        client.observed(observation.build());
        if (night != null) {
            night.resumed(nowNanos);
        }
    }

    @Override
    public void restored(long nowNanos) {
        leased = true;
        outages.leased(nowNanos);
        if (plan != null) {
            follow(plan, true, nowNanos);
        }
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        news.hear(advice);
        if (night != null) {
            night.advised(advice, nowNanos);
        }
        if (advice.hasPlan()) {
            StandingPlan next = advice.getPlan();
            boolean hasNewPaths = plan == null || !haveSamePaths(plan, next);
            plan = next;
            chosen.follow(next);
            if (leased) {
                follow(next, hasNewPaths, nowNanos);
            }
        }
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        for (int i = 0; i < assignments.getSequenceCount(); i++) {
            chosen.choose(assignments.getSequence(i), assignments.getLabel(i));
        }
    }

    @Override
    public void waitsChanged(WaitChanges changes) {
        if (night != null) {
            night.waits.changed(changes, System.nanoTime());
        }
    }

    @Override
    public void lapsed(long nowNanos) {
        transfers.lapsed();
        outages.lapsed(nowNanos);
        leased = false;
        if (night != null) {
            night.lapsed(nowNanos);
        }
    }

    void rulesInstalled(long nowNanos) {
        transfers.rulesInstalled(nowNanos);
        notePlacement(nowNanos);
    }

    private void notePlacement(long nowNanos) {
        if (outages.isOngoing() && leased && plan != null && transfers.haveAllBeenPlaced() && leaf.routesAllOf(plan)) {
            outages.recovered(nowNanos);
        }
    }

    /** Maps that finish at the same instant are announced in one step, each by a call of its own. */
    private void planAnnouncements(StormShare wave, List<Storm.Output> outputs, boolean withSizes) {
        for (int from = 0, to; from < outputs.size(); from = to) {
            long offsetNanos = outputs.get(from).offsetNanos();
            to = from + 1;
            while (to < outputs.size() && outputs.get(to).offsetNanos() == offsetNanos) {
                to++;
            }
            List<Storm.Output> finished = outputs.subList(from, to);
            List<Demand> grown = StormShare.demandsOf(outputs.subList(0, to).stream()
                    .filter(output -> finished.stream()
                            .anyMatch(done ->
                                    done.shuffle().key() == output.shuffle().key()))
                    .toList());
            Observation sizes = Observation.newBuilder().addAllDemands(grown).build();
            steps.add(new Step(offsetNanos, dueNanos -> {
                if (withSizes) {
                    client.observed(sizes);
                }
                for (Storm.Output output : finished) {
                    wave.announce(output, dueNanos, System.nanoTime());
                }
            }));
        }
    }

    /** Each step ends rows from all over the wave, and each host has a phase of its own. */
    private void planCompletion(StormShare old, long spreadNanos, int storm) {
        long gapNanos = (spreadNanos + 2 * COMPLETION_MARGIN_NANOS) / COMPLETION_STEPS;
        gapNanos -= gapNanos % COMPLETION_GRID_NANOS;
        long offsetNanos = Math.floorMod((host + storm) * 0x9E3779B97F4A7C15L, gapNanos) - COMPLETION_MARGIN_NANOS;
        offsetNanos -= Math.floorMod(offsetNanos, COMPLETION_GRID_NANOS);
        for (int step = 0; step < COMPLETION_STEPS; step++) {
            Endings.Builder draft = Endings.newBuilder();
            for (int row = step; row < old.announced(); row += COMPLETION_STEPS) {
                draft.addSequence(old.sequenceOf(row));
            }
            Endings endings = draft.build();
            steps.add(new Step(offsetNanos + step * gapNanos, dueNanos -> transfers.end(endings)));
        }
        List<Demand> drained = old.demands.stream()
                .map(demand -> demand.toBuilder().clearBytesByDisk().build())
                .toList();
        planObservation(offsetNanos + (COMPLETION_STEPS - 1) * gapNanos, drained, List.of());
    }

    private void planObservation(long offsetNanos, List<Demand> demands, List<Reducer> reducers) {
        if (!demands.isEmpty() || !reducers.isEmpty()) {
            Observation observation = Observation.newBuilder()
                    .addAllDemands(demands)
                    .addAllReducers(reducers)
                    .build();
            steps.add(new Step(offsetNanos, dueNanos -> client.observed(observation)));
        }
    }

    private void follow(StandingPlan next, boolean withNewPaths, long nowNanos) {
        if (withNewPaths) {
            int rack = topology.rackOf(host);
            transfers.follow(
                    (destination, sequence) -> chosen.labelOr(
                            sequence, Labels.of(next, rack, topology.rackOf(destination), host, sequence)),
                    nowNanos);
        }
        if (night != null) {
            night.guided(nowNanos);
        }
        notePlacement(nowNanos);
    }

    private static boolean haveSamePaths(StandingPlan one, StandingPlan other) {
        return one.getSpines() == other.getSpines()
                && one.getUpWeightList().equals(other.getUpWeightList())
                && one.getDownWeightList().equals(other.getDownWeightList());
    }
}
