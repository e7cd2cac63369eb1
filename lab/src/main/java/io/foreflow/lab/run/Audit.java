package io.foreflow.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.core.Json;
import io.foreflow.lab.cluster.Figures.Findings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/** What a finished run's history says about it. */
public final class Audit {
    private Audit() {}

    /** Adds to what the workload found. */
    public static Findings of(Path history, Findings workload) throws IOException {
        OptionalDouble fallbackMillis = new Fallback(read(history, Fallback.EVENTS)).maxMillis();
        return new Findings(
                fallbackMillis.isPresent() ? fallbackMillis.getAsDouble() : null,
                workload.violations(),
                workload.counts());
    }

    private static List<JsonNode> read(Path history, List<String> names) throws IOException {
        List<JsonNode> events = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(history, "*.jsonl")) {
            for (Path file : files) {
                for (String line : Files.readAllLines(file)) {
                    if (line.endsWith("}") && names.stream().anyMatch(line::contains)) {
                        events.add(Json.MAPPER.readTree(line));
                    }
                }
            }
        }
        return events;
    }
}
