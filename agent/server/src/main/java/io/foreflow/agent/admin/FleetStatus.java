package io.foreflow.agent.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.JsonOption;
import io.foreflow.common.settings.Size;
import io.foreflow.common.status.StatusClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What {@code foreflow status} says of a real cluster. It asks the agents themselves, so it needs no controller. */
public final class FleetStatus {
    /** The reasons why bytes go unmanaged, by their keys in an agent's status. */
    private static final Map<String, String> REASONS = new TreeMap<>(Map.of(
            "observed_bytes", "observed",
            "pass_through_bytes", "passed through",
            "unlabelled_bytes", "not matched to a file"));

    /** @param status the agent's whole {@code /api/status}, if it has answered */
    private record Host(
            String name,
            boolean healthy,
            List<String> problems,
            @Nullable JsonNode status) {
        static Host of(RemoteAgent agent, HostHealth health) {
            JsonNode status = health.status().isMissingNode() ? null : health.status();
            return new Host(agent.name(), health.problems().isEmpty(), health.problems(), status);
        }
    }

    private record Report(boolean healthy, List<Host> hosts) {}

    private FleetStatus() {}

    /** Prints a line for each agent, and returns whether all are healthy. */
    public static boolean show(Targets targets, JsonOption json) throws InterruptedException, JsonProcessingException {
        try (StatusClient client = targets.newClient()) {
            List<RemoteAgent> agents = targets.resolve(client);
            List<HostHealth> answers = RemoteAgent.askEach(agents, RemoteAgent::health);
            List<Host> hosts = IntStream.range(0, agents.size())
                    .mapToObj(i -> Host.of(agents.get(i), answers.get(i)))
                    .toList();
            long healthy = hosts.stream().filter(Host::healthy).count();
            Report report = new Report(healthy == hosts.size(), hosts);
            if (json.printIfWanted(report)) {
                return report.healthy();
            }
            List<List<String>> rows = new ArrayList<>();
            rows.add(List.of("HOST", "MODE", "VERSION", "HOOKS", "GUIDED BY", "SERVED", "UNMANAGED", "HEALTH"));
            Map<String, JsonNode> answered = new LinkedHashMap<>();
            for (int i = 0; i < agents.size(); i++) {
                JsonNode status = answers.get(i).status();
                if (!status.isMissingNode()) {
                    answered.put(agents.get(i).name(), status);
                }
                String health = answers.get(i).describe();
                JsonNode session = status.at("/control/session");
                long bytes = status.path("traffic")
                        .valueStream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
                rows.add(List.of(
                        agents.get(i).name(),
                        status.path("mode").asText("-") + (status.path("trial").isEmpty() ? "" : " (trial)"),
                        status.path("version").asText("-"),
                        status.hasNonNull("service_log")
                                ? "log"
                                : status.path("hooks").asText("-"),
                        session.path("leased").asBoolean() ? "controller" + session.path("controller") : "-",
                        status.has("traffic") ? new Size(bytes).rounded() : "-",
                        unmanaged(status.path("traffic"), bytes),
                        health.isEmpty() ? "ok" : health));
            }
            print(rows);
            System.out.println("\n" + healthy + " of " + agents.size() + " agents are healthy.");
            SteeringSummary.lines(answered).forEach(System.out::println);
            for (int i = 0; i < agents.size(); i++) {
                JsonNode nameNode = answers.get(i).status().path("name_node");
                if (nameNode.path("hooked").asBoolean()) {
                    System.out.println("The NameNode on " + agents.get(i).name() + " is " + describeAdvice(nameNode));
                }
            }
            printUnsteeredTasks(answers);
            return report.healthy();
        }
    }

    private static void printUnsteeredTasks(List<HostHealth> answers) {
        answers.stream()
                .flatMap(answer -> answer.status().at("/hook/unsteered_tasks").valueStream())
                .collect(Collectors.groupingBy(JsonNode::asText, TreeMap::new, Collectors.counting()))
                .forEach((why, hosts) ->
                        System.out.println("On " + hosts + " host(s), some tasks' disks are not chosen: " + why + "."));
    }

    private static String describeAdvice(JsonNode nameNode) {
        return nameNode.path("advised").asBoolean()
                ? "advised of %s data directories on %s DataNode(s)."
                        .formatted(nameNode.path("disks"), nameNode.path("hosts"))
                : "not advised: " + nameNode.path("why").asText() + ".";
    }

    /** Each column but the last is as wide as its longest cell. */
    private static void print(List<List<String>> rows) {
        StringBuilder format = new StringBuilder();
        IntStream.range(0, rows.get(0).size() - 1)
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .forEach(width -> format.append("%-").append(width).append("s  "));
        rows.forEach(row -> System.out.printf(format + "%s%n", row.toArray()));
    }

    private static String unmanaged(JsonNode traffic, long totalBytes) {
        StringJoiner shares = new StringJoiner(", ").setEmptyValue("-");
        REASONS.forEach((key, reason) -> {
            long percent = Math.round(100.0 * traffic.path(key).asLong() / (double) Math.max(1, totalBytes));
            if (percent > 0) {
                shares.add(percent + "% " + reason);
            }
        });
        return shares.toString();
    }
}
