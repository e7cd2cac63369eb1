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
    void itsKeeperWakesAsEachPartEnds() {
        Lease lease = new Lease(1000, 1000);
        lease.renew(0, true, 110);

        List<Long> wakings = new ArrayList<>();
        for (long nowNanos = 1;
                nowNanos < MILLISECONDS.toNanos(200);
                nowNanos += lease.untilLookNanos(nowNanos, nowNanos)) {
            wakings.add(nowNanos);
        }

        assertThat(wakings)
                .contains(MILLISECONDS.toNanos(110), MILLISECONDS.toNanos(150))
                .hasSizeLessThan(12);
    }

    /** Marks end at 100 ms, and holds at 150. */
    @ParameterizedTest
    @CsvSource({"0, 0, 25", "90, 93, 7", "99, 101, 0", "100, 151, 0", "150, 151, 25"})
    void itsEnforcerSleepsThroughNoEnd(long lookedMillis, long nowMillis, long sleepMillis) {
        Lease lease = new Lease(1000, 1000);
        lease.renew(0, true, 100);

        assertThat(lease.untilLookNanos(MILLISECONDS.toNanos(lookedMillis), MILLISECONDS.toNanos(nowMillis)))
                .isEqualTo(MILLISECONDS.toNanos(sleepMillis));
    }
}
