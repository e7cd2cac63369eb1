package io.foreflow.lab.harness.bench;

import io.foreflow.common.Json;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.contract.FetchLoad;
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

/** Spark's shuffle server with its files in memory, an agent in front of it, and Spark's client to load either. */
final class DatapathBench {
    private static final int DISKS = 4;
    private static final int AGENT_CORES = 2;
    private static final Rate LINK = Rate.parse("100Gbit/s");

    private final Sandbox sandbox;
    private final Address server;
    private final Address gateway;
    private final Path logs;
    private final List<Path> disks;

    /** One load, straight to the server and then through the agent. */
    record Round(
            FetchLoad load, int agentCores, FetchLoad.Result direct, FetchLoad.Result agent, long residentPeakBytes) {}

    DatapathBench(Sandbox sandbox) {
        this.sandbox = sandbox;
        this.server = sandbox.address();
        this.gateway = sandbox.address();
        this.logs = sandbox.directory("work");
        this.disks = IntStream.range(0, DISKS)
                .mapToObj(disk -> sandbox.bulkDirectory("disk" + disk))
                .toList();
        sandbox.start("server", spark("DatapathServer").arguments(server, logs).arguments(disks.toArray()))
                .awaitListening(server);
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
                            .arguments(load, time.toMillis(), agent.process().pid(), results, server, gateway));
            if (client.process().waitFor() != 0) {
                throw client.failure("failed");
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
                        "host", 0,
                        "topology",
                                SettingsWriter.write(
                                        directory.resolve("topology.yaml"), Topology.uniform(1, 1, 1, LINK, LINK, 1)),
                        "gateway",
                                Map.of(
                                        "services",
                                        List.of(Map.of("port", gateway.port(), "server", server, "listen", gateway))),
                        "framework", Map.of("disks", disks, "logs", List.of(logs)),
                        "status", sandbox.address()));
        Child agent = sandbox.start("agent", Jvm.asShippedAgent("agent", "--config", config));
        agent.awaitListening(gateway);
        return agent;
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
        Process taskset = new ProcessBuilder(
                        "taskset",
                        "-a",
                        "-p",
                        "-c",
                        chosen,
                        Long.toString(process.process().pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (taskset.waitFor() != 0) {
            throw new LabFailure("taskset could not keep the agent to cores " + chosen);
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
