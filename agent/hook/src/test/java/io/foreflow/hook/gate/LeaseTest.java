package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseTest {
    @Test
    void itsKeeperWakesAsEachPartEnds() {
        Lease lease = new Lease(1000, 1000);
        lease.renew(0, true, 110);

        List<Long> wakings = new ArrayList<>();
        for (long nowNanos = 1; nowNanos < MILLISECONDS.toNanos(200); nowNanos += lease.untilLookNanos(nowNanos)) {
            wakings.add(nowNanos);
        }

        assertThat(wakings)
                .contains(MILLISECONDS.toNanos(110), MILLISECONDS.toNanos(150))
                .hasSizeLessThan(12);
    }
}
