package io.foreflow.agent.disks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowRateTest {
    private static final DeviceCounts SEEKING = new DeviceCounts(100, 6_000_000, 1000, 0, 0, 0, 0, 1000, 1);

    private final SlowRate rate = new SlowRate(0);
    private long nowNanos;
    private int probes;

    @Test
    void halfOfAFastDisksOwnRateIsSlowAndIdleProbesShowItsRecovery() {
        pass(60, SEEKING, 250e6);
        pass(15, SEEKING, 125e6);
        assertThat(rate.isSlow(nowNanos)).isTrue();
        pass(600, DeviceCounts.NONE, 125e6);
        assertThat(rate.isSlow(nowNanos)).isTrue();
        assertThat(rate.speedShare()).isEqualTo(0.5);

        pass(10, DeviceCounts.NONE, 250e6);
        assertThat(rate.isSlow(nowNanos)).isFalse();
    }

    @Test
    void diskThatHasAlwaysHadALowRateIsSlowOnlyBesideFarFasterSiblings() {
        rate.compareWith(150e6);
        pass(60, SEEKING, 60e6);
        assertThat(rate.isSlow(nowNanos)).isFalse();

        rate.compareWith(240e6);
        pass(15, SEEKING, 60e6);
        assertThat(rate.isSlow(nowNanos)).isTrue();
        assertThat(rate.speedShare()).isEqualTo(0.25);
    }

    @Test
    void onlyDiskOfAHostIsSlowIfItStartsAtAQuarterOfACommonRate() {
        pass(15, SEEKING, 37.5e6);

        assertThat(rate.isSlow(nowNanos)).isTrue();
    }

    @Test
    void diskWithNoMoreFilesToProbeIsClearedWithinAMinuteOfItsLastSlowProbe() {
        pass(15, SEEKING, 20e6);
        rate.probed(150e6, nowNanos + 30_000_000_000L);
        rate.foundNoFile(nowNanos + 31_000_000_000L);

        assertThat(rate.isSlow(nowNanos + 31_000_000_000L)).isTrue();
        assertThat(rate.isSlow(nowNanos + 60_000_000_000L)).isFalse();
    }

    @Test
    void answersFromACacheDoNotMakeThePlatterLookSlow() {
        pass(300, SEEKING, 3000e6);
        pass(60, SEEKING, 100e6);

        assertThat(rate.isSlow(nowNanos)).isFalse();
    }

    @Test
    void idleDiskIsNeverProbedAndBusyOneEveryFiveSeconds() {
        pass(600, DeviceCounts.NONE, 150e6);
        assertThat(probes).isZero();

        pass(600, SEEKING, 150e6);
        assertThat(probes).isBetween(120, 123);
    }

    @Test
    void slowDiskIsNamedWithin15SecondsThoughItsBufferAnswersEveryThirdProbe() {
        expectToBeNamedThoughItsBufferAnswersOneProbeIn(3);
    }

    /** As when its only work is to read one file of 32 MB again and again. */
    @Test
    @ExpectedToFail(
            value = "a sound disk whose probes are delayed looks the same",
            withExceptions = AssertionError.class)
    void slowDiskIsNamedWithin15SecondsThoughItsBufferAnswersEveryOtherProbe() {
        expectToBeNamedThoughItsBufferAnswersOneProbeIn(2);
    }

    @Test
    void workingDiskIsProbedAtOnceWhenItsCountersShowALowRate() {
        pass(60, SEEKING, 150e6);
        rate.probed(150e6, nowNanos);
        assertThat(rate.wantsProbe(SEEKING, false, nowNanos)).isFalse();

        rate.counted(70e6);
        assertThat(rate.wantsProbe(SEEKING, false, nowNanos)).isTrue();
        assertThat(rate.wantsProbe(DeviceCounts.NONE, false, nowNanos)).isFalse();
    }

    @Test
    void soundDiskIsNotNamedThoughEveryOtherProbeIsDelayed() {
        pass(60, SEEKING, 150e6);
        for (int second = 0; second < 600; second++) {
            pass(1, SEEKING, probes % 2 == 0 ? 20e6 : 150e6);
            assertThat(rate.isSlow(nowNanos)).isFalse();
        }
    }

    /** A probe takes a third of a second of a disk of 15 MB/s, and every other one is spoilt. */
    @Test
    void probesTakeLittleOfASlowDiskThatIsBusy() {
        pass(60, SEEKING, 60e6);
        probes = 0;
        for (int look = 0; look < 4 * 60; look++) {
            nowNanos += 250_000_000;
            if (rate.wantsProbe(SEEKING, rate.isSlow(nowNanos), nowNanos)) {
                if (++probes % 2 == 0) {
                    rate.probed(15e6, nowNanos);
                } else {
                    rate.spoilt(nowNanos);
                }
            }
            assertThat(look < 4 * 15 || rate.isSlow(nowNanos)).isTrue();
        }

        assertThat(probes / 3.0).isLessThan(60 / 12.0);
    }

    @Test
    void diskIsFailingOnlyWhileSeveralReadsInARowFail() {
        rate.failed(0);
        assertThat(rate.wantsProbe(DeviceCounts.NONE, false, 0)).isTrue();
        rate.probed(150e6, 0);
        rate.failed(0);
        rate.failed(0);
        assertThat(rate.isFailing()).isFalse();
        rate.failed(0);
        assertThat(rate.isFailing()).isTrue();

        pass(6, DeviceCounts.NONE, 150e6);
        assertThat(rate.isFailing()).isFalse();
    }

    private void expectToBeNamedThoughItsBufferAnswersOneProbeIn(int period) {
        pass(60, SEEKING, 150e6);
        probes = 0;
        for (int second = 0; second < 15; second++) {
            pass(1, SEEKING, probes % period == period - 1 ? 700e6 : 37.5e6);
        }

        assertThat(rate.isSlow(nowNanos)).isTrue();
    }

    private void pass(int seconds, DeviceCounts eachSecond, double bytesPerSecond) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += 1_000_000_000;
            if (rate.wantsProbe(eachSecond, rate.isSlow(nowNanos) || rate.isFailing(), nowNanos)) {
                probes++;
                rate.probed(bytesPerSecond, nowNanos);
            }
        }
    }
}
