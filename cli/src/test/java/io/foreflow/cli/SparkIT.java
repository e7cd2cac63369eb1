package io.foreflow.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real Spark through Foreflow. Every case checks its jobs' answers; only the first is quick. */
class SparkIT {
    private static final String SORT =
            FrameworkLab.SMALL_CLUSTER + "jobs: [{name: sort, maps: 12, reducers: 12, shuffle: 2GB}]";

    private FrameworkLab lab;

    @BeforeEach
    void open(@TempDir Path directory) {
        lab = new FrameworkLab(directory, "spark");
    }

    @Test
    void runsASortASkewedJoinAndFailingTasksSideBySide() throws IOException {
        JsonNode run = lab.demo(lab.scenario(FrameworkLab.SMALL_CLUSTER + """
                jobs:
                  - {name: sort, maps: 6, reducers: 8, shuffle: 500MB}
                  - {name: skewed-join, maps: 3, reducers: 8, shuffle: 300MB, partition_skew: 1}
                  - {name: flaky-and-mostly-empty, maps: 3, reducers: 16, shuffle: 100MB, partition_skew: 5}
                """), "foreflow");
        assertNothingRefetched(run);
        assertThat(run.path("tasks_lost").asInt()).isPositive();
        assertPredictedExactSizes(run);
    }

    @Test
    @Tag("long")
    void predictsPlainJobs() throws IOException {
        JsonNode run = lab.demo(lab.scenario(SORT), "foreflow");
        assertNothingRefetched(run);
        assertPredictedExactSizes(run);
        assertThat(run.path("predicted_precision").asDouble()).isGreaterThan(0.9);
    }

    @Test
    @Tag("long")
    void predictsCoalescedAndSplitPartitions() throws IOException {
        JsonNode run = lab.demo(FrameworkLab.shipped("spark-joins.yaml"), "foreflow");
        assertNothingRefetched(run);
        assertPredictedExactSizes(run);
        assertThat(run.path("predicted_precision").asDouble()).isGreaterThan(0.9);
        assertThat(run.path("predicted_share_beyond_first_requests").asDouble()).isPositive();

        List<JsonNode> served = lab.history("foreflow", "served");
        assertThat(served)
                .as("coalesced partitions were fetched in batches")
                .anyMatch(fetch -> fetch.path("end_partition").asInt()
                        > fetch.path("first_partition").asInt() + 1);
        assertThat(Pattern.compile("Don't have map outputs for shuffle (\\d+)")
                        .matcher(lab.executorLogs())
                        .results()
                        .map(found -> found.group(1))
                        .distinct())
                .as("each join shuffled two sides and its sums, and the grouping once, in the warm-up and again")
                .hasSize(14);
        assertThat(served.stream()
                        .collect(groupingBy(
                                fetch -> List.of(fetch.path("shuffle"), fetch.path("first_partition")),
                                mapping(fetch -> fetch.path("destination"), toSet())))
                        .values())
                .as("a partition was split among hosts")
                .anyMatch(readers -> readers.size() > 1);
    }

    @Test
    @Tag("long")
    @Tag("timed")
    void rerunsNoMapWhenAgentsALeaderAndASpineFail() throws IOException {
        JsonNode run = lab.demo(FrameworkLab.shipped("spark-faults.yaml"), "foreflow");
        assertNothingRefetched(run);
        assertThat(run.path("faults").asInt()).isEqualTo(4);
        assertThat(lab.faultsStruckAmidFetches()).isTrue();
        assertThat(lab.executorLogs().contains("Retrying fetch"))
                .as("a fetch was cut")
                .isFalse();
    }

    @Test
    @Tag("long")
    void letsSparkRecoverFromItsOwnMishaps() throws IOException {
        JsonNode run = lab.demo(FrameworkLab.shipped("spark-mishaps.yaml"), "foreflow", "spark.speculation=true");
        assertThat(run.path("maps_rerun").asInt()).isPositive();
        assertPredictedExactSizes(run);
        assertThat(run.path("predictions_cancelled").asInt()).isPositive();
        assertThat(lab.executorLogs().contains("another attempt succeeded"))
                .as("speculation won")
                .isTrue();
    }

    @Test
    @Tag("long")
    void followsExecutorsThatComeAndGo() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(FrameworkLab.SMALL_CLUSTER
                        + "jobs: [{name: sort, maps: 12, reducers: 12, shuffle: 2GB, submit: 6s}]"),
                "foreflow",
                "spark.dynamicAllocation.enabled=true",
                "spark.dynamicAllocation.initialExecutors=3",
                "spark.dynamicAllocation.executorIdleTimeout=2s",
                // Otherwise idle executors can be released while tasks wait for one host, and then nothing is fetched.
                "spark.locality.wait=0",
                "spark.executor.cores=2");
        assertNothingRefetched(run);
        assertPredictedExactSizes(run);
        assertThat(lab.executorLogs().contains("Starting executor ID 4"))
                .as("executors were replaced")
                .isTrue();
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(
            strings = {
                "spark.shuffle.service.enabled=false",
                "spark.shuffle.useOldFetchProtocol=true",
                "spark.io.encryption.enabled=true",
                "spark.diskStore.subDirectories=10",
                "spark.network.crypto.enabled=true",
                "spark.authenticate.enableSaslEncryption=true"
            })
    void seesFetchesWith(String setting) throws IOException {
        JsonNode run = lab.demo(lab.scenario(SORT), "foreflow", setting);
        assertNothingRefetched(run);
        assertPredictedExactSizes(run);
        assertThat(lab.logs("agent0.status.json")).contains("\"unresolved_blocks\" : 0,");
    }

    @Test
    @Tag("long")
    void streamsBlocksOver200Megabytes() throws IOException {
        JsonNode run = lab.demo(lab.scenario("""
                cluster: {racks: 2, hosts_per_rack: 1, spines: 1, disks_per_host: 1, reduce_slots: 2}
                jobs: [{name: group, maps: 4, reducers: 1, shuffle: 1GB}]
                """), "foreflow");
        assertNothingRefetched(run);
        assertPredictedExactSizes(run);
    }

    @Test
    @Tag("long")
    void givesTheSameTpchAnswersUnderEveryPolicy() throws IOException {
        JsonNode run = lab.demo(FrameworkLab.shipped("spark-tpch.yaml"), "stock,local,foreflow");
        assertNothingRefetched(run);
        assertThat(run.path("jobs").findValuesAsText("name"))
                .filteredOn(name -> name.matches("tpch-q\\d+"))
                .hasSize(22);
    }

    private static void assertPredictedExactSizes(JsonNode run) {
        assertThat(run.path("predicted_sizes_checked").asInt()).isPositive();
        assertThat(run.path("predicted_sizes_wrong").asInt(-1)).isZero();
    }

    private static void assertNothingRefetched(JsonNode run) {
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
    }
}
