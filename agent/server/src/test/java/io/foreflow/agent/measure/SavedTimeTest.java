package io.foreflow.agent.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SavedTimeTest {
    private static final long MB = 1_000_000;

    private final SavedTime saved = new SavedTime();
    private long nowNanos;
    private long readBytes;
    private long busyMillis;
    private long waitedNanos;

    @BeforeEach
    void begin() {
        saved.readInOneRun(MB, MB);
        passTenSeconds(0, 0, 0);
    }

    @Test
    void aBusyDiskSavesTheWholeTimeOfItsSparedSeeks() {
        saved.readInOneRun(151 * MB, 151 * MB);
        passTenSeconds(1000 * MB, 10, 0);

        assertThat(saved.seconds()).isBetween(0.99, 1.0);
    }

    @Test
    void smallBlocksWouldHaveSoughtMore() {
        saved.readInOneRun(150 * MB, 10_000);
        passTenSeconds(1000 * MB, 10, 0);

        assertThat(saved.seconds()).isBetween(9.9, 10.0);
    }

    @Test
    void aDiskThatHadTimeForTheSeeksSavesLittle() {
        saved.readInOneRun(151 * MB, 151 * MB);
        passTenSeconds(151 * MB, 1, 0);

        assertThat(saved.seconds()).isBetween(0.09, 0.11);
    }

    @Test
    void aDiskThatKeepsLoadsWaitingIsBusyWhateverLinuxCounts() {
        saved.readInOneRun(151 * MB, 151 * MB);
        waitedNanos = 10_000_000_000L;
        passTenSeconds(151 * MB, 1, 0);

        assertThat(saved.seconds()).isBetween(0.99, 1.0);
    }

    /** Loads wait on both: for cores, or for a limit on operations that Linux does not count. */
    @ParameterizedTest
    @CsvSource({"2, false", "10, true"})
    void flashSavesSomethingOnlyIfEachReadWaitsLikeASeek(long waitedSeconds, boolean saves) {
        saved.readInOneRun(1400 * MB, 25_000);
        waitedNanos = waitedSeconds * 1_000_000_000L;
        passTenSeconds(1400 * MB, 1, 0);

        assertThat(saved.seconds() > 0).isEqualTo(saves);
    }

    @Test
    @ExpectedToFail(value = "nothing tells whether such a disk seeks", withExceptions = AssertionError.class)
    void aBusyDiskThatNoDeviceCountsSavesAsMuch() {
        saved.readInOneRun(151 * MB, 151 * MB);
        saved.endPeriod(
                new Devices.Reading(Map.of(), List.of("/tank"), MB), 10_000_000_000L, nowNanos + 10_000_000_000L);

        assertThat(saved.seconds()).isBetween(0.99, 1.0);
    }

    @Test
    void aDiskThatNoDeviceCountsIsToldOfThoughNothingIsLoadedFromIt() {
        SavedTime idle = new SavedTime();
        assertThat(idle.wantsReading(0)).isTrue();
        idle.endPeriod(new Devices.Reading(Map.of(), List.of("/tank"), MB), 0, 0);
        assertThat(idle.hasUncountedDisks()).isTrue();

        assertThat(idle.wantsReading(2_000_000_000L)).isTrue();
        idle.endPeriod(new Devices.Reading(Map.of(), List.of(), MB), 0, 2_000_000_000L);
        assertThat(idle.hasUncountedDisks()).isFalse();
        assertThat(idle.wantsReading(100_000_000_000L)).isFalse();
    }

    @Test
    void whatTheDiskDidNotReadSavesNothing() {
        saved.readInOneRun(1000 * MB, 10_000);
        passTenSeconds(0, 10, 0);

        assertThat(saved.seconds()).isZero();
    }

    @Test
    void whatNoReducerTookIsTakenBack() {
        saved.readInOneRun(1000 * MB, 10_000);
        passTenSeconds(1000 * MB, 10, 0);
        passTenSeconds(0, 0, 1000 * MB);

        assertThat(saved.seconds()).isBetween(-1e-9, 1e-9);
    }

    @Test
    void theDisksAreLookedAtOnlyWhileTheyReadForTheAgent() {
        assertThat(saved.wantsReading(nowNanos + 2_000_000_000L)).isTrue();
        passTenSeconds(0, 0, 0);
        saved.readInOneRun(0, MB);
        assertThat(saved.wantsReading(nowNanos + 100_000_000_000L)).isFalse();

        saved.readInOneRun(MB, MB);
        assertThat(saved.wantsReading(nowNanos)).isTrue();
    }

    private void passTenSeconds(long bytes, long busySeconds, long wastedBytes) {
        nowNanos += 10_000_000_000L;
        readBytes += bytes;
        busyMillis += 1000 * busySeconds;
        var disk = new DeviceCounts(readBytes / MB, readBytes, 0, busyMillis, 0, busyMillis);
        saved.endPeriod(new Devices.Reading(Map.of(Path.of("sda"), disk), List.of(), MB), waitedNanos, nowNanos);
        saved.takeBack(wastedBytes);
    }
}
