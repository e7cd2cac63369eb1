package io.foreflow.lab.traces;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.eventlogs.MapStages;
import io.foreflow.eventlogs.SparkHistory;
import io.foreflow.eventlogs.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapStagesTest {
    @Test
    void aShuffleIsNamedOnlyByAStageOfItsApplicationTimeAndSize(@TempDir Path logs) throws IOException {
        EventLog log = new EventLog("etl");
        long seenMillis = log.nowMillis + 9000;
        Files.writeString(logs.resolve("log"), log.shuffle().text());
        MapStages stages = new MapStages(SparkHistory.read(logs, new Window()).applications());

        assertThat(stages.find("etl-1", seenMillis, 390_000_000).map(stage -> stage.id))
                .contains(0);
        assertThat(stages.find("etl-", seenMillis, 400_000_000)).isEmpty();
        assertThat(stages.find("etl-1", seenMillis + 60_000, 400_000_000)).isEmpty();
        assertThat(stages.find("etl-1", seenMillis, 200_000_000)).isEmpty();
    }
}
