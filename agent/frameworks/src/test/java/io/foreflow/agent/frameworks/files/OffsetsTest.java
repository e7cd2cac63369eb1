package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class OffsetsTest {
    @Property(seed = "1", tries = 300)
    void areExactIfTheyFitAndOtherwiseRiseThroughTheOnesThatWereKept(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        long[] truth = new long[2 + random.nextInt(300)];
        Arrays.setAll(truth, p -> p == 0 ? 0 : truth[p - 1] + (random.nextLong(1L << 32) >> random.nextInt(40)));
        int partitions = truth.length - 1;
        int keptMax = 1 + random.nextInt(400);
        Offsets offsets = Offsets.read(partitions, keptMax, p -> truth[p]).orElseThrow();

        int reach = partitions <= keptMax ? 0 : partitions / keptMax;
        assertThat(offsets.keptCount()).isLessThanOrEqualTo(keptMax + 1);
        assertThat(offsets.offsetOf(partitions)).isEqualTo(truth[partitions]);
        for (int p = 0; p < partitions; p++) {
            assertThat(offsets.offsetOf(p))
                    .isBetween(truth[Math.max(0, p - reach)], truth[Math.min(partitions, p + reach)]);
            assertThat(offsets.offsetOf(p + 1) - offsets.offsetOf(p)).isBetween(0L, offsets.partitionMaxBytes());
        }
    }

    @Example
    void oneApplicationLeavesRoomAndPrecisionForTheNext() {
        Quota quota = new Quota(1000, 100_000);
        int outputs = 0;
        for (; quota.hasRoom("greedy"); outputs++) {
            quota.charge("greedy", 1, quota.offsetsFor("greedy"));
        }
        assertThat(outputs).isEqualTo(750);
        assertThat(quota.hasRoom("next")).isTrue();
        assertThat(quota.offsetsFor("next")).isGreaterThan(4 * quota.offsetsFor("greedy"));
    }
}
