package io.foreflow.lab.harness.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.scenario.Target;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the nodes that a fault's target stands for at this moment. */
final class Victims {
    private static final long ANSWER_MILLIS = 250;
    private static final long ELECTION_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The active controller, by its own word. */
    record Leader(NodeId node, long term) {}

    private final LabCluster cluster;
    private final io.foreflow.lab.scenario.Cluster hardware;
    private final Predicate<NodeId> isStruck;
    private final List<NodeId> controllers;

    Victims(LabCluster cluster, io.foreflow.lab.scenario.Cluster hardware, Predicate<NodeId> isStruck) {
        this.cluster = cluster;
        this.hardware = hardware;
        this.isStruck = isStruck;
        this.controllers = IntStream.range(0, cluster.controllers().size())
                .mapToObj(index -> new NodeId(Role.CONTROLLER, index))
                .toList();
    }

    List<NodeId> controllers() {
        return controllers;
    }

    /** Empty if this cluster has no such node. With no leader, both roles mean a controller that is still well. */
    List<NodeId> of(Target target, Optional<Leader> leader) {
        Optional<NodeId> leading = leader.map(Leader::node);
        Optional<NodeId> following = controllers.stream()
                .filter(node -> !leading.equals(Optional.of(node)))
                .min(Comparator.comparing(isStruck::test));
        return switch (target.kind()) {
            case LEADER -> leading.or(() -> following).stream().toList();
            case FOLLOWER -> following.stream().toList();
            case CONTROLLERS -> controllers;
            case CONTROLLER ->
                controllers.stream().skip(target.index()).limit(1).toList();
            case SPINE -> List.of(new NodeId(Role.SPINE, target.index()));
            case LEAF -> List.of(new NodeId(Role.LEAF, target.rack()));
            case MACHINE -> List.of(new NodeId(Role.AGENT, target.host(hardware)));
            case AGENT -> hasAgents() ? List.of(new NodeId(Role.AGENT, target.host(hardware))) : List.of();
            case RELAY -> controllers.isEmpty() ? List.of() : List.of(new NodeId(Role.RELAY, target.host(hardware)));
            case LINK, DISK -> throw new IllegalArgumentException(target + " is not a process");
        };
    }

    /** A fault aimed at the leader waits a little for an election to end. */
    Optional<Leader> leaderFor(Target target) {
        if (controllers.isEmpty() || !target.kind().isController()) {
            return Optional.empty();
        }
        long startedNanos = System.nanoTime();
        Optional<Leader> leader = leader();
        while (leader.isEmpty()
                && target.kind() == Target.Kind.LEADER
                && System.nanoTime() - startedNanos < ELECTION_PATIENCE_NANOS) {
            LockSupport.parkNanos(RETRY_NANOS);
            leader = leader();
        }
        return leader;
    }

    /** Whether there is a leader, and every replica has caught up with it. Only then may one of them lose its disk. */
    boolean areAllCaughtUp() {
        OptionalLong committed = statuses().stream()
                .map(CompletableFuture::join)
                .filter(LabCluster::leads)
                .mapToLong(Victims::appliedIndex)
                .max();
        if (committed.isEmpty()) {
            return false;
        }
        LockSupport.parkNanos(2 * RETRY_NANOS);
        return controllers.stream().noneMatch(isStruck)
                && statuses().stream().allMatch(status -> appliedIndex(status.join()) >= committed.getAsLong());
    }

    private static long appliedIndex(JsonNode status) {
        return status.path("applied_index").asLong(-1);
    }

    private List<CompletableFuture<JsonNode>> statuses() {
        return cluster.controllers().stream()
                .map(node -> cluster.statuses()
                        .of(node)
                        .completeOnTimeout(MissingNode.getInstance(), ANSWER_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
    }

    private Optional<Leader> leader() {
        List<CompletableFuture<JsonNode>> answers = statuses();
        return controllers.stream()
                .filter(node -> LabCluster.leads(answers.get(node.index()).join()))
                .map(node -> new Leader(
                        node, answers.get(node.index()).join().path("term").asLong()))
                .max(Comparator.comparingLong(Leader::term));
    }

    private boolean hasAgents() {
        return cluster.nodes().stream().anyMatch(node -> node.kind() == Node.Kind.AGENT);
    }
}
