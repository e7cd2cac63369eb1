package io.foreflow.lab.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.core.Json;
import io.foreflow.core.net.Network;
import io.foreflow.core.status.Reply;
import io.foreflow.core.status.StatusClient;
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

    /** Its {@code /api/status}, or a missing node. */
    public CompletableFuture<JsonNode> of(Node node) {
        return client.get(node.probe(), "/api/status")
                .handle((reply, failure) -> failure == null ? parse(reply) : MissingNode.getInstance());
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
