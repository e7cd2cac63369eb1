package io.foreflow.lab.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.baselines.CountSums;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What agents and forwarders have counted. One that is killed takes its counts with it, so the last ones seen of each life are kept. */
public final class AgentCounts {
    private static final long ANSWER_MILLIS = 200;

    private final Statuses statuses;
    private final List<Node> agents;
    private final Map<String, SchedulerCounts> byLife = new ConcurrentHashMap<>();

    public AgentCounts(Statuses statuses, List<Node> nodes) {
        this.statuses = statuses;
        this.agents = nodes.stream()
                .filter(node -> node.kind() == Node.Kind.AGENT || node.kind() == Node.Kind.HARDWARE)
                .toList();
    }

    /** Call before an agent is killed. Waits only briefly, since the agent may be frozen already. */
    public void remember(NodeId agent) {
        agents.stream()
                .filter(node -> agent.role() == NodeId.Role.AGENT)
                .filter(node -> List.of(agent.toString(), Blueprint.hardwareOf(agent.index()))
                        .contains(node.name()))
                .forEach(node -> ask(node)
                        .completeOnTimeout(null, ANSWER_MILLIS, TimeUnit.MILLISECONDS)
                        .join());
    }

    public SchedulerCounts total() {
        agents.stream().map(this::ask).toList().forEach(CompletableFuture::join);
        return byLife.values().stream().reduce(SchedulerCounts.ZERO, CountSums::sum);
    }

    private CompletableFuture<Void> ask(Node agent) {
        return statuses.of(agent).thenAccept(status -> keep(agent, status));
    }

    private void keep(Node agent, JsonNode status) {
        String life = agent.name() + "/" + status.path("incarnation");
        if (status.has("counts")) {
            byLife.put(life, Json.MAPPER.convertValue(status.get("counts"), SchedulerCounts.class));
        } else if (status.has("moves")) {
            byLife.put(life, CountSums.ofMoves(status.get("moves").asLong()));
        }
    }
}
