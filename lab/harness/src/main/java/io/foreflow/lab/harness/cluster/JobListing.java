package io.foreflow.lab.harness.cluster;

import com.google.protobuf.TextFormat;
import io.foreflow.common.DurableFile;
import io.foreflow.common.Json;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** Stands in for a resource manager, as two files that the controllers poll: tonight's jobs, and earlier nights' runs. */
public final class JobListing {
    private final Path tonight;
    private final Path earlier;
    private List<JobRun> listed = List.of();

    JobListing(Path directory) throws IOException {
        tonight = directory.resolve("applications.json");
        earlier = Files.writeString(directory.resolve("runs.txt"), "");
        write(listed);
    }

    /** Takes every job that has started. */
    public void list(List<JobRun> runs) throws IOException {
        if (!runs.equals(listed)) {
            write(runs);
            listed = runs;
        }
    }

    public void recall(RunLogChange runs) throws IOException {
        DurableFile.write(earlier, TextFormat.printer().printToString(runs));
    }

    /** The controllers' {@code jobs} section. A night began a little while ago, so that none ends during the run. */
    Map<String, Object> settings() {
        LocalTime start = LocalTime.now(ZoneOffset.UTC)
                .minusHours(2)
                .withMinute(0)
                .withSecond(0)
                .withNano(0);
        return Map.of(
                "sources", List.of(tonight.toUri().toString(), earlier.toUri().toString()),
                "nights", Map.of("start", start.toString()));
    }

    /** As YARN lists them. */
    private void write(List<JobRun> runs) throws IOException {
        List<Map<String, Object>> applications = runs.stream()
                .map(run -> Map.<String, Object>of(
                        "id", run.getId(),
                        "name", run.getName(),
                        "startedTime", run.getStartMillis(),
                        "finishedTime", run.getEndMillis(),
                        "finalStatus", run.getFailed() ? "FAILED" : ""))
                .toList();
        DurableFile.write(tonight, Json.MAPPER.writeValueAsString(Map.of("apps", Map.of("app", applications))));
    }
}
