package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.Processes;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Runs the packaged command as a user would, in a test's directory. */
record FrameworkLab(Path directory, String framework) {
    /** Three hosts in as many racks, which two cores can start. */
    static final String SMALL_CLUSTER = """
            scale: 48
            cluster: {racks: 3, hosts_per_rack: 1, spines: 2, disks_per_host: 2, reduce_slots: 2}
            """;

    record Ended(int status, String output) {}

    Path scenario(String yaml) throws IOException {
        return Files.writeString(directory.resolve("scenario.yaml"), yaml);
    }

    static Path shipped(String name) {
        return Jvm.home().resolve("scenarios").resolve(name);
    }

    /** Returns the last policy's report, having checked that every answer was right and every promise kept. */
    JsonNode demo(Path scenario, String policies, String... settings) throws IOException {
        List<Object> arguments = new ArrayList<>(
                List.of("demo", scenario, "--framework", framework, "--policy", policies, "--out", directory));
        Arrays.stream(settings).forEach(setting -> arguments.addAll(List.of("--conf", setting)));
        Ended demo = foreflow(arguments.toArray());
        assertThat(demo.status()).as(demo.output()).isZero();
        JsonNode runs =
                Json.MAPPER.readTree(directory.resolve("report.json").toFile()).path("runs");
        assertThat(runs).allSatisfy(run -> assertThat(run.path("bytes_verified").asLong())
                .isPositive());
        System.out.println(demo.output() + runs);
        return runs.get(runs.size() - 1);
    }

    /** Every executor's log from the last demo. */
    String executorLogs() throws IOException {
        return logs("stderr");
    }

    /** Every log of this name from the last demo. */
    String logs(String fileName) throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> files = Files.walk(directory.resolve("logs"))) {
            for (Path log : files.filter(file -> file.endsWith(fileName)).toList()) {
                text.append(Files.readString(log));
            }
        }
        return text.toString();
    }

    /** Every event of this name in a policy's history, from the last demo. */
    List<JsonNode> history(String policy, String event) throws IOException {
        List<JsonNode> events = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory.resolve(policy).resolve("history"))) {
            for (Path file : files.toList()) {
                for (String line : Files.readAllLines(file)) {
                    if (line.contains("\"event\":\"" + event + "\"")) {
                        events.add(Json.MAPPER.readTree(line));
                    }
                }
            }
        }
        return events;
    }

    /** Whether each fault of the last demo struck while blocks were being served. */
    boolean faultsStruckAmidFetches() throws IOException {
        LongSummaryStatistics servedUs = history("foreflow", "served").stream()
                .mapToLong(fetch -> fetch.path("at_us").asLong())
                .summaryStatistics();
        return history("foreflow", "fault_began").stream()
                .mapToLong(fault -> fault.path("at_us").asLong())
                .allMatch(atUs -> servedUs.getMin() < atUs && atUs < servedUs.getMax());
    }

    Ended foreflow(Object... arguments) throws IOException {
        return foreflowUnder(List.of(), arguments);
    }

    /** @param launcher a command that runs the rest of its line, such as {@code taskset} */
    Ended foreflowUnder(List<String> launcher, Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dforeflow.home=" + Jvm.home(),
                "-cp",
                Jvm.classPathOf("cli"),
                Main.class.getName()));
        Arrays.stream(arguments).map(Object::toString).forEach(command::add);
        Path output = Files.createTempFile(directory, "output", ".txt");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        int status = Processes.awaitEnd(process);
        return new Ended(status, Files.readString(output).replaceFirst("^Picked up _JAVA_OPTIONS.*\n", ""));
    }
}
