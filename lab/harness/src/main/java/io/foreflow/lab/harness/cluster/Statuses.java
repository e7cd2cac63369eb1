package io.foreflow.lab.harness.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks nodes how they are. A node that is down or silent is an answer too, and no error. */
public final class Statuses implements AutoCloseable {
    private final StatusClient client;

    public Statuses(Network network) {
        client = new StatusClient(network);
    }

    public boolean isHealthy(Node node) {
        return client.get(node.probe(), "/health")
                .handle((reply, failure) -> failure == null && reply.code() == Reply.OK)
                .join();
    }

    /** Whether a leader has leased every agent and switch, if the nodes include controllers. */
    public boolean areAllLeased(List<Node> nodes) {
        return count(nodes, Node.Kind.CONTROLLER) == 0
                || nodes.stream()
                        .filter(node -> node.kind() == Node.Kind.CONTROLLER)
                        .map(node -> of(node).join())
                        .anyMatch(status -> LabCluster.leads(status)
                                && status.path("agents_leased").asLong() == count(nodes, Node.Kind.AGENT)
                                && status.path("switches_leased").asLong()
                                        == count(nodes, Node.Kind.SWITCH) + count(nodes, Node.Kind.REPORTER));
    }

    private static long count(List<Node> nodes, Node.Kind kind) {
        return nodes.stream().filter(node -> node.kind() == kind).count();
    }

    /** Its {@code /api/status}, or a missing node. */
    public CompletableFuture<JsonNode> of(Node node) {
        return client.get(node.probe(), "/api/status")
                .handle((reply, failure) -> failure == null ? parse(reply) : MissingNode.getInstance());
    }

    /** Empty if it does not answer with 200. */
    public String text(Node node, String uri) {
        return client.get(node.probe(), uri)
                .handle((reply, failure) -> failure == null && reply.code() == Reply.OK ? reply.body() : "")
                .join();
    }

    private static JsonNode parse(Reply reply) {
        try {
            return Json.MAPPER.readTree(reply.body());
        } catch (JsonProcessingException notReady) {
            return MissingNode.getInstance();
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
