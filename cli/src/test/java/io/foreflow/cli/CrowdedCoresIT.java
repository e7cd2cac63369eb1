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
    private static final int STARTS = 5;

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(value = "the hook and the agent take processor time", withExceptions = AssertionError.class)
    void cachedBlocksComeAsFastAsWithoutForeflow() throws IOException {
        double shares = 0;
        for (int start = 0; start < STARTS; start++) {
            JsonNode round = roundOnNewServers();
            shares += fetchRate(round, "agent") / fetchRate(round, "direct");
        }

        assertThat(shares / STARTS).isGreaterThan(0.97);
    }

    private JsonNode roundOnNewServers() throws IOException {
        List<String> twoCores = List.of("taskset", "--cpu-list", "0,1");
        Ended bench = new FrameworkLab(directory, "spark")
                .foreflowUnder(twoCores, "bench", "datapath", "--load=small", "--each=2s", "--out=" + directory);
        if (bench.status() != 0) {
            // A failed fetch must not pass for the expected failure.
            throw new IllegalStateException(bench.output());
        }
        return Json.MAPPER.readTree(directory.resolve("report.json").toFile()).requiredAt("/rounds/0");
    }

    private static double fetchRate(JsonNode round, String route) {
        return round.required(route).required("fetches_per_second").asDouble();
    }
}
