package io.foreflow.eventlogs;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class EstimateTest {
    private static final long GB = 1_000_000_000;

    private final List<String> events =
            new ArrayList<>(List.of("{\"Event\":\"SparkListenerApplicationStart\",\"App Name\":\"etl\"}"));

    private long localBytes;

    @ParameterizedTest
    @CsvSource({
        "100000, 50, 50, 0, 'Worth a trial.* 2.0 times as fast'",
        "10000, 50, 50, 0, Probably not",
        "100000, 2, 95, 0, 'No\\.'",
        "50000000, 50, 50, 0, Probably not",
        "100000, 2, 48, 9, 'Perhaps.* at most 2.0 times'",
        "100000, 2, 48, 0, 'No\\.'"
    })
    void answersByWhatTasksWaitedFor(
            long blockBytes, long waitS, long processorS, long inputGb, String answer, @TempDir Path logs)
            throws IOException {
        stage("q", blockBytes, waitS, processorS, inputGb * GB);

        assertThat(estimate(logs).lines()).last().asString().containsPattern("^" + answer);
    }

    @Test
    void countsTheBlocksOfTheTasksOwnHostAsWaitsToo(@TempDir Path logs) throws IOException {
        localBytes = GB;
        stage("q", 100_000, 45, 10, 0);

        assertThat(estimate(logs)).contains("90% went on waiting", "10.0 times as fast");
    }

    @Test
    void namesTheThreeWorstStagesByTheirQueries(@TempDir Path logs) throws IOException {
        stage("mild", 100_000, 30, 10, 0);
        stage("select *\n  from größe\u001b[2J", 50_000, 80, 10, 0);
        stage("x".repeat(5000), 100_000, 60, 10, 0);
        stage("", 100_000, 40, 10, 0);

        assertThat(estimate(logs))
                .containsSubsequence(
                        "80 s for blocks of 50 kB: etl", "select * from größe", "xxx...", "collect at Job.scala:7")
                .doesNotContain("mild", "\u001b")
                .hasSizeLessThan(1200);
    }

    @Test
    void addsUpTheTasksOfALogThatHasNoTotals(@TempDir Path logs) throws IOException {
        stage("q", 100_000, 0, 100, 0);
        events.set(2, """
                {"Event":"SparkListenerTaskEnd","Stage ID":1,"Task End Reason":{"Reason":"Success"},\
                "Task Info":{"Host":"h","Index":0,"Finish Time":1700000100000},\
                "Task Metrics":{"Executor Run Time":100000,"Shuffle Write Metrics":{"Shuffle Bytes Written":0},\
                "Shuffle Read Metrics":{"Fetch Wait Time":60000,"Remote Bytes Read":9000,"Local Bytes Read":0}}}""");

        assertThat(estimate(logs)).contains("60% went on waiting");
    }

    @Test
    void saysWhatItLeftOut(@TempDir Path logs) throws IOException {
        stage("q", 100_000, 50, 50, 0);
        Files.writeString(logs.resolve("notes.txt"), "not a log\n");

        assertThat(estimate(logs)).contains("notes.txt", "left out", "Worth a trial");
        assertThat(estimate(logs, "--from=2030-01-01"))
                .contains("no task has run between")
                .doesNotContain("No.");
    }

    /** Its tasks take 100 s, and fetch 1 GB. */
    private void stage(String query, long blockBytes, long waitS, long processorS, long inputBytes) throws IOException {
        Map<String, Long> totals = Map.of(
                "executorRunTime",
                100_000L,
                "executorCpuTime",
                processorS * 1_000_000_000,
                "shuffle.read.fetchWaitTime",
                waitS * 1000,
                "shuffle.read.remoteBytesRead",
                GB,
                "shuffle.read.remoteBlocksFetched",
                GB / blockBytes,
                "shuffle.read.localBytesRead",
                localBytes,
                "input.bytesRead",
                inputBytes);
        Map<String, Object> info = Map.of(
                "Stage ID",
                events.size(),
                "Stage Name",
                "collect at Job.scala:7",
                "Number of Tasks",
                4,
                "Submission Time",
                1_700_000_000_000L,
                "RDD Info",
                List.of(Map.of("RDD ID", 0, "Parent IDs", List.of())),
                "Accumulables",
                totals.entrySet().stream()
                        .map(total -> Map.of("Name", "internal.metrics." + total.getKey(), "Value", total.getValue()))
                        .toList());
        for (String event : List.of("SparkListenerStageSubmitted", "SparkListenerStageCompleted")) {
            events.add(Json.MAPPER.writeValueAsString(
                    Map.of("Event", event, "Stage Info", info, "Properties", Map.of("spark.job.description", query))));
        }
    }

    private String estimate(Path logs, String... options) throws IOException {
        Files.write(logs.resolve("app-1"), events);
        StringWriter said = new StringWriter();
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.add(logs.toString());
        new CommandLine(new EstimateCommand())
                .setOut(new PrintWriter(said))
                .setErr(new PrintWriter(said))
                .execute(arguments.toArray(String[]::new));
        return said.toString();
    }
}
