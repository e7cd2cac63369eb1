package io.foreflow.lab.simulator;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Effect.Fault;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Target;
import io.foreflow.lab.scenario.Target.Kind;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.fetch.Rack;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.jobs.JobRunner;
import io.foreflow.lab.simulator.policy.CentralPolicy;
import io.foreflow.lab.simulator.policy.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * Carries out a scenario's events. Whatever fails carries no bytes until it is back, and what was killed then starts
 * afresh. Events may overlap: capacities multiply and background traffic adds up.
 */
final class Mishaps {

    private final Clock clock;
    private final Racks racks;
    private final FlowNetwork network;
    private final Cluster cluster;
    private final JobRunner night;
    private final Optional<CentralPolicy> controller;
    private final Optional<Quorum> quorum;
    private final List<Effect> active = new ArrayList<>();
    private final BitSet deadAgents = new BitSet();
    private int changesToCome;

    Mishaps(Clock clock, Racks racks, JobRunner night, Deployment deployment, List<Event> events) {
        this.clock = clock;
        this.racks = racks;
        this.network = racks.network();
        this.cluster = network.cluster();
        this.night = night;
        this.controller = deployment.controller();
        boolean five = events.stream()
                .map(event -> event.effect().target())
                .anyMatch(target -> target.kind() == Kind.CONTROLLER && target.index() >= 3);
        this.quorum = controller.map(present -> new Quorum(clock, present, five ? 5 : 3));
        for (Event event : events) {
            schedule(event.at(), event.effect(), event.lasting());
        }
    }

    boolean areOver() {
        return changesToCome == 0;
    }

    /** Present if placement has stopped and is not about to resume. */
    OptionalDouble placementLostMs() {
        return quorum.map(Quorum::lostMs).orElse(OptionalDouble.empty());
    }

    private void schedule(Duration at, Effect effect, Optional<Duration> lasting) {
        schedule(at.toNanos(), () -> {
            Runnable undo = begin(effect);
            lasting.ifPresent(time -> schedule(time.toNanos(), undo));
        });
    }

    private void schedule(long delayNanos, Runnable change) {
        changesToCome++;
        clock.after(delayNanos, () -> {
            changesToCome--;
            change.run();
        });
    }

    /** Returns what undoes it. */
    private Runnable begin(Effect effect) {
        Target target = effect.target();
        if (target.kind().isController()) {
            return quorum.map(present -> present.fail(target)).orElse(() -> {});
        }
        active.add(effect);
        apply(target);
        clock.after(Quorum.LEASE_NANOS, () -> {
            updateLease(target);
            updateAgent(target);
        });
        boolean kills = effect instanceof Fault fault && fault.kind() == Fault.Kind.KILL;
        boolean killsMachine = kills && target.kind() == Kind.MACHINE;
        if (killsMachine) {
            night.resetConnections(target.host(cluster));
        }
        if (kills) {
            updateAgent(target);
        }
        return () -> {
            if (killsMachine || (kills && target.kind() == Kind.AGENT)) {
                // However short the outage was, the lease died with the process.
                updateLease(target);
            }
            active.remove(effect);
            if (killsMachine) {
                night.restartMachine(target.host(cluster), () -> updateAgent(target));
            } else {
                updateAgent(target);
            }
            apply(target);
            updateLease(target);
        };
    }

    /** An agent that is paused for longer than its lease counts as dead meanwhile. */
    private void updateAgent(Target target) {
        if (target.kind() != Kind.AGENT && target.kind() != Kind.MACHINE) {
            return;
        }
        int host = target.host(cluster);
        boolean isDead = isStopped(new Target(Kind.AGENT, target.rack(), target.index(), 0))
                || active.contains(
                        new Fault(Fault.Kind.KILL, new Target(Kind.MACHINE, target.rack(), target.index(), 0)));
        if (isDead && !deadAgents.get(host)) {
            night.killAgent(host);
        } else if (!isDead && deadAgents.get(host)) {
            night.restartAgent(host);
        }
        deadAgents.set(host, isDead);
    }

    private void apply(Target target) {
        switch (target.kind()) {
            case LINK, SPINE -> applyToFabric();
            case LEAF -> {
                applyToFabric();
                for (int host = 0; host < cluster.hostsPerRack(); host++) {
                    applyToHost(target.rack(), host);
                }
            }
            default -> applyToHost(target.rack(), target.index());
        }
    }

    private void applyToFabric() {
        for (int rack = 0; rack < cluster.racks(); rack++) {
            for (int spine = 0; spine < cluster.spines(); spine++) {
                Target link = new Target(Kind.LINK, rack, spine, 0);
                boolean dead = isOut(Kind.SPINE, 0, spine) || isOut(Kind.LEAF, rack, 0);
                double capacity = dead ? 0 : capacityShare(link);
                double background = on(link).mapToDouble(
                                effect -> effect instanceof Effect.Background unseen ? unseen.share() : 0)
                        .sum();
                network.uplink(rack, spine).setCondition(capacity, background);
                network.downlink(rack, spine).setCondition(capacity, background);
            }
        }
        racks.all().forEach(Rack::reroute);
    }

    private void applyToHost(int rack, int index) {
        int host = cluster.host(rack, index);
        boolean stopped = isStopped(new Target(Kind.MACHINE, rack, index, 0));
        double nic = isOut(Kind.MACHINE, rack, index) || isOut(Kind.LEAF, rack, 0) ? 0 : 1;
        network.nicOut(host).setCondition(nic, 0);
        network.nicIn(host).setCondition(nic, 0);
        for (int disk = 0; disk < cluster.disksPerHost(); disk++) {
            double share = stopped ? 0 : capacityShare(new Target(Kind.DISK, rack, index, disk));
            network.disk(host, disk).setCapacityShare(share);
        }
        night.setFrozen(host, stopped);
    }

    private void updateLease(Target target) {
        controller.ifPresent(present -> {
            switch (target.kind()) {
                case SPINE ->
                    present.setReachable(new NodeId(Role.SPINE, target.index()), !isOut(Kind.SPINE, 0, target.index()));
                case LEAF ->
                    present.setReachable(new NodeId(Role.LEAF, target.rack()), !isOut(Kind.LEAF, target.rack(), 0));
                case MACHINE, AGENT ->
                    present.setReachable(
                            new NodeId(Role.AGENT, target.host(cluster)), !isHostOut(target.rack(), target.index()));
                default -> {}
            }
        });
    }

    private Stream<Effect> on(Target target) {
        return active.stream().filter(effect -> effect.target().equals(target));
    }

    private double capacityShare(Target target) {
        return on(target)
                .mapToDouble(effect -> effect instanceof Effect.Capacity capacity ? capacity.share() : 1)
                .reduce(1, (a, b) -> a * b);
    }

    private boolean isOut(Kind kind, int rack, int index) {
        return on(new Target(kind, rack, index, 0)).findAny().isPresent();
    }

    private boolean isHostOut(int rack, int index) {
        return isOut(Kind.MACHINE, rack, index) || isOut(Kind.AGENT, rack, index);
    }

    private boolean isStopped(Target target) {
        return on(target)
                .anyMatch(effect -> effect instanceof Fault fault
                        && (fault.kind() == Fault.Kind.KILL || fault.kind() == Fault.Kind.PAUSE));
    }
}
