package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PunctualityTest {
    private static final long MS = 1_000_000;

    private final Punctuality punctuality = new Punctuality(0);

    @Test
    void aPlannerThatShowsLifeButDoesNotEndItsWorkIsLate() {
        punctuality.pulse(190 * MS);

        assertThat(punctuality.lateNanos(190 * MS)).isEqualTo(160 * MS);
    }

    @Test
    void aPlannerThatHasCaughtUpIsOnTime() {
        punctuality.pulse(190 * MS);
        punctuality.doneUntil(190 * MS);

        assertThat(punctuality.lateNanos(220 * MS)).isZero();
    }
}
