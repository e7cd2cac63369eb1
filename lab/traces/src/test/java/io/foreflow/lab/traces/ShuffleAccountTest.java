package io.foreflow.lab.traces;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.foreflow.eventlogs.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Every byte that a log shows is imported, or named as left out. */
class ShuffleAccountTest {
    private static final long BYTES = 400_000_000;

    private final EventLog log = new EventLog("a");
    private final long startMillis = log.nowMillis;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"server", "server.inprogress"})
    void aWindowTakesWhatAnOlderServerRanInIt(String file) throws IOException {
        for (int hour : List.of(0, 25, 26, 50)) {
            log.nowMillis = startMillis + ofHours(hour).toMillis();
            query(hour);
        }
        EventLog batch = new EventLog("batch");
        batch.nowMillis += ofHours(24).toMillis();
        write(file, log);
        write("batch", batch.shuffle());

        TracedNight night = imported(window(24, 32));
        assertThat(night.jobs())
                .extracting(TracedJob::name, TracedJob::submit)
                .containsExactlyInAnyOrder(
                        tuple("batch stage 1", ZERO), tuple("a stage 51", ofHours(1)), tuple("a stage 53", ZERO));
        assertThat(night.summary()).contains("Imported 1.2 GB of the 2 GB", "800 MB outside --from and --until");
    }

    @Test
    void mapsThatRanBeforeTheWindowTakeNoTimeInIt() throws IOException {
        log.stage(0, 4, Map.of(1, List.of())).tasks(4, 10, 0, BYTES / 4);
        log.nowMillis += ofHours(25).toMillis();
        write("a", log.stage(1, 2, Map.of(2, List.of(1)), 0).tasks(2, 5, BYTES / 2, 0));

        assertThat(imported(window(24, 32)).jobs())
                .extracting(TracedJob::shuffleBytes, TracedJob::submit, job -> job.maps()
                        .compute())
                .containsExactly(tuple(BYTES, ZERO, ZERO));
    }

    @Test
    void whatRunsOnAfterTheWindowIsKeptAndNamed() throws IOException {
        query(0);
        log.nowMillis += ofHours(50).toMillis();
        query(1);
        write("a", log);

        TracedNight night = imported(window(0, 8));
        assertThat(night.jobs()).hasSize(2);
        assertThat(night.warnings()).singleElement().asString().contains("after --until", "(400 MB): 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TaskEnd", "\"Index\":1", "StageSubmitted"})
    void stagesThatLackEventsAreMadeFromTheirTotals(String dropped) throws IOException {
        query(0);
        log.lines.removeIf(line -> line.contains(dropped));
        write("a", log);

        TracedNight night = imported();
        assertThat(night.jobs())
                .extracting(
                        TracedJob::shuffleBytes,
                        job -> job.maps().tasks(),
                        job -> job.maps().compute(),
                        job -> job.reducers().weights())
                .containsExactly(tuple(BYTES, 4, ofSeconds(10), List.of(BYTES / 2, BYTES / 2)));
        assertThat(night.warnings()).singleElement().asString().contains("lack events of tasks", ": 0, 1.");
        assertThat(night.account().leftOutBytes()).isZero();
    }

    @Test
    void stagesWithNeitherAreNamed() throws IOException {
        log.shuffle().lines.removeIf(line -> line.contains("TaskEnd"));
        write("a", log);
        assertThatThrownBy(() -> imported().toYaml(directory)).hasMessageContaining("no shuffle that can be imported");

        EventLog bare = new EventLog("bare");
        bare.lines.add("{\"Event\":\"SparkListenerJobStart\",\"Stage IDs\":[0,1]}");
        write("bare", bare);
        write("b", new EventLog("b").shuffle());
        assertThat(imported().warnings())
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("/a: ", "neither tasks nor totals", ": 0, 1."),
                        warning -> assertThat(warning).contains("/bare: ", "no event of a stage"));
    }

    @Test
    void aShuffleThatNothingReadsIsNamed() throws IOException {
        write("a", log.shuffle().stage(2, 4, Map.of(7, List.of())).tasks(4, 10, 0, BYTES));

        assertThat(imported().warnings())
                .singleElement()
                .asString()
                .contains("no stage in the log reads", "(1.6 GB): 2");
    }

    @Test
    void theSummaryGivesEachReason() throws IOException {
        query(0);
        query(1);
        log.tasks(1, 5, 7_000_000, 0);
        log.stage(9, 1, Map.of(99, List.of(98))).tasks(1, 1, 5_000_000, 0);
        write("a", log);
        write("b.inprogress", new EventLog("b").shuffle());
        Files.writeString(directory.resolve("notes"), "March");

        assertThat(imported().largest(1).summary())
                .contains(
                        "Imported 400 MB of the 1.21 GB",
                        "400 MB in logs that are not finished",
                        "5 MB read from maps that are not in the log",
                        "7 MB read by tasks that failed or ran twice",
                        "400 MB not among the --largest",
                        "Not counted: 1 file(s)");
    }

    /** Spark counts each stage twice, by task and in total, and either is enough. */
    @Test
    void theBytesAddUpWhateverIsDroppedOrChosen() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            log.lines.subList(3, log.lines.size()).clear();
            for (int hour = 0; hour < 6; hour++) {
                log.nowMillis = startMillis + ofHours(hour).toMillis();
                query(hour);
            }
            String spared = random.nextBoolean() ? "TaskEnd" : "StageCompleted";
            log.lines.subList(3, log.lines.size()).removeIf(line -> !line.contains(spared) && random.nextInt(4) == 0);
            write("a", log);

            TracedNight night = imported(window(random.nextInt(2), 6)).largest(1 + random.nextInt(6));
            assertThat(night.jobs().stream().mapToLong(TracedJob::shuffleBytes).sum()
                            + night.account().leftOutBytes())
                    .as("seed %d", seed)
                    .isEqualTo(6 * BYTES);
        }
    }

    private void query(int number) {
        int rdd = 2 * number + 1;
        log.stage(2 * number, 4, Map.of(rdd, List.of()))
                .tasks(4, 10, 0, BYTES / 4)
                .completed(40, 0, BYTES);
        log.stage(2 * number + 1, 2, Map.of(rdd + 1, List.of(rdd)), 2 * number)
                .tasks(2, 5, BYTES / 2, 0)
                .completed(10, BYTES, 0);
    }

    private String[] window(int fromHour, int untilHour) {
        Instant start = Instant.ofEpochMilli(startMillis);
        return new String[] {"--from=" + start.plus(ofHours(fromHour)), "--until=" + start.plus(ofHours(untilHour))};
    }

    private void write(String name, EventLog events) throws IOException {
        Files.writeString(directory.resolve(name), events.text());
    }

    private TracedNight imported(String... options) {
        return ImportCommand.read(directory, CommandLine.populateCommand(new Window(), options));
    }
}
