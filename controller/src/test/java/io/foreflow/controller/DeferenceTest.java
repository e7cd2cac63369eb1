package io.foreflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeferenceTest {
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
        Deference deference = new Deference(0);
        return IntStream.range(0, 2000)
                .filter(millis -> deference.shouldWait(storming.test(millis), millis * 1_000_000L))
                .count();
    }
}
