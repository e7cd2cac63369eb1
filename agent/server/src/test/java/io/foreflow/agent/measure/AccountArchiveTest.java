package io.foreflow.agent.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.wire.SavedAccounts;
import io.foreflow.wire.ShuffleReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountArchiveTest {
    private static final long S = 1_000_000_000;
    private static final Block BLOCK =
            new Block(new ListedOutput(Shuffle.of("app", 0), 0, 0, 1, partition -> 1000), 0, 1);

    @TempDir
    Path directory;

    @Test
    void eachAgentTellsEveryLeaderWhatThoseBeforeItMeasured() {
        serve(1, 100);
        serve(2, 700);
        AccountArchive third = start(3, new FetchMeter(shuffle -> false, 0));

        List<ShuffleReport> told = third.takeUnreported(10, 5 * S);
        assertThat(told)
                .extracting(ShuffleReport::getIncarnation, report -> report.getTraffic()
                        .getManagedBytes())
                .containsExactly(tuple(2L, 700L), tuple(1L, 100L));
        assertThat(told.get(1).getLastFetchAgeMillis()).isBetween(1000L + 2000 + 5000, 60_000L);
        assertThat(third.knownAgeMillis(5 * S)).isBetween(2000L + 2000 + 5000, 60_000L);
        assertThat(third.takeUnreported(10, 5 * S)).isEmpty();
        third.reportAllAgain();
        assertThat(third.takeUnreported(10, 5 * S)).isEqualTo(told);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "not what an agent wrote"})
    void aDamagedFileIsNotClaimedToBeKnownAndIsReplaced(String text) throws IOException {
        Files.writeString(directory.resolve("shuffles"), text);
        assertThat(start(1, new FetchMeter(shuffle -> false, 0)).knownAgeMillis(0))
                .isZero();

        serve(2, 100);
        assertThat(start(3, new FetchMeter(shuffle -> false, 0)).takeUnreported(10, 0))
                .hasSize(1);
    }

    @Test
    void saysHowFarBackAccountsWereDroppedAndSoDoesTheNextAgent() {
        FetchMeter meter = new FetchMeter(shuffle -> false, 0);
        AccountArchive first = start(1, meter);
        for (int shuffle = 0; shuffle < FetchMeter.SHUFFLES_MAX; shuffle++) {
            meter.account("app/" + shuffle, shuffle * S);
        }
        assertThat(first.forgottenAgeMillis(5000 * S)).isEmpty();

        meter.account("other/0", 5000 * S);
        first.save(5000 * S).join();

        assertThat(first.forgottenAgeMillis(5000 * S)).hasValue(5_000_000);
        assertThat(start(2, new FetchMeter(shuffle -> false, 0))
                        .forgottenAgeMillis(0)
                        .orElseThrow())
                .isBetween(5_000_000L, 5_060_000L);
    }

    /** An agent that saves no accounts may have served meanwhile, and leaves no trace. */
    @Test
    void accountsFromBeforeALongPauseAreToldButNotClaimedToBeComplete() throws IOException {
        serve(1, 100);
        backdateByAMinute();

        AccountArchive next = start(2, new FetchMeter(shuffle -> false, 0));

        assertThat(next.takeUnreported(10, 0)).hasSize(1);
        assertThat(next.knownAgeMillis(0)).isZero();
    }

    /** What it served after its last save is lost, however soon the next one starts. */
    @Test
    void aKilledAgentsAccountsAreToldButNotClaimedToBeComplete() {
        serveUntilKilled(1, 100);

        AccountArchive next = start(2, new FetchMeter(shuffle -> false, 0));

        assertThat(next.takeUnreported(10, 0)).hasSize(1);
        assertThat(next.knownAgeMillis(0)).isZero();
    }

    @Test
    void anAgentThatIsKilledBeforeItsFirstSaveLeavesAGap() {
        serve(1, 100);
        start(2, new FetchMeter(shuffle -> false, 0));

        AccountArchive third = start(3, new FetchMeter(shuffle -> false, 0));

        assertThat(third.takeUnreported(10, 0)).hasSize(1);
        assertThat(third.knownAgeMillis(0)).isZero();
    }

    @Test
    void everyCleanRestartIsToldSinceTheHostServedMeanwhile() {
        serve(1, 100);
        serveUntilKilled(2, 100).save(600 * S);

        List<Long> ages = start(3, new FetchMeter(shuffle -> false, 0)).restartAgesMillis(60 * S);

        assertThat(ages).hasSize(4).endsWith(55_000L);
        assertThat(ages.get(0)).isBetween(660_000L, 680_000L);
    }

    @Test
    void theIdleTimeBeforeAStopIsNoPause() throws IOException {
        AccountArchive idle = serveUntilKilled(1, 100);
        backdateByAMinute();

        idle.save(62 * S);

        assertThat(start(2, new FetchMeter(shuffle -> false, 0)).knownAgeMillis(0))
                .isGreaterThanOrEqualTo(62_000);
    }

    @Test
    void theAccountsThatRelease020SavedAreTold() throws IOException {
        Files.write(
                directory.resolve("shuffles"),
                Base64.getDecoder()
                        .decode(
                                "CM7TmLCvNBCY+Q4aQwoaYXBwLTIwMjcwMTA4MTU1ODI5LTAwMTUvMzQQpuHlBxgIMgUI1Lb5AUIDEOkkUOkkcFZ4D4ABApEBnKvAiYPEEAA="));

        assertThat(start(1, new FetchMeter(shuffle -> false, 0)).takeUnreported(10, 0))
                .extracting(ShuffleReport::getName, ShuffleReport::getOutputs, report -> report.getTraffic()
                        .getManagedBytes())
                .containsExactly(tuple("app-20270108155829-0015/34", 8, 4_086_612L));
    }

    private void backdateByAMinute() throws IOException {
        Path file = directory.resolve("shuffles");
        SavedAccounts saved = SavedAccounts.parseFrom(Files.readAllBytes(file));
        Files.write(
                file,
                saved.toBuilder()
                        .setSavedMillis(saved.getSavedMillis() - 60_000)
                        .build()
                        .toByteArray());
    }

    private void serve(long incarnation, long bytes) {
        serveUntilKilled(incarnation, bytes).save(2 * S);
    }

    private AccountArchive serveUntilKilled(long incarnation, long bytes) {
        FetchMeter meter = new FetchMeter(shuffle -> false, 0);
        AccountArchive archive = start(incarnation, meter);
        meter.connected(0).arrived(BLOCK, true, 0).ended(bytes, false, S);
        archive.saveIfIdle(2 * S);
        return archive;
    }

    private AccountArchive start(long incarnation, FetchMeter meter) {
        AccountArchive archive =
                new AccountArchive(Optional.of(directory.resolve("shuffles")), meter, incarnation, Runnable::run);
        archive.load(Runnable::run, 0);
        return archive;
    }
}
