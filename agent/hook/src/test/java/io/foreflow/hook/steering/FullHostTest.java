package io.foreflow.hook.steering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Eleven disks of 8 TB have 14% free, which is 320 GB each before YARN stops using them. The twelfth is emptier. */
class FullHostTest {
    private static final int DISKS = 12;
    private static final int EMPTIER = 0;
    private static final long DISK_BYTES = 8_000_000_000_000L;
    private static final long FILE_BYTES = 30_000_000;
    private static final int FILES = 12_000;

    @Test
    void aDiskThatWasJustReplacedDoesNotGetMostOfTheNewFiles() {
        assertThat(partOfTheEmptierDisk(1, 1)).isLessThan(0.25);
    }

    @Test
    void aSlowDiskThatIsALittleEmptierGetsNoMoreThanWithoutSteering() {
        assertThat(partOfTheEmptierDisk(0.2, 0.02)).isLessThan(1.2 / DISKS);
    }

    @Test
    void largeDiskGivesItsFilesUpOnlyJustBeforeYarnsLimitAndJustBeforeItIsFull() {
        assertThat(LongStream.of(900, 815, 805, 790, 400, 15, 5).filter(gigabytes -> {
                    long[] free = new long[DISKS];
                    Arrays.fill(free, DISK_BYTES);
                    free[1] = gigabytes * 1_000_000_000;
                    return disksWith(free).space().isShort(1);
                }))
                .containsExactly(805L, 5L);
    }

    @Test
    void aDiskThatIsPastYarnsLimitTakesNoFilesFromEmptierOnes() {
        long[] free = justBeforeYarnsLimit();
        free[1] = 200_000_000_000L;

        assertThat(partOf(1, free, 1)).isLessThan(1.2 / DISKS);
    }

    @Test
    void aSlowDiskGetsNoMoreThanWithoutSteeringWhileTheOthersHaveRoomForTheirOwnFiles() {
        assertThat(partOf(EMPTIER, justBeforeYarnsLimit(), 0.02)).isLessThan(1.2 / DISKS);
    }

    /** All but the emptier one have 45 GB of room. */
    private static long[] justBeforeYarnsLimit() {
        long[] free = new long[DISKS];
        Arrays.fill(free, DISK_BYTES / 10 + 45_000_000_000L);
        free[EMPTIER] = DISK_BYTES / 2;
        return free;
    }

    /** Without steering, these files would take 30 GB of each disk. */
    private static double partOfTheEmptierDisk(double partFree, double share) {
        long[] free = new long[DISKS];
        Arrays.fill(free, DISK_BYTES * 14 / 100);
        free[EMPTIER] = (long) (partFree * DISK_BYTES);
        return partOf(EMPTIER, free, share);
    }

    private static double partOf(int watched, long[] free, double shareOfTheEmptier) {
        double[] shares = new double[DISKS];
        Arrays.fill(shares, 1);
        shares[EMPTIER] = shareOfTheEmptier;
        ModelDisks disks = disksWith(free);
        int taken = 0;
        for (int file = 0; file < FILES; file++) {
            taken += disks.write(FILE_BYTES, shares, file % DISKS) == watched ? 1 : 0;
        }
        return (double) taken / FILES;
    }

    private static ModelDisks disksWith(long[] free) {
        return new ModelDisks(LongStream.generate(() -> DISK_BYTES).limit(DISKS).toArray(), free);
    }
}
