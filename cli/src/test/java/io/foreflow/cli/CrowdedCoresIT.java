package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.cli.FrameworkLab.Ended;
import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the hook and the agent cost work that is limited by its cores, and not by its disks. */
@Tag("long")
@EnabledIfSystemProperty(
        named = "idle",
        matches = "true",
        disabledReason = "it needs cores 0 and 1 to itself; say so with -Didle=true")
class CrowdedCoresIT {
    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(value = "the hook and the agent take processor time", withExceptions = AssertionError.class)
    void cachedBlocksComeAsFastAsWithoutForeflow() throws IOException {
        Ended bench = new FrameworkLab(directory, "spark")
                .foreflowUnder(
                        List.of("taskset", "--cpu-list", "0,1"),
                        "bench",
                        "datapath",
                        "--load=small",
                        "--each=2s",
                        "--repeat=3",
                        "--out=" + directory);
        if (bench.status() != 0) {
            // A failed fetch must not pass for the expected failure.
            throw new IllegalStateException(bench.output());
        }
        JsonNode rounds =
                Json.MAPPER.readTree(directory.resolve("report.json").toFile()).required("rounds");

        assertThat(fetchRate(rounds, "agent") / fetchRate(rounds, "direct")).isGreaterThan(0.97);
    }

    private static double fetchRate(JsonNode rounds, String route) {
        return rounds.valueStream()
                .mapToDouble(round ->
                        round.required(route).required("fetches_per_second").asDouble())
                .sum();
    }
}
