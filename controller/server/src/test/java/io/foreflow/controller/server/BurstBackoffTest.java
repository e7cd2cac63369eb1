package io.foreflow.controller.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstBackoffTest {
    @Test
    void waitsOutAShortStorm() {
        assertThat(millisWaited(millis -> millis >= 100 && millis < 150)).isEqualTo(50);
    }

    @Test
    void neitherALongStormNorManyShortOnesTakeOverAFifthOfTheTime() {
        assertThat(millisWaited(millis -> true)).isEqualTo(400);
        assertThat(millisWaited(millis -> millis % 50 != 49)).isBetween(300L, 400L);
    }

    private static long millisWaited(IntPredicate storming) {
        BurstBackoff burstBackoff = new BurstBackoff(0);
        return IntStream.range(0, 2000)
                .filter(millis -> burstBackoff.shouldWait(storming.test(millis), millis * 1_000_000L))
                .count();
    }
}
