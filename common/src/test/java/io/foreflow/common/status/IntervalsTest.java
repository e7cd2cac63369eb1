package io.foreflow.common.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntervalsTest {
    @Test
    void intervalsInAnyOrderCoverEachSecondOnce() {
        Random random = new Random(1);
        Intervals intervals = new Intervals(1000);
        BitSet covered = new BitSet();
        for (int interval = 0; interval < 500; interval++) {
            int from = random.nextInt(2000);
            int until = from + random.nextInt(20);
            intervals.add(1000L * from, 1000L * until);
            covered.set(from, until);

            assertThat(intervals.seconds()).isEqualTo(covered.cardinality());
            assertThat(intervals.bounds()).isSorted();
        }
    }

    @Test
    void atItsLimitItKeepsTheLongestPauses() {
        Intervals intervals = new Intervals(2);
        intervals.addAll(List.of(0L, 1000L, 9000L, 10_000L, 11_000L, 12_000L));

        assertThat(intervals.bounds()).containsExactly(0L, 1000L, 9000L, 12_000L);
    }
}
