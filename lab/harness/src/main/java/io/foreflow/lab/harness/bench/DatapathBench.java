package io.foreflow.lab.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.contract.FetchLoad;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.ServerOptions;
import io.foreflow.lab.harness.cluster.Statuses;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Two of Spark's shuffle servers with the same files in memory, of which one has a hook and an agent, and Spark's client to load either. */
final class DatapathBench {
    private static final int DISKS = 4;
    private static final int AGENT_CORES = 2;
    private static final int TASKSET_TRIES_MAX = 5;
    private static final Rate LINK = Rate.parse("100Gbit/s");

    private final Sandbox sandbox;
    private final Address server;
    private final Address hooked;
    private final Address status;
    private final Path hooks;
    private final Path logs;
    private final List<Path> disks;

    /** One load, on the plain server and then on the hooked one. */
    record Round(
            FetchLoad load, int agentCores, FetchLoad.Result direct, FetchLoad.Result agent, long residentPeakBytes) {}

    DatapathBench(Sandbox sandbox) {
        this.sandbox = sandbox;
        this.server = sandbox.address();
        this.hooked = sandbox.address();
        this.status = sandbox.address();
        this.hooks = sandbox.directory("hook");
        this.logs = sandbox.directory("work");
        this.disks = IntStream.range(0, DISKS)
                .mapToObj(disk -> sandbox.bulkDirectory("disk" + disk))
                .toList();
        sandbox.start(
                        "server",
                        spark("DatapathServer").arguments(server, false, logs).arguments(disks.toArray()))
                .awaitListening(server);
        Jvm withHook = spark("DatapathServer").options(ServerOptions.hook(hooks));
        sandbox.start("hooked", withHook.arguments(hooked, true, logs).arguments(disks.toArray()))
                .awaitListening(hooked);
    }

    static long bulkBytes() {
        return Arrays.stream(FetchLoad.values())
                .mapToLong(FetchLoad::totalBytes)
                .sum();
    }

    /** Each round has a fresh agent, and both routes are warmed up for as long as they are then measured. */
    Round measure(FetchLoad load, Duration time) throws IOException, InterruptedException {
        Child agent = startAgent();
        try {
            confine(agent, AGENT_CORES);
            Path results = sandbox.directory("results").resolve("load.json");
            Child client = sandbox.start(
                    "client",
                    spark("DatapathClient")
                            .arguments(load, time.toMillis(), agent.process().pid(), results, server, hooked));
            if (client.process().waitFor() != 0) {
                throw client.failure("failed");
            }
            if (agentStatus().at("/traffic/managed_bytes").asLong() == 0) {
                throw agent.failure("heard of no fetch");
            }
            FetchLoad.Result[] both = Json.MAPPER.readValue(results.toFile(), FetchLoad.Result[].class);
            return new Round(
                    load,
                    AGENT_CORES,
                    both[0],
                    both[1],
                    1024 * Long.parseLong(statusOf(agent, "VmHWM").replace(" kB", "")));
        } finally {
            agent.kill();
        }
    }

    private Child startAgent() throws IOException {
        Path directory = sandbox.directory("config");
        Path config = SettingsWriter.write(
                directory.resolve("agent.yaml"),
                Map.of(
                        "host",
                        0,
                        "topology",
                        SettingsWriter.write(
                                directory.resolve("topology.yaml"), Topology.uniform(1, 1, 1, LINK, LINK, 1)),
                        "hook",
                        hooks,
                        "framework",
                        Map.of("disks", disks, "logs", List.of(logs)),
                        "status",
                        status));
        Child agent = sandbox.start("agent", Jvm.asShippedAgent("agent", "--config", config));
        agent.await("meet the hook", () -> agentStatus().path("hooks").asInt() == 1);
        return agent;
    }

    private JsonNode agentStatus() {
        try (Statuses statuses = new Statuses(Network.PLAIN)) {
            return statuses.of(new Node("agent", Node.Kind.AGENT, Map.of(), status))
                    .join();
        }
    }

    /** Keeps all of a process's threads, its compiler and collector too, to the last few of the cores that it may use. */
    private static void confine(Child process, int cores) throws IOException, InterruptedException {
        int[] allowed = Arrays.stream(statusOf(process, "Cpus_allowed_list").split(","))
                .map(range -> Arrays.stream(range.split("-"))
                        .mapToInt(Integer::parseInt)
                        .summaryStatistics())
                .flatMapToInt(range -> IntStream.rangeClosed(range.getMin(), range.getMax()))
                .toArray();
        String chosen = allowed[Math.max(0, allowed.length - cores)] + "," + allowed[allowed.length - 1];
        ProcessBuilder taskset = new ProcessBuilder(
                        "taskset",
                        "-a",
                        "-p",
                        "-c",
                        chosen,
                        Long.toString(process.process().pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        // It gives up at a thread that has ended since it listed them.
        for (int tries = 1; taskset.start().waitFor() != 0; tries++) {
            if (tries == TASKSET_TRIES_MAX) {
                throw new LabFailure("taskset could not keep the agent to cores " + chosen);
            }
        }
    }

    private static String statusOf(Child process, String field) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.process().pid() + "/status")).stream()
                .filter(line -> line.startsWith(field + ":"))
                .map(line -> line.substring(field.length() + 1).strip())
                .findFirst()
                .orElseThrow();
    }

    /** Roomy, so that neither end is what gets measured. */
    private static Jvm spark(String program) {
        return Jvm.module("lab/workloads/replay", "io.foreflow.lab.replay." + program)
                .optimising()
                .heapMegabytes(2048)
                .options("-Xms2g", "-XX:ActiveProcessorCount=8");
    }
}
