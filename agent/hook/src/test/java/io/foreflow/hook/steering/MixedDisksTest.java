package io.foreflow.hook.steering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The rule on free space, on hosts whose disks differ in size, as they do once some have been replaced. */
class MixedDisksTest {
    private static final long TB = 1_000_000_000_000L;
    private static final long FILE_BYTES = 2_000_000_000L;
    private static final double SLOW = 0.02;
    private static final int SEEDS = 200;

    @Test
    void slowDiskIsAvoidedThoughItIsLargerThanTheOthers() {
        long[] sizes = LongStream.range(0, 12).map(i -> (i == 0 ? 16 : 4) * TB).toArray();
        double[] shares =
                IntStream.range(0, 12).mapToDouble(i -> i == 0 ? SLOW : 1).toArray();
        Host halfFull = new Host(sizes, i -> sizes[i] / 2, shares);

        halfFull.writeToEach(TB / 2);

        assertThat(8 * TB - halfFull.free[0]).isLessThan(TB / 20);
    }

    @Test
    void workThatStaysUnderYarnsLimitWithoutSteeringDoesSoWithIt() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Host host = Host.drawn(seed);
            long roomBytes = host.least(0.1);

            host.writeToEach(roomBytes - 5 * FILE_BYTES);

            assertThat(host.least(0.1)).as("seed %d", seed).isGreaterThanOrEqualTo(Math.min(0, roomBytes));
        }
    }

    @Test
    void workThatJustFitsWithoutSteeringFitsWithIt() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Host host = Host.drawn(seed);

            host.writeToEach(host.least(0) - 5 * FILE_BYTES);

            assertThat(host.least(0)).as("seed %d", seed).isNotNegative();
        }
    }

    @Test
    void filesThatCannotBeSteeredStillFitIfAllWouldHaveStayedUnderYarnsLimit() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Host host = Host.drawn(seed);
            long halfBytes = host.least(0.1) / 2 - 5 * FILE_BYTES;

            host.writeToEach(halfBytes);

            assertThat(host.least(0)).as("seed %d", seed).isGreaterThanOrEqualTo(halfBytes);
        }
    }

    private static final class Host extends ModelDisks {
        private final double[] shares;

        Host(long[] sizes, IntToLongFunction free, double[] shares) {
            super(sizes, IntStream.range(0, sizes.length).mapToLong(free).toArray());
            this.shares = shares;
        }

        /** Work fits most tightly where all disks would reach a limit together, so most seeds have that. */
        static Host drawn(int seed) {
            Random random = new Random(seed);
            long[] sizes = random.ints(2 + random.nextInt(11), 0, 3)
                    .mapToLong(doublings -> (4 * TB) << doublings)
                    .toArray();
            double[] shares = random.ints(sizes.length, 0, 2)
                    .mapToDouble(i -> i == 0 ? SLOW : 1)
                    .toArray();
            long spare = (long) ((0.5 + 3 * random.nextDouble()) * TB);
            IntToLongFunction[] kinds = {
                i -> spare, i -> spare + sizes[i] / 10, i -> (long) (sizes[i] * (0.12 + 0.88 * random.nextDouble()))
            };
            return new Host(sizes, kinds[seed % kinds.length], shares);
        }

        /** The framework draws each disk for so many bytes. */
        void writeToEach(long bytes) {
            for (long file = 0; file < bytes / FILE_BYTES * count(); file++) {
                write(FILE_BYTES, shares, (int) (file % count()));
            }
        }

        /** The least that any disk has free, beyond this part of it. */
        long least(double part) {
            long[] beyond = free.clone();
            Arrays.setAll(beyond, i -> free[i] - (long) (part * (double) sizes[i]));
            return Arrays.stream(beyond).min().orElseThrow();
        }
    }
}
