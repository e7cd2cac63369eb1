package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseTest {
    @Test
    void theKeeperWakesAsEachPartOfALeaseEnds() {
        Lease lease = new Lease(1000, 1000);
        lease.renew(0, true, 60);

        List<Long> wakings = new ArrayList<>();
        for (long nowNanos = 1;
                nowNanos < MILLISECONDS.toNanos(200);
                nowNanos += lease.untilLookNanos(nowNanos, nowNanos)) {
            wakings.add(nowNanos);
        }

        assertThat(wakings)
                .contains(MILLISECONDS.toNanos(60), MILLISECONDS.toNanos(100))
                .hasSizeLessThan(12);
    }

    @ParameterizedTest
    @CsvSource({"0", "86400000", "-86400000"})
    void aRenewalThatIsReadLateEndsNoLater(long agentAheadMillis) {
        Lease lease = new Lease(1000, 1000);
        lease.date(MILLISECONDS.toNanos(agentAheadMillis));
        lease.renew(0, true, 80);

        lease.date(MILLISECONDS.toNanos(agentAheadMillis + 20));
        lease.renew(MILLISECONDS.toNanos(90), true, 80);

        assertThat(lease.allowsMarks(MILLISECONDS.toNanos(99))).isTrue();
        assertThat(lease.allowsMarks(MILLISECONDS.toNanos(100))).isFalse();
        assertThat(lease.allowsHolds(MILLISECONDS.toNanos(119))).isTrue();
        assertThat(lease.allowsHolds(MILLISECONDS.toNanos(120))).isFalse();
    }

    /** Marks end at 50 ms, and holds at 100. */
    @ParameterizedTest
    @CsvSource({"0, 0, 25", "40, 43, 7", "49, 51, 0", "50, 101, 0", "100, 101, 25"})
    void theEnforcerSleepsThroughNoEndOfALease(long lookedMillis, long nowMillis, long sleepMillis) {
        Lease lease = new Lease(1000, 1000);
        lease.renew(0, true, 50);

        assertThat(lease.untilLookNanos(MILLISECONDS.toNanos(lookedMillis), MILLISECONDS.toNanos(nowMillis)))
                .isEqualTo(MILLISECONDS.toNanos(sleepMillis));
    }
}
