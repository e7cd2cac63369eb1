package io.foreflow.protocol.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private final RoundTrips roundTrips = new RoundTrips();

    @Test
    void aConnectionIsSlowLatelyFromItsSecondSlowProbeUntilAQuickOneOrALease() {
        probe(0, 200);
        assertThat(isSlowAt(300)).isFalse();

        probe(1000, 200);
        assertThat(isSlowAt(1300)).isTrue();
        assertThat(isSlowAt(4000)).as("after probes have ceased").isFalse();

        probe(2000, 10);
        assertThat(isSlowAt(2300)).isFalse();
    }

    private void probe(long atMillis, long takesMillis) {
        roundTrips.probed(MILLISECONDS.toNanos(atMillis));
        roundTrips.answered(MILLISECONDS.toNanos(atMillis + takesMillis));
    }

    private boolean isSlowAt(long millis) {
        return roundTrips.areSlowLately(MILLISECONDS.toNanos(millis));
    }
}
