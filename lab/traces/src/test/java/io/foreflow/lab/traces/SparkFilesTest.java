package io.foreflow.lab.traces;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.ning.compress.lzf.LZFOutputStream;
import io.foreflow.common.BadInputException;
import io.foreflow.eventlogs.Codec;
import io.foreflow.eventlogs.Window;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.SnappyOutputStream;
import picocli.CommandLine;

/** Event logs as sites really keep them. */
class SparkFilesTest {
    private final EventLog log = new EventLog("café").shuffle();

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void aPackedLogIsToldByItsContent(Codec codec) throws IOException {
        try (OutputStream out = packing(codec, Files.newOutputStream(directory.resolve("log")))) {
            out.write(log.text().getBytes(UTF_8));
        }
        assertWhole(directory.resolve("log"));
    }

    @Test
    void aLogThatStopsAtALinesEndGetsAWarning() throws IOException {
        int whole = log.lines.size();
        log.stage(2, 1, Map.of(3, List.of()));
        assertThat(assertWhole(write("log", log.text(0, whole))).warnings())
                .singleElement()
                .asString()
                .contains("does not end");
    }

    @Test
    void aNameThatLooksLikeARepeatIsNoObstacle() throws IOException {
        write("a", new EventLog("etl").shuffle().text());
        write("b", new EventLog("etl").shuffle().text().replace("etl-1", "etl-2"));
        write("c", new EventLog("etl #2").shuffle().text());
        assertThat(ImportCommand.read(directory, new Window()).jobs())
                .extracting(TracedJob::name)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void aLargeShuffleKeepsTheStartOfTheSmallOneThatItFollowed() {
        TracedJob.Phase tasks = new TracedJob.Phase(1, Duration.ZERO, List.of(), List.of());
        List<TracedJob> jobs = List.of(
                new TracedJob("small", 1, Duration.ofHours(2), List.of(), tasks, tasks),
                new TracedJob("middle", 2, Duration.ZERO, List.of("small"), tasks, tasks),
                new TracedJob("large", 9, Duration.ZERO, List.of("middle"), tasks, tasks));
        TracedNight night = new TracedNight(List.of(), List.of(), "", Optional.empty(), jobs).largest(1);

        assertThat(night.jobs()).extracting(TracedJob::submit).containsExactly(Duration.ofHours(2));
        assertThat(night.assumptions()).singleElement().asString().contains("left out 2 shuffle(s)");
    }

    @Test
    void otherCharsetsAreRead() throws IOException {
        assertWhole(Files.writeString(directory.resolve("log"), log.text(), UTF_16));
        assertThat(assertWhole(Files.writeString(directory.resolve("log"), log.text(), ISO_8859_1))
                        .warnings())
                .singleElement()
                .asString()
                .contains("not UTF-8");
    }

    @Test
    void aHugePlanIsPassedOver() throws IOException {
        log.lines.add(
                2, "{\"Event\":\"org.apache.spark.sql.Start\",\"plan\":" + "[".repeat(5000) + "]".repeat(5000) + "}");
        log.lines.add(2, "{\"Event\":\"SparkListenerJobStart\",\"sql\":\"" + "x".repeat(21_000_000) + "\"}");
        assertWhole(write("log", log.text()));
    }

    @ParameterizedTest
    @CsvSource({
        "eventlog-2024-03-01--02-00.gz, eventlog-2024-03-01--03-00, eventlog",
        "events_1_a, events_2_a.zstd, events_3_a"
    })
    void rolledPiecesAreReadInOrderWhicheverIsNamed(String first, String second, String third) throws IOException {
        write(first, log.text(0, 5));
        Path middle = write(second, log.text(5, 10));
        write(third, log.text(10, log.lines.size()));

        assertThat(assertWhole(directory).warnings()).isEmpty();
        assertWhole(middle);
    }

    @ParameterizedTest
    @CsvSource({"events_1_a, events_3_a, 'events_2_a, is missing'", "events_1_a.compact, events_2_a, compacted"})
    void aRolledLogWithAGapIsRefused(String first, String second, String cause) throws IOException {
        write(first, log.text(0, 5));
        write(second, log.text(6, log.lines.size()));
        assertRefused(directory, cause);
    }

    @Test
    void anEmptyPieceBeforeTheLastIsRefused() throws IOException {
        write("events_1_app", log.text(0, 5));
        write("events_2_app", "");
        write("events_3_app", log.text(6, log.lines.size()));
        assertRefused(directory, "events_2_app: this piece is empty");
    }

    @Test
    void aDatedLogWithAGapIsRefused() throws IOException {
        String head = "{\"Event\":\"DBCEventLoggingListenerMetadata\",\"Rollover Number\":%d}\n";
        write("eventlog-2024-03-01--02-00", head.formatted(0) + log.text(0, 5));
        write("eventlog", head.formatted(2) + log.text(6, log.lines.size()));
        assertRefused(directory, "eventlog:1: the piece before it, with rollover number 1, is missing");

        write("eventlog-2024-03-01--03-00", head.formatted(1) + log.text(5, 6));
        assertThat(assertWhole(directory).warnings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"gone", "."})
    void aLinkThatCannotBeFollowedIsLeftOutWithAWarning(String target) throws IOException {
        write("app", log.text());
        Files.createSymbolicLink(directory.resolve("link"), Path.of(target));

        assertThat(assertWhole(directory).warnings())
                .singleElement()
                .asString()
                .contains("link: cannot be read", "left out");
    }

    @Test
    void aLogWithoutItsStartOrWithABrokenLineIsRefused() throws IOException {
        assertRefused(write("eventlog", log.text(3, log.lines.size())), "the first is missing");
        assertRefused(write("eventlog", log.text().replaceFirst("Total", "\n")), "eventlog:2: not a whole JSON event");
    }

    @Test
    void aHistoryKeepsEachFinishedApplicationOnceAndNamesTheRest() throws IOException {
        String running = new EventLog("running").shuffle().text();
        byte[] packed = Zstd.compress(running.repeat(2).getBytes(UTF_8));
        write("app", log.text());
        write("copy", log.text());
        write("torn.inprogress", running.substring(0, running.length() - 30));
        Files.write(directory.resolve("cut.zstd"), Arrays.copyOf(packed, packed.length - 9));
        write("notes.txt", "Logs of March.\nKeep them.\n");

        assertThat(String.join("\n", assertWhole(directory).warnings()))
                .contains("copy", "torn.inprogress", "cut.zstd", "notes.txt");
    }

    @Test
    void logsOfSeveralYearsNeedAWindow() throws IOException {
        EventLog later = new EventLog("later");
        later.nowMillis += Duration.ofDays(400).toMillis();
        write("a", log.text());
        write("b", later.shuffle().text());

        assertRefused(directory, "span 400 days");
        assertThat(ImportCommand.read(directory, CommandLine.populateCommand(new Window(), "--from=2024-12-18"))
                        .jobs())
                .extracting(TracedJob::name, TracedJob::submit)
                .containsExactly(tuple("later stage 1", Duration.ZERO));
    }

    @Test
    void aNightThatCannotBeSimulatedIsNotPrinted() {
        TracedJob.Phase wide = new TracedJob.Phase(200_000, Duration.ZERO, List.of(), List.of());
        TracedNight night = new TracedNight(
                List.of(),
                List.of(),
                "",
                Optional.empty(),
                List.of(new TracedJob("a", 1, Duration.ZERO, List.of(), wide, wide)));

        assertThatThrownBy(() -> night.toYaml(directory))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--largest");
    }

    private static OutputStream packing(Codec codec, OutputStream out) throws IOException {
        return switch (codec) {
            case GZIP -> new GZIPOutputStream(out);
            case ZSTD -> new ZstdOutputStream(out);
            case LZ4 -> new LZ4BlockOutputStream(out);
            case LZF -> new LZFOutputStream(out);
            case SNAPPY -> new SnappyOutputStream(out);
            case ZIP -> {
                ZipOutputStream zip = new ZipOutputStream(out);
                zip.putNextEntry(new ZipEntry("eventlog_v2_a/events_1_a"));
                yield zip;
            }
        };
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }

    private static TracedNight assertWhole(Path source) {
        TracedNight night = ImportCommand.read(source, new Window());
        assertThat(night.jobs()).extracting(TracedJob::shuffleBytes).containsExactly(400_000_000L);
        return night;
    }

    private static void assertRefused(Path source, String cause) {
        assertThatThrownBy(() -> ImportCommand.read(source, new Window()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }
}
