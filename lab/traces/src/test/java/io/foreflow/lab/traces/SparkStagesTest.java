package io.foreflow.lab.traces;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.foreflow.common.settings.Share;
import io.foreflow.eventlogs.Window;
import io.foreflow.lab.scenario.Observed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which maps each reader gets, and what they cost. */
class SparkStagesTest {
    private static final Map<Integer, List<Integer>> SOURCE = Map.of(1, List.of(0), 0, List.of());

    private final EventLog log = new EventLog("a");

    @TempDir
    Path directory;

    @Test
    void mapsWhoseOutputIsReusedRunOnce() throws IOException {
        log.shuffle().stage(3, 2, Map.of(2, List.of(1)), 2).tasks(2, 5, 200_000_000, 0);

        assertThat(imported().jobs())
                .extracting(job -> job.maps().compute(), TracedJob::after)
                .containsExactly(tuple(ofSeconds(10), List.of()), tuple(ZERO, List.of("a stage 1")));
    }

    @Test
    void eachReaderOfAnRddThatIsShuffledTwiceHasItsOwnMaps() throws IOException {
        log.shuffle();
        log.stage(2, 4, SOURCE).tasks(4, 50, 0, 7);
        // As under adaptive execution, the parents that the readers name never ran.
        log.stage(4, 2, Map.of(3, List.of(1)), 3).tasks(2, 1, 14, 0);
        log.stage(6, 2, Map.of(2, List.of(1)), 5).tasks(2, 1, 200_000_000, 0);

        assertThat(imported().jobs())
                .extracting(
                        job -> job.maps().weights().get(0), job -> job.maps().compute())
                .containsExactly(
                        tuple(100_000_000L, ofSeconds(10)), tuple(7L, ofSeconds(50)), tuple(100_000_000L, ZERO));
    }

    @Test
    void aShuffleBehindACachedRddIsNotReadAgain() throws IOException {
        log.cachedRdd = 2;
        log.shuffle();
        log.stage(3, 3, Map.of(5, List.of())).tasks(3, 1, 0, 10);
        log.stage(4, 2, Map.of(6, List.of(2, 5), 2, List.of(1)), 2, 3).tasks(2, 1, 15, 0);

        assertThat(imported().jobs()).extracting(job -> job.maps().tasks()).containsExactly(4, 3);
    }

    @Test
    void aRetryThatNumbersItsTasksAfreshCountsEveryPartitionOnce() throws IOException {
        log.namesPartitions = false;
        log.stage(0, 4, SOURCE).tasks(4, 10, 0, 150);
        log.stage(1, 6, Map.of(2, List.of(1)), 0).tasks(3, 5, 100, 0);
        log.stage(1, 3, Map.of(2, List.of(1)), 0).tasks(3, 5, 100, 0);

        TracedNight night = imported();
        assertThat(night.jobs())
                .extracting(job -> job.reducers().tasks(), TracedJob::shuffleBytes)
                .containsExactly(tuple(6, 600L));
        assertThat(night.warnings()).isEmpty();
    }

    @Test
    void localReadsAndMissingTasksAreNamed() throws IOException {
        log.readsLocally = true;
        log.shuffle().lines.remove(3 + 1);

        assertThat(imported().toYaml(directory)).contains("mostly local blocks", "never succeeded");
    }

    @Test
    void theRealSpanAndFetchWaitAreKept() throws IOException {
        log.waitMillis = 2500;
        log.shuffle();

        assertThat(imported().observed()).contains(new Observed(ofSeconds(15), new Share(0.1)));
    }

    private TracedNight imported() throws IOException {
        return ImportCommand.read(Files.writeString(directory.resolve("log"), log.text()), new Window());
    }
}
