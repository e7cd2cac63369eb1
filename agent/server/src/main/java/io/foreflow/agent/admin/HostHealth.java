package io.foreflow.agent.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a host serves, as {@code status} and {@code doctor} both judge it.
 *
 * @param status the agent's {@code /api/status}, or a missing node if it has not answered everything
 * @param problems why its {@code /health} fails, and what it is doing without; or else why nothing is known
 */
public record HostHealth(JsonNode status, List<String> problems) {
    /** Takes the answers of {@code /api/status} and {@code /api/problems}. */
    public static HostHealth of(JsonNode status, JsonNode problems) {
        return new HostHealth(
                status,
                Stream.concat(Stream.of(status.path("problem")), problems.valueStream())
                        .map(JsonNode::asText)
                        .filter(problem -> !problem.isEmpty())
                        .distinct()
                        .toList());
    }

    static HostHealth unknown(String why) {
        return new HostHealth(MissingNode.getInstance(), List.of(why));
    }

    /** Empty if all is well. */
    String describe() {
        return String.join(". ", problems);
    }
}
