package io.foreflow.controller.switches;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.Processes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Asks {@code ip} and {@code tc} on the switch itself. Only another network namespace needs root. */
record LinuxPorts(List<String> names, Optional<String> namespace) implements PortSource {
    private static final long LIMIT_SECONDS = 5;

    @Override
    public List<Port> read() throws IOException {
        JsonNode links = ask("ip", "link");
        JsonNode queues = ask("tc", "qdisc");
        List<Port> ports = new ArrayList<>();
        for (String name : names) {
            JsonNode link = links.valueStream()
                    .filter(found -> found.path("ifname").asText().equals(name))
                    .findAny()
                    .orElseThrow(() -> new IOException("this machine has no interface '" + name + "'"));
            JsonNode queue = queues.valueStream()
                    .filter(found -> found.path("dev").asText().equals(name) && found.has("root"))
                    .findAny()
                    .orElse(Json.MAPPER.missingNode());
            JsonNode sent = link.at("/stats64/tx");
            ports.add(new Port(
                    link.path("flags").valueStream().anyMatch(flag -> flag.asText()
                            .equals("LOWER_UP")),
                    sent.path("bytes").asLong(),
                    sent.path("dropped").asLong() + queue.path("drops").asLong(),
                    queue.path("backlog").asLong()));
        }
        return ports;
    }

    private JsonNode ask(String program, String object) throws IOException {
        List<String> command = new ArrayList<>(List.of(program));
        namespace.ifPresent(name -> command.addAll(List.of("-n", name)));
        command.addAll(List.of("-s", "-j", object, "show"));
        return jsonFrom(command);
    }

    static JsonNode jsonFrom(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).start();
        process.onExit()
                .completeOnTimeout(process, LIMIT_SECONDS, TimeUnit.SECONDS)
                .thenRun(() -> process.toHandle().destroyForcibly());
        // On a thread of its own, since a program stops while either of its pipes is full.
        CompletableFuture<String> complaints = CompletableFuture.supplyAsync(
                () -> process.errorReader().lines().collect(Collectors.joining(" ")),
                task -> new Thread(task, "port-errors").start());
        String answer = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (Processes.awaitEnd(process) != 0) {
            String reason = complaints.exceptionally(unread -> "").join();
            throw new IOException(
                    String.join(" ", command) + ": " + (reason.isBlank() ? "it gave no answer" : reason.strip()));
        }
        // iproute2 leaves most control characters in an alias as they are.
        return Json.MAPPER
                .reader()
                .with(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
                .readTree(answer);
    }
}
