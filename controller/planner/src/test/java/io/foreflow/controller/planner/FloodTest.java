package io.foreflow.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.controller.planner.paths.Sampling;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 10,000 hosts announce outputs of 20 blocks in turn. */
class FloodTest {
    private static final int HOSTS = 10_000;
    private static final int BLOCKS = 20;

    private final Sampling sampling = new Sampling();
    private long outputs;
    private long nowNanos = -5_000_000_000L;

    @Test
    void everyBlockOfAStormIsFollowed() {
        assertThat(announce(400_000, 0).getCount()).isEqualTo(400_000);
    }

    @Test
    void aLastingFloodCostsBoundedWorkAndKeepsItsTotal() {
        announce(15_000_000, 10);
        IntSummaryStatistics weights = announce(15_000_000, 10);

        assertThat(weights.getCount()).isLessThan(2_700_000);
        assertThat(weights.getSum()).isCloseTo(15_000_000, withinPercentage(2));
    }

    @Test
    void allAreFollowedAgainSoonAfterIt() {
        announce(15_000_000, 10);
        announce(500_000, 5);

        assertThat(announce(100_000, 1).getCount()).isEqualTo(100_000);
    }

    @Test
    void aPlannerThatFallsBehindFollowsFewerUntilItHasCaughtUp() {
        sampling.runsBehind(80_000_000);
        IntSummaryStatistics weights = announce(400_000, 0);
        sampling.runsBehind(0);

        assertThat(weights.getCount()).isLessThan(30_000);
        assertThat(weights.getSum()).isCloseTo(400_000, withinPercentage(10));
        assertThat(announce(100_000, 1).getCount()).isEqualTo(100_000);
    }

    @Test
    void aNewLeaderFollowsASampleOfAFullLedgerAndAllOfASmallOne() {
        int oneIn = Sampling.oneInOfEarlier(50_000_000);
        IntSummaryStatistics weights = IntStream.range(0, 50_000_000)
                .map(block -> Sampling.isPicked(block % HOSTS, block / HOSTS, oneIn) ? oneIn : 0)
                .filter(weight -> weight > 0)
                .summaryStatistics();

        assertThat(weights.getCount()).isLessThan(5_000_000);
        assertThat(weights.getSum()).isCloseTo(50_000_000, withinPercentage(2));
        assertThat(Sampling.oneInOfEarlier(4_000_000)).isOne();
    }

    @Test
    void aSmallClustersLastingBlocksTakeBoundedMemoryAndKeepTheirTotal() {
        int hosts = 100;
        int[] followed = new int[hosts];
        long total = 0;
        for (int block = 0; block < 24_000_000; block++) {
            int host = block % hosts;
            nowNanos += 10_000;
            sampling.advance(followed[host], hosts, nowNanos);
            int weight = sampling.weightOf(host, block / hosts);
            followed[host] += Integer.signum(weight);
            total += weight;
        }

        assertThat(IntStream.of(followed).sum()).isBetween(5_000_000, 7_500_000);
        assertThat(total).isCloseTo(24_000_000, withinPercentage(10));
    }

    /** Returns the weights of those that are followed. */
    private IntSummaryStatistics announce(int blocks, int seconds) {
        IntSummaryStatistics weights = new IntSummaryStatistics();
        for (int left = blocks; left > 0; left -= BLOCKS, outputs++) {
            nowNanos += seconds * 1_000_000_000L * BLOCKS / blocks;
            sampling.advance(0, HOSTS, nowNanos);
            for (int block = 0; block < BLOCKS; block++) {
                int weight = sampling.weightOf((int) (outputs % HOSTS), outputs / HOSTS * BLOCKS + block);
                if (weight > 0) {
                    weights.accept(weight);
                }
            }
        }
        return weights;
    }
}
