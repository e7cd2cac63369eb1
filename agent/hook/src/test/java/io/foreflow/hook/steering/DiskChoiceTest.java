package io.foreflow.hook.steering;

import static io.foreflow.hook.protocol.DiskPace.AVOIDED;
import static io.foreflow.hook.protocol.DiskPace.DEAD;
import static io.foreflow.hook.protocol.DiskPace.HUNG;
import static io.foreflow.hook.steering.ModelDisks.SLOW;
import static io.foreflow.hook.steering.ModelDisks.percentFree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.hook.protocol.DiskPace;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskChoiceTest {
    private static final int FILES = 30_000;
    private static final long TB = 1_000_000_000_000L;
    private static final DiskPace IDLE = new DiskPace(1, 60);
    private static final DiskPace BUSY = new DiskPace(1, 600);

    @Test
    void eachDirectoryGetsItsShare() {
        ModelDisks disks = percentFree(90, 90, 90, 90)
                .advise(1, new DiskPace(0.5, 0))
                .advise(2, SLOW)
                .advise(3, new DiskPace(0.98, 0));

        assertThat(parts(disks)).containsExactly(new double[] {0.4, 0.2, 0.008, 0.392}, within(0.02));
    }

    @Test
    void noFileMovesAmongEquallyPromptDisksHoweverFullTheyAre() {
        for (ModelDisks disks :
                new ModelDisks[] {percentFree(11, 45, 11), percentFree(1, 90, 50), percentFree(0, 0, 0)}) {
            IntStream.range(0, 3).forEach(disk -> disks.advise(disk, new DiskPace(0.1, 700)));

            assertThat(IntStream.range(0, 300))
                    .allMatch(file -> disks.consider(file % 3, 0).pick() == file % 3);
            assertThat(disks.tried).isEmpty();
        }
    }

    @Test
    void directoryThatTheAgentDoesNotKnowKeepsItsUsualPart() {
        ModelDisks disks = percentFree(90, 90, 90).advise(0, AVOIDED);
        disks.paces.remove(disks.path(1));

        assertThat(parts(disks)).containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.001));
    }

    @Test
    void disksAreSteeredUntilTheyNearYarnsUsualLimit() {
        assertThat(parts(percentFree(14, 14, 14).advise(0, AVOIDED))[0]).isZero();
        assertThat(parts(percentFree(11, 11, 11).advise(0, AVOIDED))[0]).isCloseTo(1 / 3.0, within(0.001));
    }

    @Test
    void muchFullerDiskTakesNoFiles() {
        assertThat(parts(percentFree(50, 30, 70).advise(0, AVOIDED)))
                .containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.001));
    }

    @Test
    void diskOfThreeIsAvoidedUntilTheOthersAreOnAverageThreePointsFuller() {
        assertThat(parts(percentFree(60, 58, 58).advise(0, AVOIDED))[0]).isZero();
        assertThat(parts(percentFree(60, 56, 56).advise(0, AVOIDED))[0]).isCloseTo(1 / 3.0, within(0.001));
        assertThat(parts(percentFree(60, 58, 54).advise(0, AVOIDED))[0]).isCloseTo(1 / 3.0, within(0.001));
    }

    @Test
    void diskWhoseInodesArePastTheMarginTakesNoFiles() {
        ModelDisks disks = percentFree(99, 99, 99)
                .advise(0, AVOIDED.withInodes(700, 1000))
                .advise(1, DiskPace.PROMPT.withInodes(670, 1000))
                .advise(2, DiskPace.PROMPT.withInodes(700, 1000));

        assertThat(parts(disks)).containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.001));
    }

    /** It has more free than the others have at all, though most of its own are in use. */
    @Test
    void diskWithManyTimesTheOthersInodesBorrowsOnlyTheMarginOfTheirs() {
        ModelDisks disks = percentFree(99, 99, 99)
                .advise(0, AVOIDED.withInodes(3200, 16_000))
                .advise(1, DiskPace.PROMPT.withInodes(960, 1000))
                .advise(2, DiskPace.PROMPT.withInodes(960, 1000));
        assertThat(parts(disks)[0]).isCloseTo(1 / 3.0, within(0.001));

        disks.advise(1, DiskPace.PROMPT.withInodes(980, 1000)).advise(2, DiskPace.PROMPT.withInodes(980, 1000));
        assertThat(parts(disks)[0]).isZero();
    }

    @Test
    void diskWithNoLimitOnInodesTakesFilesBesideOneThatHasFew() {
        ModelDisks disks = percentFree(99, 99, 99)
                .advise(0, AVOIDED.withInodes(900, 1000))
                .advise(1, DiskPace.PROMPT.withInodes(500, 1000));

        assertThat(parts(disks)).containsExactly(new double[] {0, 1 / 3.0, 2 / 3.0}, within(0.001));
    }

    @Test
    void deadDiskGetsNoFilesHoweverFarTheOthersHaveFilled() {
        assertThat(parts(percentFree(90, 30, 30).advise(0, DEAD))[0]).isZero();
    }

    @Test
    void fileIsNotMovedToADiskThatItWouldTakePastTheMargin() {
        assertThat(percentFree(90, 90).advise(0, AVOIDED).consider(0, TB / 20).pick())
                .isZero();
    }

    @Test
    void fullDiskKeepsItsOwnFiles() {
        assertThat(percentFree(1, 90).advise(1, SLOW).consider(0, 0).pick()).isZero();
    }

    @Test
    void slowVolumeIsAvoidedThoughItIsLargerThanTheOthers() {
        long[] sizes =
                IntStream.range(0, 12).mapToLong(i -> (i == 0 ? 16 : 4) * TB).toArray();
        ModelDisks halfFull = new ModelDisks(
                sizes, IntStream.range(0, 12).mapToLong(i -> sizes[i] / 2).toArray());
        halfFull.margin = DiskChooser.VOLUMES_MARGIN;
        halfFull.advise(0, SLOW);

        for (int file = 0; file < 250 * 12; file++) {
            halfFull.free[halfFull.consider(file % 12, 0).pick()] -= TB / 500;
        }

        assertThat(8 * TB - halfFull.free[0]).isLessThan(TB / 20);
    }

    @Test
    void diskThatWasJustReplacedGetsNoMoreThanItsPart() {
        assertThat(parts(percentFree(14, 14, 14, 100))[3]).isCloseTo(0.25, within(0.001));
    }

    @Test
    void idleDiskThatRefusesFilesDrawsNoneFromBusyOnes() {
        ModelDisks disks =
                percentFree(90, 90, 90).advise(0, IDLE).advise(1, BUSY).advise(2, BUSY);
        disks.refusing.add(0);

        assertThat(parts(disks)).containsOnly(new double[] {1 / 3.0}, within(0.001));
    }

    @Test
    void idleDiskThatIsNoAlternativeDoesNotHideASlowOne() {
        ModelDisks full = percentFree(90, 90, 3);
        ModelDisks refusing = percentFree(90, 90, 90);
        refusing.refusing.add(2);
        for (ModelDisks disks : new ModelDisks[] {full, refusing, percentFree(90, 90)}) {
            disks.advise(0, new DiskPace(0.1, 1200)).advise(1, BUSY).advise(2, IDLE);

            assertThat(parts(disks)[0]).isLessThan(0.06);
        }
    }

    @Test
    void hungDiskIsNotTriedAndTakesNoFilesEvenFromADeadOne() {
        ModelDisks disks = percentFree(90, 90).advise(0, DEAD).advise(1, HUNG);

        assertThat(disks.consider(0, 0).pick()).isZero();
        assertThat(disks.tried).isEmpty();
    }

    @ExpectedToFail(
            value = "any moved byte can be the one that a later write lacks",
            withExceptions = AssertionError.class)
    @Test
    void jobThatFitsWithLessThanTheMarginToSpareStillFits() {
        ModelDisks disks = percentFree(50, 50).advise(0, AVOIDED);
        long shuffledBytes = TB / 200;
        long persistedBytes = TB / 2 - shuffledBytes;

        for (int drawn = 0; drawn < 2; drawn++) {
            disks.free[disks.consider(drawn, 0).pick()] -= shuffledBytes;
        }

        assertThat(disks.free[1]).isGreaterThanOrEqualTo(persistedBytes);
    }

    private static double[] parts(ModelDisks disks) {
        double[] parts = new double[disks.count()];
        for (int file = 0; file < FILES; file++) {
            parts[disks.consider(file % parts.length, 0).pick()] += 1.0 / FILES;
        }
        return parts;
    }
}
