package io.foreflow.cli;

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

/** Real Spark on real YARN through Foreflow, always with authentication. Every case checks its jobs' answers. */
@Tag("long")
class YarnIT {
    private FrameworkLab lab;

    @BeforeEach
    void open(@TempDir Path directory) {
        lab = new FrameworkLab(directory, "yarn");
    }

    @Test
    void servesSqlWhoseExecutorsComeAndGoBesideMapReduce() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(FrameworkLab.SMALL_CLUSTER + """
                        jobs:
                          - {name: pipeline, maps: 6, reducers: 200, shuffle: 1GB, submit: 8s}
                          - {name: mapreduce-sort, maps: 3, reducers: 3, shuffle: 500MB, submit: 8s}
                        """),
                "foreflow",
                "spark.dynamicAllocation.enabled=true",
                "spark.dynamicAllocation.executorIdleTimeout=5s");
        assertAllManaged(run);
        assertThat(lab.executorLogs().contains("Starting executor ID 4"))
                .as("executors were replaced")
                .isTrue();
        assertThat(lab.logs("spark-driver.log")).contains("authentication enabled");
        List<String> predicted = lab.history("foreflow", "served").stream()
                .filter(fetch -> fetch.path("predicted").asBoolean())
                .map(fetch -> fetch.path("shuffle").asText())
                .distinct()
                .toList();
        assertThat(predicted).anyMatch(shuffle -> shuffle.startsWith("job_"));
        assertThat(predicted)
                .filteredOn(shuffle -> shuffle.startsWith("application_"))
                .as("the shuffles of the join, the window and the sort")
                .hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void managesTheOrdinaryFetchesOfAPushBasedShuffle() throws IOException {
        JsonNode run = lab.demo(
                lab.scenario(FrameworkLab.SMALL_CLUSTER
                        + "jobs: [{name: skewed-join, maps: 6, reducers: 24, shuffle: 1GB, partition_skew: 1}]"),
                "foreflow",
                "spark.shuffle.push.enabled=true",
                "spark.serializer=org.apache.spark.serializer.KryoSerializer",
                "spark.shuffle.push.mergersMinStaticThreshold=2",
                "spark.shuffle.push.maxBlockSizeToPush=64k",
                "spark.shuffle.push.minShuffleSizeToWait=1k");
        assertAllManaged(run);
        assertThat(Pattern.compile("[1-9]\\d* \\([^)]*\\) push-merged-local")
                        .matcher(lab.executorLogs())
                        .find())
                .as("blocks were pushed and merged")
                .isTrue();
        assertThat(lab.history("foreflow", "served")).isNotEmpty();
    }

    private void assertAllManaged(JsonNode run) throws IOException {
        assertThat(run.path("fetches_failed").asInt(-1)).isZero();
        assertThat(run.path("maps_rerun").asInt(-1)).isZero();
        assertThat(run.path("predicted_sizes_wrong").asInt(-1)).isZero();
        for (int host = 0; host < 3; host++) {
            assertThat(lab.logs("agent" + host + ".status.json")).contains("\"unresolved_blocks\" : 0,");
        }
    }
}
