package io.foreflow.agent.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.measure.Observation.Summary;
import io.foreflow.agent.measure.Observation.Waited;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    private static final long MB = 1_000_000;
    private static final Summary CACHED =
            new Summary(4000 * MB, 0, 100, 0, 0, 8192, 61 * MB, 0, 0, MB, 0.005, false, List.of(), false, List.of());
    private static final Summary SEEKING = new Summary(
            4000 * MB, 0, 100, 50, 20, 2000 * MB, 40 * MB, 1, 0, MB, 0.005, false, List.of(), false, List.of());

    @ParameterizedTest
    @CsvSource({
        "1, 1, 50, 20, 0, none yet",
        "4000, 0, 0, 61, 0, served from memory",
        "4000, 2, 30, 61, 0, served from memory",
        "4000, 4000, 5, 800, 0, hardly wait",
        "4000, 4000, 20, 200, 0, not slowed by seeks",
        "4000, 4000, 90, 44, 1, try active",
        "4000, 300, 60, 5, 0, try active",
        "4000, 300, 15, 20, 1, may be other work's"
    })
    void goesByWhatTheDisksRead(
            long fetchedMb, long readMb, double waitS, long rateMb, double quietShare, String verdict) {
        Summary seen = new Summary(
                fetchedMb * MB,
                0,
                100,
                waitS,
                0,
                readMb * MB,
                rateMb * MB,
                1,
                quietShare,
                MB,
                0.005,
                false,
                List.of(),
                false,
                List.of());

        assertThat(Verdict.of(Map.of("a", seen))).last().asString().contains(verdict);
    }

    @Test
    void anotherReaderThatKeepsTheDisksSlowIsNoReasonToManageACachedShuffle() {
        Summary seen = new Summary(
                4000 * MB, 0, 100, 90, 0, 3000 * MB, 30 * MB, 1, 0, MB, 0.03, true, List.of(), false, List.of());

        assertThat(said(Map.of("a", seen)))
                .contains("served from memory", "other work's")
                .doesNotContain("could save");
    }

    @ParameterizedTest
    @CsvSource({
        "100000, 0.009, try active",
        "100000, 0.0003, not slowed by seeks",
        "1000000, 0.009, not slowed by seeks"
    })
    void aVolumeThatIsFasterThanADiskMayStillSeek(long bytesPerRead, double secondsPerRead, String verdict) {
        Summary seen = new Summary(
                16_000 * MB,
                0,
                100,
                90,
                0,
                16_000 * MB,
                180 * MB,
                1,
                0,
                bytesPerRead,
                secondsPerRead,
                false,
                List.of(),
                false,
                List.of());

        assertThat(said(Map.of("a", seen))).contains(verdict);
    }

    @Test
    void givesNoRateOfDisksThatWereHardlyRead() {
        assertThat(said(Map.of("a", CACHED))).contains("its disks read 8.19 kB").doesNotContain("61", "could save");
    }

    @Test
    void judgesByTheSlowHostThoughAFastOneWasWaitedForLonger() {
        Summary flash = new Summary(
                40_000 * MB, 0, 100, 80, 0, 40_000 * MB, 500 * MB, 1, 0, MB, 0.005, false, List.of(), false, List.of());

        assertThat(said(Map.of("a", CACHED, "b", SEEKING, "c", flash)))
                .contains(
                        "on b.", "50.0 s of the 100.0 s", "gave 40", "save at most 50.0 s", "backed up", "try active");
    }

    @Test
    void doesNotJudgeByAHostThatServedNextToNothing() {
        Summary scanning =
                new Summary(MB, 0, 0.25, 0.1, 0, 5 * MB, 20 * MB, 1, 1, MB, 0.005, false, List.of(), false, List.of());

        assertThat(said(Map.of("a", CACHED, "b", scanning))).contains("served from memory");
    }

    @Test
    void saysWhatItLeftOut() {
        Summary zfs = new Summary(
                4000 * MB, 900 * MB, 100, 0, 0, 0, 0, 0, 0, MB, 0.005, false, List.of("/tank"), false, List.of());

        assertThat(said(Map.of("a", zfs)))
                .contains("900 MB that they could not match", "/tank on a", "Verdict: none.")
                .doesNotContain("do not adopt");
    }

    @Test
    void saysThatALogShowsNoWaits() {
        Summary logged = new Summary(
                4000 * MB, 0, 100, 50, 0, 2000 * MB, 40 * MB, 1, 0, MB, 0.005, false, List.of(), true, List.of());

        assertThat(said(Map.of("a", logged))).contains("shows no waits", "try active");
        assertThat(said(Map.of("a", SEEKING))).doesNotContain("shows no waits");
    }

    @ParameterizedTest
    @CsvSource({"5000, 50, try active", "900000, 50, served from memory", "900000, 7000, try active"})
    void goesByTheShufflesThatWaitedIfThoseAreManyOrWaitedLong(long allMb, double waitS, String verdict) {
        var waited = new Waited(SEEKING.fetchedBytes(), waitS, "batch/3", SEEKING);
        Summary day = new Summary(
                allMb * MB,
                0,
                86_400,
                waitS,
                0,
                2000 * MB,
                150 * MB,
                0.1,
                0,
                MB,
                0.005,
                false,
                List.of(),
                false,
                List.of(waited));

        assertThat(Verdict.of(Map.of("a", day))).last().asString().contains(verdict);
        assertThat(said(Map.of("a", day)).contains("of shuffle batch/3")).isEqualTo(verdict.equals("try active"));
    }

    @ParameterizedTest
    @CsvSource({"20000, try active", "400000, not slowed by seeks"})
    void shufflesThatSeekMakeTheCaseBesideSequentialOnesUnlessTheyAreFew(long sequentialMb, String verdict) {
        long bytes = sequentialMb * MB;
        Summary sequential = new Summary(
                bytes, 0, 900, 800, 0, bytes, 150 * MB, 1, 0, MB, 0.005, false, List.of(), false, List.of());
        List<Waited> waited = List.of(
                new Waited(SEEKING.fetchedBytes(), 50, "join/0", SEEKING),
                new Waited(bytes, 800, "sort/0", sequential));
        Summary day = new Summary(
                bytes + SEEKING.fetchedBytes(),
                0,
                86_400,
                850,
                0,
                bytes,
                140 * MB,
                0.1,
                0,
                MB,
                0.005,
                false,
                List.of(),
                false,
                waited);

        assertThat(Verdict.of(Map.of("a", day))).last().asString().contains(verdict);
    }

    private static String said(Map<String, Summary> byHost) {
        return String.join(" ", Verdict.of(byHost));
    }
}
