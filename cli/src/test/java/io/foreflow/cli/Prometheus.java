package io.foreflow.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusClient;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A real Prometheus, with the shipped rules and scrape settings. A test that needs it is skipped where there is none. */
final class Prometheus implements AutoCloseable {
    static final Path SHIPPED = Jvm.home().resolve("dist/src/main/examples");

    private final StatusClient client = new StatusClient(Network.PLAIN);
    private final Address address;
    private final Process server;

    /** Its settings go in the directory, after the edit, so that is where it looks for certificates. */
    Prometheus(Sandbox sandbox, Path directory, List<Address> targets, UnaryOperator<String> edit) throws IOException {
        Files.copy(SHIPPED.resolve("alerts.yaml"), directory.resolve("alerts.yaml"));
        String shipped = Files.readString(SHIPPED.resolve("prometheus.yaml"));
        Path config = Files.writeString(
                directory.resolve("prometheus.yaml"),
                edit.apply(shipped.substring(0, shipped.indexOf("- targets:"))) + "- targets: " + targets);
        address = sandbox.address();
        server = new ProcessBuilder(
                        program().toString(),
                        "--config.file=" + config,
                        "--web.listen-address=" + address,
                        "--storage.tsdb.path=" + sandbox.directory("prometheus"))
                .redirectErrorStream(true)
                .redirectOutput(sandbox.logs().resolve("prometheus.log").toFile())
                .start();
    }

    static Path program() {
        Optional<Path> program = Programs.find("prometheus");
        assumeTrue(program.isPresent(), "needs Prometheus");
        return program.orElseThrow();
    }

    /** Those that are pending too. */
    List<JsonNode> alerts() throws IOException {
        return ask("alerts").path("alerts").valueStream().toList();
    }

    List<String> firing() throws IOException {
        return alerts().stream()
                .filter(alert -> alert.path("state").asText().equals("firing"))
                .map(alert -> alert.at("/labels/alertname").asText())
                .distinct()
                .sorted()
                .toList();
    }

    JsonNode query(String expression) throws IOException {
        return ask("query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8))
                .path("result");
    }

    private JsonNode ask(String path) throws IOException {
        return Json.MAPPER
                .readTree(client.get(address, "/api/v1/" + path).join().body())
                .path("data");
    }

    @Override
    public void close() {
        client.close();
        server.destroyForcibly().onExit().join();
    }
}
