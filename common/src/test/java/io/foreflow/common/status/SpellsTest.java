package io.foreflow.common.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpellsTest {
    @Test
    void spellsInAnyOrderCoverEachSecondOnce() {
        Random random = new Random(1);
        Spells spells = new Spells(1000);
        BitSet covered = new BitSet();
        for (int spell = 0; spell < 500; spell++) {
            int from = random.nextInt(2000);
            int until = from + random.nextInt(20);
            spells.add(1000L * from, 1000L * until);
            covered.set(from, until);

            assertThat(spells.seconds()).isEqualTo(covered.cardinality());
            assertThat(spells.bounds()).isSorted();
        }
    }

    @Test
    void atItsLimitItKeepsTheLongestPauses() {
        Spells spells = new Spells(2);
        spells.addAll(List.of(0L, 1000L, 9000L, 10_000L, 11_000L, 12_000L));

        assertThat(spells.bounds()).containsExactly(0L, 1000L, 9000L, 12_000L);
    }
}
