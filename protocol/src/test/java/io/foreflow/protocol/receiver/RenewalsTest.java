package io.foreflow.protocol.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.protocol.Protocol;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RenewalsTest {
    private static final long MS = 1_000_000;

    @Property(tries = 100, seed = "1")
    void noGapPassesThePeriodAndNoTimerComesTooLate(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 200) int reportEveryMillis) {
        Random random = new Random(seed);
        Renewals renewals = new Renewals(random, 0);

        long askedNanos = 0;
        for (long nowNanos = 0; nowNanos < 2000 * MS; nowNanos += MS) {
            long untilDueNanos = renewals.untilDueNanos(nowNanos);
            if (renewals.takeIfDue(nowNanos)
                    || (random.nextInt(reportEveryMillis) == 0 && renewals.takeEarly(nowNanos))) {
                askedNanos = nowNanos;
            }
            assertThat(renewals.untilDueNanos(nowNanos)).isGreaterThanOrEqualTo(untilDueNanos);
            assertThat(nowNanos - askedNanos).isLessThanOrEqualTo(Protocol.RENEWAL_NANOS);
        }
    }
}
