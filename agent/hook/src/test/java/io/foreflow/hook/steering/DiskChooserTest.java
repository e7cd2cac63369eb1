package io.foreflow.hook.steering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.hook.rig.MockAdviser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskChooserTest {
    private static final long DISK_BYTES = 100_000;
    private static final int FILES = 30_000;

    @TempDir
    Path hook;

    @SuppressWarnings("ArrayRecordComponent")
    private record Disks(long... free) implements Candidates {
        @Override
        public int count() {
            return free.length;
        }

        @Override
        public String path(int directory) {
            return "/data/" + directory + "/job";
        }

        @Override
        public long freeBytes(int directory) {
            return free[directory];
        }

        @Override
        public long totalBytes(int directory) {
            return DISK_BYTES;
        }
    }

    @Test
    void eachDirectoryGetsItsShare() {
        assertThat(parts(percentFree(90, 90, 90, 90), 1, 0.5, 0.02, 0.98))
                .containsExactly(new double[] {0.4, 0.2, 0.008, 0.392}, within(0.02));
    }

    @Test
    void equalSharesMoveNoFileHoweverSmallTheyAreAndHoweverFullEqualDisksAre() {
        for (int free : new int[] {90, 12, 3, 0}) {
            for (int drawn = 0; drawn < 3; drawn++) {
                assertThat(DiskChooser.choose(
                                new double[] {0.1, 0.1, 0.1}, space(percentFree(free, free, free), 0), drawn))
                        .isEqualTo(drawn);
            }
        }
    }

    @Test
    void directoryThatTheAgentDoesNotKnowKeepsItsUsualPart() {
        assertThat(parts(percentFree(90, 90, 90), 0, Double.NaN, 1))
                .containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.02));
    }

    @Test
    void disksThatAreAllFourFifthsFullAreStillSteered() {
        assertThat(parts(percentFree(20, 20, 20), 0, 1, 1)[0]).isZero();
    }

    @Test
    void muchFullerDiskTakesNoFilesForSpeed() {
        assertThat(parts(percentFree(60, 20, 60), 0, 1, 0.2))
                .containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.02));
    }

    /** Each seed has its own disks, files and shares, and its agent dies at some point. */
    @Test
    void workThatFitsWithoutSteeringFitsWithItAndStaysUnderYarnsLimit() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            long[] free = random.longs(2 + random.nextInt(11), DISK_BYTES / 8, DISK_BYTES)
                    .toArray();
            long[] stock = free.clone();
            double[] shares = random.doubles(free.length)
                    .map(x -> Math.max(0.02, x * x * x))
                    .toArray();
            long limit = seed % 2 == 0 ? DISK_BYTES / 10 : 0;
            int lastAdvised = random.nextInt(20_000);
            for (int file = 0; ; file++) {
                int drawn = random.nextInt(free.length);
                long bytes = 1L + random.nextInt(100);
                stock[drawn] -= bytes;
                if (stock[drawn] < limit + 300) {
                    break;
                } else if (file == lastAdvised) {
                    Arrays.fill(shares, 1);
                }
                int chosen = DiskChooser.choose(shares.clone(), space(new Disks(free), 0), drawn);
                free[chosen] -= bytes;
                assertThat(free[chosen]).as("seed %d", seed).isGreaterThanOrEqualTo(limit);
            }
        }
    }

    /** Files that cannot be steered may come at any moment, and the fullest disk decides how many of them fit. */
    @Test
    void fullestDiskNeverHasATenthOfADiskLessFreeThanWithoutSteering() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            long[] free = random.longs(2 + random.nextInt(11), DISK_BYTES / (1 + seed % 8) - 1, DISK_BYTES)
                    .toArray();
            long[] stock = free.clone();
            double[] shares = random.doubles(free.length)
                    .map(x -> Math.max(0.02, x * x * x))
                    .toArray();
            long lostBytes = 0;
            for (int file = 0; least(stock) > 0; file++) {
                int drawn = file % free.length;
                stock[drawn] -= 100;
                free[DiskChooser.choose(shares.clone(), space(new Disks(free), 100), drawn)] -= 100;
                lostBytes = Math.max(lostBytes, least(stock) - least(free));
            }
            assertThat(lostBytes).as("seed %d", seed).isLessThanOrEqualTo(DISK_BYTES / 10 + 200);
        }
    }

    @Test
    void slowDiskOfThreeIsAvoidedUntilTheOthersAreThirtyPointsFuller() {
        assertThat(parts(percentFree(60, 31, 31), 0, 1, 1)[0]).isZero();
        assertThat(parts(percentFree(60, 29, 29), 0, 1, 1)[0]).isCloseTo(1 / 3.0, within(0.001));
    }

    @Test
    void fileIsNotMovedToADiskThatItWouldFill() {
        assertThat(DiskChooser.choose(new double[] {0, 1}, space(percentFree(90, 50), DISK_BYTES / 2), 0))
                .isZero();
    }

    @Test
    void diskThatIsShortOfSpaceGivesItsFilesToAnAvoidedDiskButNotToADeadOne() {
        Disks disks = percentFree(11, 90);

        assertThat(DiskChooser.choose(new double[] {1, 1e-9}, space(disks, 0), 0))
                .isOne();
        assertThat(DiskChooser.choose(new double[] {1, 0}, new FreeSpace(disks, disk -> disk == 1, 0), 0))
                .isZero();
    }

    @Test
    void ruleOnFreeSpaceOutlastsTheAdvice() throws Exception {
        DiskChooser chooser = chooserAfter(1, 0, 1);

        for (int i = 0; i < 100; i++) {
            assertThat(chooser.choose(percentFree(11, 40, 11), 0, 0)).isEqualTo(1);
            assertThat(chooser.choose(percentFree(90, 90, 90), i % 3, 0)).isEqualTo(i % 3);
        }
        assertThat(chooser.chancesToStay(percentFree(11, 40, 90))).containsExactly(0, 1, 1);
    }

    @Test
    void nothingMovesWhereNoAgentHasSteered() throws Exception {
        assertThat(DiskChooser.forTasks(hook.toString()).choose(percentFree(1, 90), 0, 0))
                .isZero();

        DiskChooser observed = chooserAfter();
        assertThat(observed.isOn()).isFalse();
        assertThat(observed.choose(percentFree(1, 90), 0, 0)).isZero();
    }

    private DiskChooser chooserAfter(double... shares) throws IOException, InterruptedException {
        List<Path> directories = List.of(Path.of("/data/0"), Path.of("/data/1"), Path.of("/data/2"));
        new MockAdviser(hook, DiskShares.FOR_TASKS, directories, shares).close();
        Thread.sleep(AdviceFile.LEASE_MILLIS);
        return DiskChooser.forTasks(hook.toString());
    }

    private static long least(long[] bytes) {
        return Arrays.stream(bytes).min().orElseThrow();
    }

    private static Disks percentFree(int... percents) {
        return new Disks(IntStream.of(percents)
                .mapToLong(percent -> percent * DISK_BYTES / 100)
                .toArray());
    }

    private static FreeSpace space(Disks disks, long fileBytes) {
        return new FreeSpace(disks, directory -> false, fileBytes);
    }

    private static double[] parts(Disks disks, double... shares) {
        double[] parts = new double[shares.length];
        for (int file = 0; file < FILES; file++) {
            parts[DiskChooser.choose(shares.clone(), space(disks, 0), file % shares.length)] += 1.0 / FILES;
        }
        return parts;
    }
}
