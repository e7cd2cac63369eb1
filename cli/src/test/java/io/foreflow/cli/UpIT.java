package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.Processes;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpIT {
    @TempDir
    Path directory;

    @Test
    void saysSoWhenNothingIsUp() throws IOException {
        assertThat(run("status"))
                .isEqualTo(new FrameworkLab.Ended(1, "No cluster is up. Start one with 'foreflow up'.\n"));
        assertThat(run("status", "--json")).isEqualTo(new FrameworkLab.Ended(1, "{\"healthy\":false,\"nodes\":[]}\n"));
        assertThat(run("down").status()).isZero();
        assertThat(run("up", "--policy", "varys").status()).isEqualTo(2);
    }

    @Test
    @Tag("long")
    void keepsAClusterForSeveralApplicationsAndLeavesNothingBehind() throws IOException {
        Path scenario = smallCluster();
        FrameworkLab.Ended up = run("up", scenario);
        Path submit;
        try {
            submit = submitScript(up);
            assertThat(run("up", scenario).output()).contains("already up");

            // Both have a shuffle 0 with the same file names, in different sizes.
            List<Process> applications =
                    List.of(submit(submit, "plain", 20_000_000), submit(submit, "cancelled", 30_000_000));
            overflowWatcherInMidJob(submit.getParent().getParent());
            applications.forEach(
                    application -> assertThat(Processes.awaitEnd(application)).isZero());
            assertRight("plain");
            assertRight("cancelled");

            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(run("status").output())
                            .contains(" 0 live transfers", "agent0 lost file events")
                            .doesNotContain("found no file", " 0 fetches")
                            .doesNotContainPattern("[1-9]\\d* map outputs"));
        } finally {
            assertThat(run("down").status()).isZero();
        }
        String sandbox = submit.getParent().getParent().toString();
        assertThat(Path.of(sandbox)).doesNotExist();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(command -> command.contains(sandbox));
    }

    @Test
    @Tag("long")
    void seesEncryptedFetches() throws IOException {
        FrameworkLab.Ended up = run("up", smallCluster(), "--conf", "spark.network.crypto.enabled=true");
        try {
            assertThat(submit(submitScript(up), "plain", 20_000_000)
                            .onExit()
                            .join()
                            .exitValue())
                    .isZero();
            assertRight("plain");
            assertThat(run("status").output()).contains(" fetches and ").doesNotContain(" 0 fetches");
        } finally {
            assertThat(run("down").status()).isZero();
        }
    }

    private Path smallCluster() throws IOException {
        return new FrameworkLab(directory, "spark")
                .scenario(FrameworkLab.SMALL_CLUSTER + "jobs: [{name: unused, maps: 1, reducers: 1, shuffle: 1MB}]");
    }

    private static Path submitScript(FrameworkLab.Ended up) {
        assertThat(up.status()).as(up.output()).isZero();
        Matcher script = Pattern.compile("\\S+/spark-submit").matcher(up.output());
        assertThat(script.find()).isTrue();
        return Path.of(script.group());
    }

    private void assertRight(String job) throws IOException {
        JsonNode results = Json.MAPPER.readTree(directory.resolve(job + ".json").toFile());
        assertThat(results.get(0).path("problem").asText("missing")).isEmpty();
    }

    /** Freezes the first host's agent while more events pile up than Linux keeps. */
    private static void overflowWatcherInMidJob(Path sandbox) throws IOException {
        Path index = await().atMost(Duration.ofMinutes(3))
                .ignoreExceptions()
                .until(
                        () -> {
                            try (Stream<Path> files = Files.walk(sandbox.resolve("rack0-host0"))) {
                                return files.filter(file -> file.toString().endsWith(".index"))
                                        .findAny()
                                        .orElseThrow();
                            }
                        },
                        Objects::nonNull);
        List<ProcessHandle> agent = ProcessHandle.allProcesses()
                .filter(process -> process.info()
                        .commandLine()
                        .filter(command -> command.contains(sandbox.toString()) && command.contains("agent0.yaml"))
                        .isPresent())
                .toList();
        Path[] names = {Files.createFile(index.resolveSibling("temp_a")), index.resolveSibling("temp_b")};
        int eventsKept = Integer.parseInt(Files.readAllLines(Path.of("/proc/sys/fs/inotify/max_queued_events"))
                .get(0));
        Child.signal("STOP", agent);
        try {
            // A rename is two events. The agent may still take a batch as it stops, so there are some to spare.
            for (int i = 0; i < eventsKept / 2 + 2048; i++) {
                Files.move(names[i % 2], names[1 - i % 2], StandardCopyOption.ATOMIC_MOVE);
            }
        } finally {
            Child.signal("CONT", agent);
        }
    }

    private Process submit(Path script, String name, long bytes) throws IOException {
        Map<String, Object> job = Map.of(
                "name",
                name,
                "after",
                List.of(),
                "bytes",
                bytes,
                "map_hosts",
                Stream.of(0, 1, 2, 0, 1, 2)
                        .map(rack -> "rack" + rack + "-host0")
                        .toList(),
                "shares",
                List.of(0.1, 0.2, 0.3, 0.4));
        Path batch = Files.write(
                directory.resolve(name + ".batch"),
                Json.MAPPER.writeValueAsBytes(
                        Map.of("result_file", directory.resolve(name + ".json").toString(), "jobs", List.of(job))));
        return new ProcessBuilder(
                        script.toString(),
                        "--conf",
                        "spark.executor.cores=1",
                        "--total-executor-cores",
                        "3",
                        "--conf",
                        "spark.scheduler.minRegisteredResourcesRatio=1",
                        "--class",
                        "io.foreflow.lab.spark.Driver",
                        Jvm.jarOf("lab/workloads/spark").toString(),
                        directory.toString())
                .directory(directory.toFile())
                .redirectInput(batch.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }

    private FrameworkLab.Ended run(Object... arguments) throws IOException {
        return new FrameworkLab(directory, "spark")
                .foreflow(Stream.concat(Arrays.stream(arguments), Stream.of("--state", directory.resolve("state")))
                        .toArray());
    }
}
