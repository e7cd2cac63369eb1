package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.ledger.Completeness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's cluster, and its story: jobs under faults, then calm, in which everything must recover. */
final class World {
    static final Topology TOPOLOGY = Topology.uniform(2, 2, 2, Rate.parse("2Mbit/s"), Rate.parse("1Mbit/s"), 4000);

    private static final long TROUBLE_NANOS = 8 * SECOND;

    final Timeline time;
    final Sabotage sabotage;
    final Weather weather;
    final Tally tally = new Tally();
    final Promises promises;
    final Chronicle chronicle;
    final Jobs jobs;

    final List<ControllerMachine> controllers = new ArrayList<>();
    /** Those that have been replaced too. */
    final List<ControllerMachine> machines = new ArrayList<>();

    final List<AgentMachine> agents;
    final List<SwitchMachine> leaves;
    final List<SwitchMachine> spines;

    /** One on each host, or none. */
    final List<RelayMachine> relays = new ArrayList<>();

    long transfersMax;

    /** Whether a receiver's connection takes a round trip to open, as with TLS. The weather must then lose nothing. */
    boolean shakesHands;

    /** The seed also chooses the number of replicas, and whether there are relays. */
    World(long seed) {
        this(seed, seed % 2 == 0 ? 3 : 5);
        if (seed % 4 >= 2) {
            addRelays();
        }
    }

    /** The product as it is, and the first violation ends the run. */
    World(long seed, int replicas) {
        this(seed, replicas, Sabotage.NONE, violation -> {
            throw violation;
        });
    }

    World(long seed, int replicas, Sabotage sabotage, Consumer<Violation> onViolation) {
        this.sabotage = sabotage;
        time = new Timeline(seed);
        weather = new Weather(time);
        promises = new Promises(time, tally, onViolation);
        chronicle = new Chronicle(time, promises::on);
        jobs = new Jobs(this);
        // Some controllers are small enough to be overloaded.
        transfersMax = time.chance(0.2) ? 10 : Long.MAX_VALUE;
        IntStream.range(0, replicas).forEach(number -> controllers.add(new ControllerMachine(this, number)));
        controllers.forEach(controller -> controller.peers.addAll(controllers));
        agents = IntStream.range(0, TOPOLOGY.hosts().size())
                .mapToObj(host -> new AgentMachine(this, host))
                .toList();
        leaves = switches(NodeId.Role.LEAF, TOPOLOGY.countRacks());
        spines = switches(NodeId.Role.SPINE, TOPOLOGY.spines());
    }

    /** Call before anything starts. */
    void addRelays() {
        agents.forEach(agent -> relays.add(new RelayMachine(this, agent.id.index())));
    }

    /** Starts every node, and returns who leads that much later. */
    ControllerMachine startFor(long nanos) {
        nodes().forEach(Node::start);
        time.runFor(nanos);
        return leader().orElseThrow();
    }

    List<ReceiverNode> receivers() {
        return Stream.of(agents, leaves, spines)
                .<ReceiverNode>flatMap(List::stream)
                .toList();
    }

    List<Node> nodes() {
        return Stream.of(controllers, relays, receivers())
                .<Node>flatMap(List::stream)
                .toList();
    }

    Optional<ControllerMachine> leader() {
        return controllers.stream()
                .filter(ControllerMachine::leads)
                .max(Comparator.comparingLong(
                        each -> each.controller.leadership().term()));
    }

    /** Unless it has been replaced by then. */
    void startAfter(Node node, long delayNanos) {
        time.after(delayNanos, () -> {
            if (nodes().contains(node)) {
                node.start();
            }
        });
    }

    /** Throws {@link Violation}, or whatever the code under test throws. */
    void run() {
        try {
            play();
        } finally {
            end();
        }
    }

    /** Frees the tunnels' buffers, so that any which Netty reports as leaked are the product's. */
    void end() {
        agents.forEach(agent -> agent.kill(true));
    }

    private void play() {
        nodes().forEach(Node::start);
        time.runFor(time.between(10 * MS, SECOND));
        trouble();
        if (time.chance(0.25)) {
            controllers.forEach(controller -> controller.kill(true));
            jobs.submit();
            time.demand("jobs end with no controller", 90 * SECOND, jobs::areDone);
            controllers.forEach(Node::start);
        }
        time.demand("every node holds a lease from one leader", 10 * SECOND, () -> allLeasedAfter(0));
        jobs.submit();
        time.demand("jobs end", 90 * SECOND, jobs::areDone);
        time.demand("every ledger empties", 40 * SECOND, this::areLedgersEmpty);
        time.demand("every replica catches up", 10 * SECOND, this::areReplicasLevel);
        failOver();
        controllers.forEach(ControllerMachine::requireSoundPlanner);
        controllers.forEach(ControllerMachine::requireNoFalseAlarm);
        tally.steps = time.stepCount();
    }

    private void trouble() {
        Faults faults = new Faults(this);
        long gapNanos = time.between(200 * MS, 1500 * MS);
        for (long at = 0; at < TROUBLE_NANOS; at += time.random.nextLong(2 * gapNanos)) {
            time.after(at, faults::strike);
        }
        for (long at = 0; at < TROUBLE_NANOS; at += time.random.nextLong(SECOND)) {
            time.after(at, jobs::submit);
        }
        // The last fault ends, and then the last message that it delayed arrives.
        time.runFor(TROUBLE_NANOS + 2 * Faults.SPAN_MAX_NANOS);
    }

    private void failOver() {
        time.demand("every node holds a lease again", SECOND, () -> allLeasedAfter(0));
        ControllerMachine leader = leader().orElseThrow();
        long term = leader.controller.leadership().term();
        leader.kill(time.chance(0.5));
        tally.failoverMaxNanos =
                time.demand("placement resumes after a leader's loss", SECOND, () -> allLeasedAfter(term));
    }

    boolean allLeasedAfter(long term) {
        long led = leader().map(leader -> leader.controller.leadership().term()).orElse(0L);
        return led > term
                && receivers().stream()
                        .allMatch(node -> node.receiver.isLeased(time.now())
                                && node.receiver.status().term() == led);
    }

    boolean leaderSays(Completeness completeness) {
        return leader().filter(leader -> leader.controller.completeness() == completeness)
                .isPresent();
    }

    boolean areLedgersEmpty() {
        return controllers.stream().allMatch(each -> each.controller.ledger().size() == 0);
    }

    private boolean areReplicasLevel() {
        long lastIndex =
                leader().map(leader -> leader.replica.status().lastIndex()).orElse(-1L);
        return controllers.stream().allMatch(each -> each.replica.status().appliedIndex() == lastIndex);
    }

    private List<SwitchMachine> switches(NodeId.Role role, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new SwitchMachine(this, new NodeId(role, index)))
                .toList();
    }
}
