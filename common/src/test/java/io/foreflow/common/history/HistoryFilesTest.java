package io.foreflow.common.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
    @Test
    void decisionsFromBeforeAPauseKeepTheirTimeAndTheirOrder(@TempDir Path directory) throws IOException {
        History history = HistoryFiles.open(Optional.of(directory), "agent0");
        long decidedNanos = System.nanoTime() - TimeUnit.HOURS.toNanos(1);
        for (int i = 0; i < 100; i++) {
            history.recordAt(decidedNanos, "epoch_accepted");
        }

        Path file = directory.resolve("agent0." + ProcessHandle.current().pid() + ".jsonl");
        List<Long> stamps = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            stamps.add(Json.MAPPER.readTree(line).path("at_us").asLong());
        }
        long halfAnHourAgo = HistoryFiles.wallMicrosAgo(TimeUnit.MINUTES.toNanos(30));
        assertThat(stamps).hasSize(100).isSorted().doesNotHaveDuplicates().allMatch(stamp -> stamp < halfAnHourAgo);
    }
}
