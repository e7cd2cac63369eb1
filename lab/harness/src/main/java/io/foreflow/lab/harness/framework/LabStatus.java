package io.foreflow.lab.harness.framework;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.JsonOption;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.Statuses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What {@code foreflow status} says of the cluster that {@code foreflow up} keeps. */
public final class LabStatus {
    /** @param status the node's whole {@code /api/status}, if it has answered */
    private record Answer(String name, @Nullable JsonNode status) {}

    private record Report(boolean healthy, List<Answer> nodes) {}

    private LabStatus() {}

    /** Returns whether there is a cluster, and every node of it answers. */
    public static boolean show(LabDirectory state, JsonOption json) throws IOException {
        if (state.keeper().isEmpty()) {
            return showNoNodes("No cluster is up. Start one with 'foreflow up'.", json);
        }
        // Most of this command's time is spent loading the JSON and network libraries, so they load side by side.
        CompletableFuture<Statuses> opening = CompletableFuture.supplyAsync(() -> new Statuses(Network.PLAIN));
        Optional<LabDirectory.Description> description = state.description();
        try (Statuses statuses = opening.join()) {
            if (description.isEmpty()) {
                return showNoNodes("The cluster is starting.", json);
            }
            return show(description.get(), statuses, json);
        }
    }

    private static boolean showNoNodes(String why, JsonOption json) throws IOException {
        if (!json.printIfWanted(new Report(false, List.of()))) {
            System.out.println(why);
        }
        return false;
    }

    private static boolean show(LabDirectory.Description cluster, Statuses statuses, JsonOption json)
            throws IOException {
        List<CompletableFuture<JsonNode>> answers = cluster.nodes().stream()
                .map(member -> statuses.of(new Node(member.name(), member.kind(), Map.of(), member.status())))
                .toList();
        List<Answer> nodes = IntStream.range(0, answers.size())
                .mapToObj(i -> {
                    JsonNode status = answers.get(i).join();
                    return new Answer(cluster.nodes().get(i).name(), status.isMissingNode() ? null : status);
                })
                .toList();
        boolean allAnswer = nodes.stream().allMatch(node -> node.status() != null);
        if (json.printIfWanted(new Report(allAnswer, nodes))) {
            return allAnswer;
        }
        System.out.println(cluster.title() + "\n");
        Set<String> blindSpots = new LinkedHashSet<>();
        for (int i = 0; i < answers.size(); i++) {
            LabDirectory.Member member = cluster.nodes().get(i);
            JsonNode status = answers.get(i).join();
            String summary = status.isMissingNode() ? "DOES NOT ANSWER" : summary(member.kind(), status);
            System.out.printf("%-12s %-24s %s%n", member.name(), "http://" + member.status(), summary);
            blindSpots.addAll(blindSpots(member.name(), status.path("sight")));
        }
        System.out.println();
        blindSpots.forEach(System.out::println);
        System.out.println("Logs: " + cluster.logs() + "\n" + cluster.howToSubmit());
        return allAnswer;
    }

    private static String summary(Node.Kind kind, JsonNode status) {
        return switch (kind) {
            case CONTROLLER ->
                status.path("role").asText() + " in term " + status.path("term")
                        + (LabCluster.leads(status)
                                ? ": " + status.path("agents_leased") + " agents, " + status.path("switches_leased")
                                        + " switches, " + status.path("live_transfers") + " live transfers"
                                : "");
            case AGENT ->
                status.path("sight").path("outputs") + " map outputs, " + status.path("held_requests")
                        + " requests held, "
                        + status.path("fetches_completed") + " fetches and "
                        + new Size(status.path("served_bytes").asLong()).rounded() + " served";
            default -> "up";
        };
    }

    private static List<String> blindSpots(String agent, JsonNode sight) {
        List<String> spots = new ArrayList<>();

        if (sight.path("unresolved_blocks").asLong() > 0) {
            spots.add(
                    agent + " found no file for " + sight.path("unresolved_blocks") + " blocks, which passed ungated.");
        }
        if (sight.path("rescans").asLong() > 0) {
            spots.add(agent + " lost file events, and caught up by listing " + sight.path("rescans")
                    + " directories again.");
        }
        return spots;
    }
}
