package io.foreflow.lab.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.lab.report.RunReport.Delivery;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.report.RunReport.Loads;
import io.foreflow.lab.report.RunReport.Placement;
import io.foreflow.lab.report.RunReport.Prediction;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

    @TempDir
    Path directory;

    @Test
    void aNightOfNoTimeShowsNoRatio() {
        publish(run("stock", List.of(new JobSpan("empty", 0, 0, false)), 100));
        assertThat(printed.toString(UTF_8)).doesNotContain("NaN");
    }

    @Test
    void aFailedJobHasNoTimeAndGivesNoShare() {
        Rounds rounds = new Rounds(List.of(
                run("stock", List.of(new JobSpan("sort", 0, 3, true)), 0),
                run("stock", List.of(new JobSpan("sort", 0, 30, false)), 100),
                run("local", List.of(new JobSpan("sort", 0, 20, false)), 100)));
        assertThat(rounds.jobTable()).containsPattern("sort +failed +20.00 s \\(20.00-20.00\\)\n");
    }

    @Test
    void aNewRunRemovesTheLastReportAndNobodyElses() throws IOException {
        publish(run("local", "a", 12, 100));
        assertThat(ReportFiles.begin(directory)).isEmptyDirectory();

        Path mine = Files.writeString(directory.resolve("report.html"), "<title>Sales</title>");
        assertThatThrownBy(() -> ReportFiles.begin(directory))
                .hasMessageContaining("report.html is not from an earlier run");
        assertThat(mine).exists();
    }

    @Test
    void theFileHasEveryPromisedKey() throws IOException {
        assertThat(publish(run("stock", "a", 30, 100), run("foreflow", "a", 12, 100)))
                .isZero();

        JsonNode run = Json.MAPPER
                .readTree(directory.resolve("report.json").toFile())
                .get("runs")
                .get(1);
        assertThat(run.fieldNames())
                .toIterable()
                .contains(
                        "policy",
                        "makespan_s",
                        "bound_s",
                        "job_mean_s",
                        "job_p95_s",
                        "jobs_failed",
                        "maps_rerun",
                        "bytes_expected",
                        "bytes_verified",
                        "fetch_wait_max_s",
                        "predicted_share",
                        "predicted_precision",
                        "placed_share",
                        "standing_plan_share",
                        "fallback_max_ms",
                        "rules_peak",
                        "rule_overflows",
                        "moves",
                        "violations",
                        "emulation_valid");
        assertThat(run.get("makespan_s").asDouble()).isEqualTo(12);
        assertThat(run.get("job_mean_s").asDouble()).isEqualTo(7);
        assertThat(run.get("job_p95_s").asDouble()).isEqualTo(10);
        assertThat(run.get("fallback_max_ms").isNull()).isTrue();
        assertThat(printed.toString(UTF_8)).containsPattern("foreflow +12.0 s +2.50x");
    }

    @Test
    void aRunWhoseSwitchesWaitedForCoresSaysSoOnThePage() throws IOException {
        publish(run("local", List.of(new JobSpan("a", 0, 4, false)), 100, Map.of("core_wait_share", 0.4)));

        assertThat(printed.toString(UTF_8)).contains("this machine, not the model, set the pace");
        assertThat(directory.resolve("report.html")).content(UTF_8).contains("\"slowed\":true");
    }

    @Test
    void aMissingByteFailsTheRun() {
        assertThat(publish(run("local", "a", 12, 99))).isOne();
        assertThat(printed.toString(UTF_8)).contains("local: FAILED: verified 99 of 100 bytes");
    }

    @Test
    void aFailedRunNeitherShowsAGainNorGivesOne() {
        publish(run("stock", "a", 30, 100), run("local", "a", 6, 99), run("foreflow", "a", 12, 100));

        assertThat(printed.toString(UTF_8))
                .containsPattern("local +- +- +- +- ")
                .containsPattern("foreflow +12.0 s +2.50x +- +1.20x");
    }

    @Test
    void repeatedRunsGiveMediansAndKeepEveryRun() throws IOException {
        publish(
                run("stock", "a", 12, 100),
                run("foreflow", "a", 9, 100),
                run("foreflow", "a", 5, 100),
                run("stock", "a", 32, 100),
                run("stock", "a", 10, 100),
                run("foreflow", "a", 7, 100));

        JsonNode report = Json.MAPPER.readTree(directory.resolve("report.json").toFile());
        assertThat(report.get("runs").findValuesAsText("makespan_s")).containsExactly("12.0", "7.0");
        assertThat(report.get("all_runs")).hasSize(6);
        assertThat(report.at("/job_times/3/times_s")).hasToString("[7.0,3.0,5.0]");
        assertThat(report.at("/job_times/3/of_stock").asDouble()).isEqualTo(0.5);
        assertThat(Rounds.order(List.of("a", "b", "c"), 4)).containsExactly("b", "c", "a");
    }

    @Test
    void oneFailedRoundIsNotHiddenByTheMedian() {
        assertThat(publish(run("local", "a", 12, 100), run("local", "a", 3, 99), run("local", "a", 13, 100)))
                .isOne();
        assertThat(printed.toString(UTF_8)).contains("local: FAILED");
    }

    @Test
    void aJobNameCannotEndThePagesScript() throws IOException {
        publish(run("local", "</script><b>", 12, 100));
        assertThat(Files.readString(directory.resolve("report.html")))
                .doesNotContain("<b>")
                .contains("\\u003c/script>");
    }

    private int publish(RunReport... runs) {
        return Comparison.publish(
                "night",
                Optional.empty(),
                List.of(runs),
                Optional.of(directory),
                new PrintStream(printed, true, UTF_8));
    }

    private static RunReport run(String policy, String lastJob, double endS, long bytesVerified) {
        return run(
                policy,
                List.of(new JobSpan("first", 0, 4, false), new JobSpan(lastJob, 2, endS, false)),
                bytesVerified);
    }

    private static RunReport run(String policy, List<JobSpan> jobs, long bytesVerified) {
        return run(policy, jobs, bytesVerified, Map.of());
    }

    private static RunReport run(String policy, List<JobSpan> jobs, long bytesVerified, Map<String, Number> counts) {
        return new RunReport(
                policy,
                10.0,
                jobs,
                new Delivery(100, bytesVerified, 0, 1),
                Prediction.NONE,
                Placement.NONE,
                List.of(),
                true,
                counts,
                Loads.NONE);
    }
}
