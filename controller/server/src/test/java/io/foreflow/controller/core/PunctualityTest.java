package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PunctualityTest {
    private static final long MS = 1_000_000;

    private final Punctuality punctuality = new Punctuality(0);
    private long nowNanos;

    @Test
    void aLongRoundIsOnTimeIfItsPlanComesAnIntervalAfterTheLast() {
        lateMillisAfterRound(300);

        assertThat(lateMillisAfterRound(300)).isZero();
        assertThat(lateMillisAfterRound(490)).isEqualTo(160);
    }

    @Test
    void theFirstRoundHasHalfOfItsInterval() {
        assertThat(lateMillisAfterRound(1000)).isZero();
    }

    @Test
    void aPlannerThatIsAlwaysSlowIsAlwaysLate() {
        lateMillisAfterRound(1190);

        assertThat(lateMillisAfterRound(1190)).isEqualTo(160);
    }

    @Test
    void aStuckPlannerIsLateThoughItsRoundIsNotDue() {
        lateMillisAfterRound(900);
        beginRound();

        assertThat(punctuality.lateNanos(nowNanos + 190 * MS)).isEqualTo(160 * MS);
    }

    @Test
    void aQuickRoundBuysNoTimeForOtherWork() {
        lateMillisAfterRound(900);
        lateMillisAfterRound(10);
        punctuality.pulse(nowNanos + 190 * MS);

        assertThat(punctuality.lateNanos(nowNanos + 190 * MS)).isEqualTo(160 * MS);
    }

    private void beginRound() {
        nowNanos += 2000 * MS;
        punctuality.pulse(nowNanos);
        punctuality.doneUntil(nowNanos);
        punctuality.beginRound(2000 * MS, nowNanos);
    }

    private long lateMillisAfterRound(long millis) {
        beginRound();
        nowNanos += millis * MS;
        punctuality.pulse(nowNanos);
        long lateNanos = punctuality.lateNanos(nowNanos);
        punctuality.endRound(nowNanos);
        return lateNanos / MS;
    }
}
