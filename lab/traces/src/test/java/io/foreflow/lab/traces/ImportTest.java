package io.foreflow.lab.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.github.luben.zstd.Zstd;
import io.foreflow.common.BadInputException;
import io.foreflow.eventlogs.Window;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.JobSpec;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportTest {
    /** Spark 4.3's own log, less the fields that are not read: a join with a group-by, then a second query. */
    private static final Path SPARK_LOG = Path.of("src/test/resources/spark-4.3-join.jsonl");

    private static final String COFLOWS = "4 2\n1 0 1 2 1 3:1.0\n2 1500 2 0 1 2 2:2.0 3:6.0\n";
    private static final String SWIM = "été\t9\t9\t600000000\t1100000000\t5\t/in/a\nmap-only\t12\t3\t970\t0\t697\n";

    @TempDir
    Path directory;

    @Test
    void aCoflowIsSplitEquallyAmongItsMappers() throws IOException {
        Job job = Workload.of(imported(write("\uFEFF" + COFLOWS.replace("\n", "\r\n\r\n"))))
                .jobs()
                .get(1);

        assertThat(job.submitNanos()).isEqualTo(1_500_000_000);
        assertThat(List.of(job.mapHost(0), job.mapHost(1), job.reducerHost(0), job.reducerHost(1)))
                .containsExactly(0, 1, 2, 3);
        assertThat(List.of(job.blockBytes(0, 0), job.blockBytes(1, 1))).containsExactly(1L << 20, 3L << 20);
    }

    @Test
    void swimJobsWithoutAShuffleAreLeftOut() throws IOException {
        assertThat(imported(write(SWIM)).jobs())
                .extracting(JobSpec::name, JobSpec::submit, JobSpec::maps, JobSpec::reducers, job -> job.shuffle()
                        .bytes())
                .containsExactly(tuple("été", Duration.ofSeconds(9), 5, 2, 1_100_000_000L));
    }

    @Test
    void aSwimTraceMayHaveQuotedCellsAndExponents() throws IOException {
        List<JobSpec> clean = imported(write(SWIM)).jobs();
        String quoted = SWIM.replaceAll("[^\t\n]+", "\"$0\"");
        assertThat(imported(write(quoted)).jobs()).isEqualTo(clean);
        assertThat(imported(write(SWIM.replace("1100000000", "1.1E+09")
                                .replace("600000000", "6e8")
                                .replace("970", "970.0")))
                        .jobs())
                .isEqualTo(clean);
        assertThat(imported(write(quoted.replace("été", "a \"\"big\"\" one"))).jobs())
                .extracting(JobSpec::name)
                .containsExactly("a \"big\" one");
        // The first may have a separator of thousands.
        for (String size : List.of("1.000", "1.25e1", "1e99")) {
            Path trace = write(SWIM.replace("970", size));
            assertThatThrownBy(() -> ImportCommand.read(trace, new Window()))
                    .hasMessageContaining(":2: the input size is '" + size);
        }
    }

    @Test
    void aSwimSizeWithASpaceInItIsRefused() throws IOException {
        Path trace = write(SWIM.replace("970", "1 970"));
        assertThatThrownBy(() -> ImportCommand.read(trace, new Window()))
                .hasMessageContaining(":2: the line has 7 columns");
    }

    @Test
    void aSwimRowOfTotalsIsRefusedButAJobOfThatNameIsNot() throws IOException {
        for (String row : List.of("Total\t0\t0\t0\t1100000000\t0", "Summe\t21\t12\t600000970\t1100000000\t702")) {
            Path trace = write(SWIM + row);
            assertThatThrownBy(() -> ImportCommand.read(trace, new Window()))
                    .hasMessageContaining(":3: the line adds up those above it");
        }
        assertThat(imported(write(SWIM + "total\t21\t9\t970\t500\t5")).jobs()).hasSize(2);
    }

    @Test
    void sparkStagesAreLinkedAcrossAdaptiveJobs() throws IOException {
        assertThat(imported(SPARK_LOG).jobs())
                .extracting(
                        JobSpec::name,
                        JobSpec::maps,
                        JobSpec::reducers,
                        job -> job.shuffle().bytes(),
                        JobSpec::after)
                .containsExactly(
                        tuple("visits stage 4", 4, 3, 1_514_723L, List.of()),
                        tuple("visits stage 8", 3, 3, 13_514L, List.of("visits stage 4")),
                        tuple("visits stage 11", 2, 3, 472L, List.of("visits stage 8")));
    }

    @Test
    void aHistoryDirectoryMayMixRollingAndPlainLogs() throws IOException {
        Path history = directory.resolve("history");
        Path rolling = Files.createDirectories(history.resolve("eventlog_v2_app"));
        List<String> events = Files.readAllLines(SPARK_LOG);
        for (int i = 0; i < events.size(); i++) {
            Files.write(
                    rolling.resolve("events_" + (i + 1) + "_app.zstd"),
                    Zstd.compress(events.get(i).getBytes(UTF_8)));
        }
        Files.createFile(rolling.resolve("appstatus_app"));
        Files.writeString(history.resolve("app"), Files.readString(SPARK_LOG).replace("local-", "other-"));

        assertThat(imported(history).jobs())
                .extracting(JobSpec::name)
                .hasSize(6)
                .contains("visits stage 11", "visits #2 stage 11");
    }

    @Test
    void aJobThatIsLeftOutHandsOnWhatItWaitedFor() {
        List<TracedJob> chain = ImportCommand.read(SPARK_LOG, new Window()).jobs();
        TracedJob last = chain.get(2);
        TracedJob grown =
                new TracedJob(last.name(), 1_000_000, last.submit(), last.after(), last.maps(), last.reducers());

        assertThat(new TracedNight(
                                List.of(), List.of(), "", Optional.empty(), List.of(chain.get(0), chain.get(1), grown))
                        .largest(2)
                        .jobs())
                .extracting(TracedJob::after)
                .containsExactly(List.of(), List.of("visits stage 4"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            3:6.0 | 4:6.0 | :3: a port is '4'
            3:6.0 | 3:6,0 | :3: a reducer is '3:6,0'
            " 3:6.0" | "" | :3: the line ends before
            4 2 | 4 3 | promises 3 shuffles, and there are 2
            4 2 | a,b,c | :1: not a Spark event log
            """)
    void errorsNameTheLine(String good, String bad, String message) throws IOException {
        Path trace = write(COFLOWS.replace(good, bad));
        assertThatThrownBy(() -> ImportCommand.read(trace, new Window()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aDamagedTraceGivesAValidScenarioOrBadInput() throws IOException {
        Random random = new Random(1);
        for (String clean : List.of(COFLOWS, SWIM, Files.readString(SPARK_LOG))) {
            for (int round = 0; round < 200; round++) {
                StringBuilder text = new StringBuilder(clean);
                text.setCharAt(random.nextInt(text.length()), "09-: \n\"{x".charAt(random.nextInt(9)));
                Path trace = write(text.toString());
                try {
                    assertThat(imported(trace).jobs()).isNotEmpty();
                } catch (BadInputException refusal) {
                    assertThat(refusal).hasMessageStartingWith(trace.toString());
                }
            }
        }
    }

    private Path write(String trace) throws IOException {
        return Files.writeString(directory.resolve("trace.txt"), trace);
    }

    private Scenario imported(Path trace) throws IOException {
        return Scenario.read(Files.writeString(
                directory.resolve("night.yaml"),
                ImportCommand.read(trace, new Window()).toYaml(trace)));
    }
}
