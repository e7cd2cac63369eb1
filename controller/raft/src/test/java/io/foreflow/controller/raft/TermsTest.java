package io.foreflow.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class TermsTest {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

    @Test
    void aSecondRecoveryFromTheSameCopyGoesBeyondTheFirst() {
        assertThat(Terms.afterRecovery(4, NOW.plusSeconds(10))).isGreaterThan(Terms.afterRecovery(4, NOW) + 5);
    }

    @Test
    void aSecondRecoveryGoesBeyondTheFirstFromACopyThatWasRecoveredBefore() {
        int stored = Terms.afterRecovery(4, NOW.minusSeconds(60)) + 2;

        assertThat(Terms.afterRecovery(stored, NOW.plusSeconds(10)))
                .isGreaterThan(Terms.afterRecovery(stored, NOW) + 5);
    }

    @Test
    void twoRecoveriesGetDifferentTermsEvenIfTheCopyIsAheadOfTheClock() {
        int stored = Terms.afterRecovery(Terms.afterRecovery(4, NOW), NOW);

        assertThat(Terms.afterRecovery(stored, NOW.plusSeconds(70)))
                .isGreaterThan(Terms.afterRecovery(stored, NOW.plusSeconds(60)) + 5);
    }

    @Test
    void aWrongClockNeitherHoldsTheTermBackNorUsesItUp() {
        assertThat(Terms.afterRecovery(4, Instant.EPOCH)).isEqualTo(1_000_004);
        assertThat(Terms.afterRecovery(4, Instant.parse("2999-01-01T00:00:00Z")))
                .isLessThan(Terms.CLAIM_MAX);
    }
}
