package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.status.StatusClient;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real controller follows a night that goes well until a job fails, hours before the deadline. Times are in minutes from the
 * test's start.
 */
class NightAlertsIT {
    static final List<String> ALERTS = List.of("ForeflowDeadlineAtRisk", "ForeflowJobFailed", "ForeflowNightLate");

    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int DAY = 24 * 60;
    private static final int DEADLINE = 210;

    private final Instant start = Instant.now().truncatedTo(ChronoUnit.MINUTES);
    private final Map<String, Map<String, Object>> applications = new LinkedHashMap<>();

    @AutoClose
    private final Sandbox sandbox = Sandbox.open(0);

    @AutoClose
    private final StatusClient client = new StatusClient(Network.PLAIN);

    @TempDir
    private Path directory;

    private ShippedController controller;

    @BeforeEach
    void startControllerInAHealthyNight() throws IOException {
        for (int back = 3; back > 0; back--) {
            int day = -back * DAY;
            list("load" + back, "load", "SUCCEEDED", day - 180, day - 120 + back);
            list("enrich" + back, "enrich", "SUCCEEDED", day - 120 + back, day + 60);
            list("report" + back, "report", "SUCCEEDED", day + 60, day + 120);
        }
        list("load0", "load", "SUCCEEDED", -180, -118);
        list("enrich0", "enrich", "RUNNING", -118, 0);
        controller = new ShippedController(
                sandbox, Topology.uniform(1, 2, 1, Rate.parse("10Gbit/s"), Rate.parse("10Gbit/s"), 100), """
                jobs: {sources: ["%s"], nights: {start: "%s"}, deadline: "%s"}
                planner: {jobs: [{match: report, deadline: "%3$s"}]}
                """.formatted(
                                directory.resolve("apps.json").toUri(), timeOfDay(-360), timeOfDay(DEADLINE)));
        awaitMetrics("foreflow_forecast_critical_job{name=\"enrich\",state=\"running\"} 1");
    }

    @Test
    void commandsAndMetricsFollowAFailureItsRetryAndANewDeadline() throws Exception {
        assertThat(foreflow(0, "forecast")).contains("That is 1:30:00 before the night's deadline");
        assertThat(Json.MAPPER.readTree(foreflow(0, "jobs", "--json")).findValuesAsText("name"))
                .containsExactly("load", "enrich", "report");

        list("enrich0", "enrich", "FAILED", -118, -1);
        awaitMetrics(
                "foreflow_forecast_job_failed{id=\"enrich0\",name=\"enrich\"} 1",
                "foreflow_forecast_job_overrun_seconds{name=\"report\"}");
        assertThat(foreflow(4, "forecast")).containsPattern("LATE: That is 0:..:.. after the night's deadline");
        assertThat(Json.MAPPER
                        .readTree(foreflow(4, "forecast", "--json"))
                        .at("/failed/0/id")
                        .asText())
                .isEqualTo("enrich0");

        list("again", "enrich", "RUNNING", 0, 0);
        moveDeadline(250);
        awaitMetrics(
                "foreflow_forecast_critical_job{name=\"enrich\",state=\"running\"} 1",
                "foreflow_forecast_night_overrun_seconds -");
        assertThat(foreflow(3, "forecast")).contains("AT RISK: That is", "the range goes beyond it");
        assertThat(metrics()).doesNotContain("foreflow_forecast_job_failed{");

        list("again", "enrich", "SUCCEEDED", 0, 178);
        list("report0", "report", "SUCCEEDED", 178, 238);
        moveDeadline(DEADLINE);
        await().atMost(PATIENCE).untilAsserted(() -> assertThat(foreflow(0, "night"))
                .contains("LATE: The night's last job ended 0:28:00 after the deadline", "It was 1:58:00 late:")
                .containsPattern("1:58:00 +100% +Retries, most of all in enrich \\(again\\)"));
        assertThat(Json.MAPPER
                        .readTree(foreflow(0, "night", "--json"))
                        .at("/lateness/causes/0/kind")
                        .asText())
                .isEqualTo("RETRY");
    }

    @Test
    void livePageShowsTheDeadlineTheChainAndAFailedJob() throws IOException {
        try (Browser browser = new Browser()) {
            browser.open("http://" + controller.status);
            browser.awaitText("is the deadline, with", "to spare\n", "On the critical path", "enrich", "report");

            list("enrich0", "enrich", "FAILED", -118, -1);
            browser.awaitText(
                    "the night is expected to miss it by", "enrich has failed, as enrich0", "report is due at");
            browser.assertWellFormed("late-night");
        }
    }

    @Test
    @Tag("long")
    void alertsFireHoursBeforeTheDeadlineAndNotWhileTheNightIsHealthy() throws IOException {
        try (Prometheus prometheus = new Prometheus(
                sandbox,
                directory,
                List.of(controller.status),
                shipped -> shipped.replaceAll("(?s)scheme: https.*static_configs", "static_configs"))) {
            await().atMost(PATIENCE).ignoreExceptions().until(() -> !prometheus
                    .query("foreflow_forecast_night_overrun_seconds < 0")
                    .isEmpty());
            // Rules that Prometheus evaluates before its first scrape see no leader, until their next turn.
            await().atMost(PATIENCE).until(() -> prometheus.alerts().stream()
                    .noneMatch(alert -> alert.toString().contains("ForeflowNoLeader")));
            await().during(Duration.ofSeconds(90))
                    .atMost(PATIENCE)
                    .failFast(() -> assertThat(prometheus.alerts()).isEmpty())
                    .until(() -> true);

            list("enrich0", "enrich", "FAILED", -118, -1);
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(prometheus.firing()).isEqualTo(ALERTS));
            assertThat(prometheus.alerts().toString())
                    .contains(
                            "report is not expected to meet",
                            "enrich has failed, as enrich0",
                            "It waits for enrich, which is failed. 'foreflow");
            JsonNode dashboard = Json.MAPPER.readTree(
                    Prometheus.SHIPPED.resolveSibling("grafana/foreflow.json").toFile());
            assertThat(dashboard.findValuesAsText("expr").stream().filter(query -> query.contains("_forecast_")))
                    .isNotEmpty()
                    .allSatisfy(query -> assertThat(
                                    prometheus.query(query).at("/0/value/1").asDouble())
                            .as(query)
                            .isPositive());

            list("again", "enrich", "RUNNING", 0, 0);
            await().atMost(PATIENCE).untilAsserted(() -> assertThat(prometheus.firing())
                    .containsExactly("ForeflowDeadlineAtRisk", "ForeflowNightLate"));
            moveDeadline(250);
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(prometheus.alerts()).isEmpty());
        }
    }

    /** As YARN lists an application. */
    private void list(String id, String name, String status, int startMinute, int endMinute) throws IOException {
        boolean isRunning = status.equals("RUNNING");
        applications.put(
                id,
                Map.of(
                        "id",
                        id,
                        "name",
                        name,
                        "startedTime",
                        at(startMinute).toEpochMilli(),
                        "finishedTime",
                        isRunning ? 0 : at(endMinute).toEpochMilli(),
                        "finalStatus",
                        isRunning ? "UNDEFINED" : status));
        replace(
                directory.resolve("apps.json"),
                Json.MAPPER.writeValueAsString(Map.of("apps", Map.of("app", applications.values()))));
    }

    private void moveDeadline(int minute) throws IOException {
        replace(
                controller.settings,
                Files.readString(controller.settings)
                        .replaceAll("deadline: \"[^\"]*", "deadline: \"" + timeOfDay(minute)));
    }

    private static void replace(Path file, String text) throws IOException {
        Files.move(Files.writeString(file.resolveSibling("next"), text), file, StandardCopyOption.ATOMIC_MOVE);
    }

    private Instant at(int minute) {
        return start.plus(Duration.ofMinutes(minute));
    }

    private LocalTime timeOfDay(int minute) {
        return LocalTime.ofInstant(at(minute), ZoneOffset.UTC);
    }

    private String metrics() {
        return client.get(controller.status, "/metrics").join().body();
    }

    private void awaitMetrics(String... series) {
        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> assertThat(metrics())
                .contains(series));
    }

    private String foreflow(int status, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                Jvm.classPathOf("cli"),
                Main.class.getName());
        command.command().addAll(List.of(arguments));
        command.command().add("--controllers=" + controller.status);
        Path output = directory.resolve("output.txt");
        int ended = command.redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor();
        assertThat(ended).as(Files.readString(output)).isEqualTo(status);
        return Files.readString(output);
    }
}
