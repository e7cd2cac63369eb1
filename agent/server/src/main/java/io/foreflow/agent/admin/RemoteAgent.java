package io.foreflow.agent.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foreflow.common.Json;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One agent's status port, as an operator's command sees it. */
record RemoteAgent(String name, Address address, Optional<Path> adminToken, StatusClient client) {
    /** Never fails: an agent that cannot be reached answers 503. */
    CompletableFuture<Reply> post(String uri) {
        return client.post(address, uri, adminToken)
                .exceptionally(failure -> Reply.text(503, "no answer: " + describe(failure)));
    }

    /** Empty unless an agent is running there and is ready for traffic. */
    OptionalLong incarnation() {
        try {
            var status = Json.MAPPER.readTree(
                    client.get(address, "/api/status").join().body());
            return status.path("linked").asBoolean()
                    ? OptionalLong.of(status.path("incarnation").asLong())
                    : OptionalLong.empty();
        } catch (CompletionException | JsonProcessingException e) {
            return OptionalLong.empty();
        }
    }

    /** How many connections its drain is about to cut. */
    int cutConnections() {
        try {
            return Json.MAPPER
                    .readTree(client.get(address, "/api/cut").join().body())
                    .path("connections")
                    .asInt();
        } catch (CompletionException | JsonProcessingException e) {
            return 0;
        }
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
