package io.foreflow.agent.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.common.Json;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** One agent's status port, as an operator's command sees it. */
record RemoteAgent(String name, Address address, Optional<Path> adminToken, StatusClient client) {
    /** Handshakes share one thread, and each request has only a few seconds. */
    private static final int AT_ONCE = 100;

    /** Never fails: an agent that cannot be reached answers 503. */
    CompletableFuture<Reply> post(String uri) {
        return client.post(address, uri, adminToken)
                .exceptionally(failure -> Reply.text(503, "no answer: " + describe(failure)));
    }

    /** Never fails: the answer of an agent that cannot be reached is a missing node. */
    CompletableFuture<JsonNode> get(String uri) {
        return client.get(address, uri).handle((reply, failure) -> {
            try {
                return failure == null ? Json.MAPPER.readTree(reply.body()) : MissingNode.getInstance();
            } catch (JsonProcessingException e) {
                return MissingNode.getInstance();
            }
        });
    }

    /** Empty unless an agent is running there and is ready for traffic. */
    OptionalLong incarnation() {
        JsonNode status = get("/api/status").join();
        return status.path("linked").asBoolean()
                ? OptionalLong.of(status.path("incarnation").asLong())
                : OptionalLong.empty();
    }

    /** How many connections its drain is about to cut. */
    int cutConnections() {
        return get("/api/cut").join().path("connections").asInt();
    }

    /** What it is doing without, such as its newest settings. */
    CompletableFuture<List<String>> problems() {
        return get("/api/problems")
                .thenApply(list -> list.valueStream().map(JsonNode::asText).toList());
    }

    /** Asks many agents side by side. A silent one keeps one place, and holds up nobody else. */
    static <T> List<T> askEach(List<RemoteAgent> agents, Function<RemoteAgent, CompletableFuture<T>> question)
            throws InterruptedException {
        Semaphore places = new Semaphore(AT_ONCE);
        List<CompletableFuture<T>> answers = new ArrayList<>();
        for (RemoteAgent agent : agents) {
            places.acquire();
            answers.add(question.apply(agent).whenComplete((answer, failure) -> places.release()));
        }
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** Prints the outcome, and returns whether it is a success. */
    boolean report(Reply reply) {
        boolean accepted = reply.code() == Reply.OK;
        (accepted ? System.out : System.err).print(name + " (" + address + "): " + reply.body());
        return accepted;
    }

    private static String describe(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? Objects.requireNonNullElse(failure.getMessage(), "timed out") : describe(cause);
    }
}
