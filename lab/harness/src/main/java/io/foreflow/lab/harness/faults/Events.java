package io.foreflow.lab.harness.faults;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.Wiring;
import io.foreflow.lab.harness.faults.Victims.Leader;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Effect.Fault;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Target;
import io.foreflow.protocol.relay.RackRelay;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries out a scenario's events on a running cluster, from the moment that it is created. */
public final class Events implements AutoCloseable {
    private static final Set<Fault.Kind> CUTS = EnumSet.of(Fault.Kind.ISOLATE, Fault.Kind.MUTE, Fault.Kind.DEAFEN);

    /** A leader may go on working under these, so they have no moment from which to time a fallback. */
    private static final Set<Fault.Kind> GRADUAL = EnumSet.of(Fault.Kind.SLOW, Fault.Kind.FILL);

    /** How old the copy is that a rewound controller comes back with. */
    private static final Duration BACKUP_AGE = Duration.ofSeconds(5);

    /** A slow controller runs for a tenth of the time, in slices that outlast a lease but not an election timeout. */
    private static final Duration SLOW_STOPPED = Duration.ofMillis(225);

    private static final Duration SLOW_RUNNING = Duration.ofMillis(25);

    /** Less than a relay takes to start. */
    private static final Duration RELAY_WATCH = Duration.ofMillis(150);

    private final LabCluster cluster;
    private final int firstDrawn;
    private final List<Child> hosts;
    private final List<Child> everyone;
    private final History history;
    private final BiConsumer<Duration, String> narrator;
    private final Holds<NodeId> struck = new Holds<>();
    private final Holds<NodeId> silenced = new Holds<>();
    private final Processes processes = new Processes();
    private final Victims victims;
    private final Partitions partitions;
    private final ControllerDisks disks;
    private final FaultSchedule timeline = new FaultSchedule();

    /** {@code hosts} are the workload's processes, one for each machine. The last {@code drawn} events are {@link RandomFaults}. */
    public Events(
            Scenario scenario,
            int drawn,
            LabCluster cluster,
            List<Child> hosts,
            Relays relays,
            History history,
            BiConsumer<Duration, String> narrator) {
        this.cluster = cluster;
        this.firstDrawn = scenario.events().size() - drawn;
        this.hosts = hosts;
        this.everyone = Stream.concat(cluster.nodes().stream().map(node -> cluster.child(node.name())), hosts.stream())
                .toList();
        this.history = history;
        this.narrator = narrator;
        this.victims = new Victims(cluster, scenario.cluster(), struck::has);
        this.partitions = new Partitions(cluster.fabric(), relays, scenario.cluster());
        this.disks = new ControllerDisks(cluster.files());
        HardwareFaults conditions = new HardwareFaults(cluster.fabric(), scenario.cluster());
        for (int number = 0; number < scenario.events().size(); number++) {
            schedule(number, scenario.events().get(number), conditions);
        }
    }

    /** Relays add a hop, so only a scenario that cuts something pays for them. */
    public static Wiring wiring(Scenario scenario, Relays relays) {
        boolean cuts = scenario.events().stream()
                .anyMatch(event -> event.effect() instanceof Fault fault && CUTS.contains(fault.kind()));
        return cuts ? relays : Wiring.DIRECT;
    }

    public Duration elapsed() {
        return timeline.elapsed();
    }

    /** Throws if an event went wrong, or if a process has ended that no event accounts for. */
    public void requireSound() {
        timeline.requireSound();
        processes.requireAlive(everyone);
    }

    @Override
    public void close() {
        timeline.close();
    }

    private void schedule(int number, Event event, HardwareFaults conditions) {
        Effect effect = event.effect();
        if (!(effect instanceof Fault fault)) {
            timeline.add(event.at(), event.lasting(), () -> {
                if (effect instanceof Effect.Capacity capacity && capacity.share() == 0) {
                    history.record(
                            "hardware_died",
                            "target",
                            effect.target().toString(),
                            "for_us",
                            event.lasting().map(TimeUnit.MICROSECONDS::convert).orElse(0L));
                }
                return conditions.impose(effect);
            });
            return;
        }
        if (fault.kind() == Fault.Kind.REWIND) {
            timeline.at(event.at().minus(BACKUP_AGE), () -> disks.backUp(victims.controllers(), "before" + number));
        }
        timeline.add(event.at(), event.lasting(), () -> begin(number, withinLimits(number, fault)));
    }

    /** On a slow machine a replica can take minutes to recover, and no promise covers the loss of a majority's disks. */
    private Fault withinLimits(int number, Fault fault) {
        boolean tooSoon =
                number >= firstDrawn && RandomFaults.DAMAGE.contains(fault.kind()) && !victims.areAllCaughtUp();
        return tooSoon ? new Fault(Fault.Kind.KILL, fault.target()) : fault;
    }

    private Runnable begin(int number, Fault fault) {
        Optional<Leader> leader = victims.leaderFor(fault.target());
        List<NodeId> nodes = victims.of(fault.target(), leader);
        if (nodes.isEmpty()) {
            return () -> {};
        }
        nodes.forEach(cluster.agentCounts()::remember);
        struck.take(nodes);
        boolean sudden = !GRADUAL.contains(fault.kind());
        // Controllers that are cut off together still reach each other, and keep their quorum.
        boolean together = CUTS.contains(fault.kind()) && nodes.size() > 1;
        List<NodeId> quiet = sudden && !together ? nodes : List.of();
        silenced.take(quiet);
        Strike strike = prepare(number, fault, nodes);
        Instant began = Instant.now();
        Runnable undo = strike.begin();
        history.record(
                "fault_began",
                "fault",
                number,
                "kind",
                fault.kind().toString(),
                "target",
                fault.target().toString(),
                "nodes",
                nodes.stream().map(NodeId::toString).toList(),
                "from_us",
                ChronoUnit.MICROS.between(Instant.EPOCH, began),
                "leader",
                leader.map(found -> found.node().toString()).orElse(""),
                "term",
                leader.map(Leader::term).orElse(0L),
                "removes_controller",
                sudden && removesController(fault, nodes, leader));
        narrator.accept(elapsed(), fault.kind() + " " + fault.target() + " " + nodes);
        return () -> {
            silenced.release(quiet);
            history.record("fault_ended", "fault", number);
            undo.run();
            struck.release(nodes);
            if (fault.kind() == Fault.Kind.PAUSE) {
                nodes.forEach(node -> cluster.fabric().excusePause(node, began, Instant.now()));
            }
        };
    }

    private boolean removesController(Fault fault, List<NodeId> nodes, Optional<Leader> leader) {
        if (nodes.get(0).role() == NodeId.Role.RELAY) {
            return false;
        }
        if (nodes.get(0).role() == NodeId.Role.AGENT) {
            return CUTS.contains(fault.kind()) && !victims.controllers().isEmpty();
        }
        long lost = victims.controllers().stream().filter(silenced::has).count();
        return leader.isPresent() && (nodes.contains(leader.get().node()) || lost > Blueprint.CONTROLLERS / 2);
    }

    /** A fault whose slow preparations, such as listing processes, are behind it. */
    private interface Strike {
        /** Returns what undoes it. */
        Runnable begin();
    }

    private Strike prepare(int number, Fault fault, List<NodeId> nodes) {
        if (cluster.isKernelRouter(nodes.get(0))) {
            // It has no process to strike, so it falls silent.
            return () -> partitions.cut(Fault.Kind.ISOLATE, nodes);
        }
        List<Child> children =
                nodes.stream().flatMap(node -> childrenOf(node, fault.target())).toList();
        List<ProcessHandle> family = children.stream()
                .flatMap(child -> struckOf(child, fault.target().kind()))
                .toList();
        boolean relayAlone = fault.target().kind() == Target.Kind.RELAY;
        return switch (fault.kind()) {
            case KILL -> () -> relayAlone ? killRelay(children.get(0)) : processes.kill(children, family);
            case PAUSE -> () -> processes.freeze(family);
            case ISOLATE, MUTE, DEAFEN -> () -> partitions.cut(fault.kind(), nodes);
            case WIPE -> () -> killAndDamage(children, family, nodes, disks::wipe);
            case REWIND -> () -> killAndDamage(children, family, nodes, node -> disks.rewind(node, "before" + number));
            case TEAR -> () -> killAndDamage(children, family, nodes, disks::tear);
            case FILL -> () -> fill(children, nodes);
            case SLOW -> () -> slow(family);
        };
    }

    /** Those of the child's processes that the target means. */
    private static Stream<ProcessHandle> struckOf(Child child, Target.Kind kind) {
        return child.family().stream().filter(process -> switch (kind) {
            case AGENT -> !isRelay(process);
            case RELAY -> isRelay(process);
            default -> true;
        });
    }

    private static boolean isRelay(ProcessHandle process) {
        return process.info()
                .commandLine()
                .filter(line -> line.contains(RackRelay.PROCESS_MARK))
                .isPresent();
    }

    private Stream<Child> childrenOf(NodeId node, Target target) {
        String own = (node.role() == NodeId.Role.RELAY ? new NodeId(NodeId.Role.AGENT, node.index()) : node).toString();
        if (target.kind() != Target.Kind.MACHINE) {
            return Stream.of(cluster.child(own));
        }
        // Under stock a machine has no agent.
        Stream<Child> agent =
                cluster.nodes().stream().map(Node::name).filter(own::equals).map(cluster::child);
        return Stream.concat(
                agent, Stream.of(cluster.child(Blueprint.hardwareOf(node.index())), hosts.get(node.index())));
    }

    /** Its agent starts another within seconds, so that is killed too while the fault lasts. */
    private Runnable killRelay(Child agent) {
        AtomicBoolean over = new AtomicBoolean();
        keepKillingRelay(agent, over);
        return () -> over.set(true);
    }

    private void keepKillingRelay(Child agent, AtomicBoolean over) {
        if (!over.get()) {
            struckOf(agent, Target.Kind.RELAY).forEach(ProcessHandle::destroyForcibly);
            timeline.after(RELAY_WATCH, () -> keepKillingRelay(agent, over));
        }
    }

    private Runnable killAndDamage(
            List<Child> children, List<ProcessHandle> family, List<NodeId> nodes, Consumer<NodeId> damage) {
        Runnable revive = processes.kill(children, family);
        nodes.forEach(damage);
        return revive;
    }

    /** A controller that cannot write ends itself. Its operator frees the disk and starts it again. */
    private Runnable fill(List<Child> children, List<NodeId> nodes) {
        Runnable revive = processes.endanger(children, "No space left");
        nodes.forEach(disks::fill);
        return () -> {
            nodes.forEach(disks::free);
            for (Child child : children) {
                child.process().onExit().thenRun(() -> timeline.after(Duration.ZERO, () -> processes.excuse(child)));
            }
            revive.run();
        };
    }

    private Runnable slow(List<ProcessHandle> family) {
        AtomicBoolean over = new AtomicBoolean();
        stutter(family, over);
        return () -> over.set(true);
    }

    private void stutter(List<ProcessHandle> family, AtomicBoolean over) {
        if (!over.get()) {
            Runnable thaw = processes.freeze(family);
            timeline.after(SLOW_STOPPED, () -> {
                thaw.run();
                timeline.after(SLOW_RUNNING, () -> stutter(family, over));
            });
        }
    }
}
