package io.foreflow.controller.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapNeedTest {
    private static final long MB = 1 << 20;

    private final HeapNeed need = new HeapNeed(384 * MB);

    @Test
    void aBurstOfGarbageDoesNotGrowASmallClustersHeapButDataThatStaysDoes() {
        assertThat(LongStream.of(100, 420, 560, 560, 328, 100).map(live -> need.look(1, live * MB)))
                .allMatch(bytes -> bytes < 400 * MB);

        assertThat(LongStream.range(0, 30).map(look -> need.look(1, 300 * MB))).endsWith(500 * MB);
    }

    /** The figures are those of a leader with 12.5 million transfers, and of a snapshot. All else takes 300 MB. */
    @Test
    void aHundredHostsFitInAGigabyteWithAllThatTheyMayAnnounce() {
        assertThat(LongStream.range(0, 60).map(look -> need.look(100, (look == 30 ? 830 : 440) * MB)))
                .allMatch(bytes -> bytes < 700_000_000);
    }

    @Test
    void aLargeClustersHeapGrowsAtOnce() {
        assertThat(need.look(1000, 1000 * MB)).isEqualTo(3000 * MB);
    }
}
