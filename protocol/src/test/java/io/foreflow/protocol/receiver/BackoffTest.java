package io.foreflow.protocol.receiver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private long nowNanos;

    @Test
    void sessionsThatKeepFailingWaitUpTo400Millis() {
        assertThat(longestWaitMillis(new Backoff(new Random(1), nowNanos), 100, 200))
                .isBetween(300L, 400L);
    }

    @Test
    void aLeaseThatLastsOrANewLeaderEndsTheLongWaits() {
        Backoff backoff = new Backoff(new Random(1), nowNanos);

        longestWaitMillis(backoff, 10, 200);
        assertThat(longestWaitMillis(backoff, 1, 1000)).isZero();

        longestWaitMillis(backoff, 10, 200);
        backoff.opened(true, nowNanos);
        assertThat(longestWaitMillis(backoff, 1, 200)).isLessThanOrEqualTo(50);
    }

    private long longestWaitMillis(Backoff backoff, int sessions, long eachMillis) {
        long longestMillis = 0;
        for (int session = 0; session < sessions; session++) {
            backoff.opened(false, nowNanos);
            nowNanos += MILLISECONDS.toNanos(eachMillis);
            backoff.ended(nowNanos);
            for (long waitedMillis = 1; !backoff.isOver(nowNanos); waitedMillis++) {
                nowNanos += MILLISECONDS.toNanos(1);
                longestMillis = Math.max(longestMillis, waitedMillis);
            }
        }
        return longestMillis;
    }
}
