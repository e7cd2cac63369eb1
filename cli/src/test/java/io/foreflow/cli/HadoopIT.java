package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real Hadoop through Foreflow. Every case validates its sort; only the first is quick. */
class HadoopIT {
    private static final String CLUSTER = """
            scale: 48
            cluster: {racks: 2, hosts_per_rack: 1, spines: 1, disks_per_host: 2, reduce_slots: 3}
            """;
    private static final String SHUFFLE_LOG = "syslog.shuffle";
    private static final Pattern FETCH_FROM_HOST_1 =
            Pattern.compile("(?m)^(\\S+ \\S+) .* rack1-host0:\\d+ freed by \\S+ in (\\d+)ms");

    private FrameworkLab lab;

    @BeforeEach
    void open(@TempDir Path directory) {
        lab = new FrameworkLab(directory, "hadoop");
    }

    @Test
    void sortsCompressedOutputOverKeptConnections() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(CLUSTER + "jobs: [{name: sort, maps: 4, reducers: 2, shuffle: 500MB}]"),
                "foreflow",
                "mapreduce.map.output.compress=true",
                "mapreduce.shuffle.connection-keep-alive.enable=true");
        assertNothingFailed(run);
        assertThat(run.path("bytes_verified").asLong()).isLessThan(400_000_000);
        assertUnderstood(4 * 2);
    }

    @Test
    @Tag("long")
    void predictsForReducersThatStartBeforeTheMapsEnd() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(CLUSTER + """
                        framework: {slowstart: 0.05}
                        jobs: [{name: sort, maps: 16, reducers: 2, shuffle: 3GB}]
                        """),
                "foreflow",
                "yarn.app.mapreduce.am.job.reduce.rampup.limit=0.8",
                "mapreduce.shuffle.connection-keep-alive.enable=true",
                "mapreduce.task.io.sort.mb=1");
        assertNothingFailed(run);
        assertThat(lab.logs(SHUFFLE_LOG)).as("maps arrived a few at a time").doesNotContain("Got 16 new");
        assertThat(lab.logs("syslog")).as("maps merged several spills").contains("Finished spill 2");
        assertThat(run.path("predicted_share").asDouble()).isGreaterThan(0.95);
        assertThat(run.path("predicted_precision").asDouble()).isGreaterThan(0.9);
    }

    @Test
    @Tag("long")
    void servesReducersThatAbandonTheirRepliesForLackOfMemory() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(CLUSTER + "jobs: [{name: sort, maps: 12, reducers: 4, shuffle: 2GB}]"),
                "foreflow",
                "mapreduce.reduce.memory.totalbytes=3000000",
                "mapreduce.reduce.shuffle.memory.limit.percent=0.5");
        assertNothingFailed(run);
        assertThat(lab.logs(SHUFFLE_LOG)).contains("MergeManager returned status WAIT");
        assertThat(run.path("predicted_share").asDouble()).isGreaterThan(0.95);
        assertThat(run.path("predicted_precision").asDouble()).isGreaterThan(0.9);
    }

    @Test
    @Tag("long")
    void seesAnEncryptedShuffle() throws IOException, InterruptedException {
        String keys = lab.directory().resolve("keys.p12").toString();
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        assertThat(new ProcessBuilder(
                                keytool,
                                "-genkeypair",
                                "-keyalg",
                                "RSA",
                                "-dname",
                                "CN=lab",
                                "-storepass",
                                "secret",
                                "-keystore",
                                keys)
                        .start()
                        .waitFor())
                .isZero();

        // The lab writes every setting into every site file, so any of them can stand for Hadoop's files of keys.
        JsonNode run = lab.demo(
                lab.scenario(CLUSTER + "jobs: [{name: sort, maps: 4, reducers: 2, shuffle: 500MB}]"),
                "foreflow",
                "mapreduce.shuffle.ssl.enabled=true",
                "hadoop.ssl.hostname.verifier=ALLOW_ALL",
                "hadoop.ssl.server.conf=core-site.xml",
                "hadoop.ssl.client.conf=core-site.xml",
                "ssl.server.keystore.location=" + keys,
                "ssl.server.keystore.password=secret",
                "ssl.client.truststore.location=" + keys,
                "ssl.client.truststore.password=secret");

        assertNothingFailed(run);
        assertUnderstood(4 * 2);
    }

    @Test
    @Tag("long")
    void rerunsNoMapWhenAgentsControllersAndSwitchesFail() throws IOException {
        JsonNode run = lab.demo(FrameworkLab.shipped("hadoop-faults.yaml"), "foreflow");
        assertThat(run.path("faults").asInt()).isEqualTo(7);
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
        assertThat(run.path("tasks_lost").asInt(-1)).isZero();
        // A reducer does not notice an agent's death, so only the times show that the two met.
        long killedMillis = lab.history("foreflow", "fault_began").stream()
                        .filter(fault -> fault.path("nodes").toString().contains("agent1"))
                        .mapToLong(fault -> fault.path("at_us").asLong())
                        .min()
                        .orElseThrow()
                / 1000;
        assertThat(FETCH_FROM_HOST_1.matcher(lab.logs(SHUFFLE_LOG)).results())
                .as("the agent's death struck a running fetch")
                .anyMatch(fetch -> {
                    long endMillis = LocalDateTime.parse(
                                    fetch.group(1).replace(' ', 'T').replace(',', '.'))
                            .atZone(ZoneId.systemDefault())
                            .toInstant()
                            .toEpochMilli();
                    return endMillis - Long.parseLong(fetch.group(2)) < killedMillis && killedMillis < endMillis;
                });
    }

    @Test
    @Tag("long")
    void keepsAClusterUpForAJobOfTheUsersOwn() throws IOException {
        Path scenario = lab.scenario(CLUSTER + "jobs: [{name: unused, maps: 1, reducers: 1, shuffle: 1MB}]");
        Path state = lab.directory().resolve("state");
        Path result = lab.directory().resolve("result");
        FrameworkLab.Ended up = lab.foreflow("up", scenario, "--framework", "hadoop", "--state", state);
        Matcher script = Pattern.compile("(\\S+)/hadoop/hadoop-jar").matcher(up.output());
        try {
            assertThat(script.find()).as(up.output()).isTrue();
            new ProcessBuilder(
                            script.group(),
                            Jvm.jarOf("lab/workloads/hadoop").toString(),
                            "io.foreflow.lab.hadoop.Sort",
                            "own",
                            "1",
                            "5000000",
                            "rack0-host0,rack1-host0",
                            "0.3,0.7",
                            lab.directory().resolve("sorted").toString(),
                            result.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(lab.directory().resolve("job.log").toFile())
                    .start()
                    .onExit()
                    .join();
            assertThat(result).content().contains("problem=\n");
            assertThat(lab.foreflow("status", "--state", state).output()).doesNotContain(" 0 fetches");
        } finally {
            assertThat(lab.foreflow("down", "--state", state).status()).isZero();
        }
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(command -> command.contains(script.group(1)));
    }

    /** What is predicted depends on leases, which lapse on a crowded machine. What is understood does not. */
    private void assertUnderstood(int blocks) throws IOException {
        int completed = 0;
        for (String agent : List.of("agent0", "agent1")) {
            JsonNode status = statusOf(agent);
            assertThat(status.at("/sight/unresolved_blocks").asInt(-1)).isZero();
            completed += status.path("fetches_completed").asInt();
        }
        assertThat(completed).isEqualTo(blocks);
    }

    private JsonNode statusOf(String agent) throws IOException {
        return Json.MAPPER.readTree(lab.directory()
                .resolve("foreflow/logs/" + agent + ".status.json")
                .toFile());
    }

    private static void assertNothingFailed(JsonNode run) {
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("tasks_lost").asInt(-1)).isZero();
    }
}
