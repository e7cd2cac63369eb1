package io.foreflow.controller.switches;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.switches.SteadyFabric.Period;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Under a steady load, with counters that are 0.1 to 5 s old and refreshed port by port, paths and weights settle and stay. */
class SteadyLoadTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 10));
    }

    static IntStream twiceAsManySeeds() {
        return IntStream.range(0, 2 * (int) seeds().count());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFewLongTransfersOnHealthyLinksStayWhereTheyAre(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        int transfers = random.nextInt(1, 10);
        Arrays.fill(fabric.otherTraffic, random.nextBoolean() ? 0 : random.nextDouble(0.4));
        fabric.keepRunning(
                transfers, random.nextDouble(0.3, 0.9) / Math.ceil(transfers / 4.0), random.nextDouble(2, 100));

        requireStillness(fabric);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void manyShortTransfersOnHealthyLinksStayWhereTheyAre(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        Arrays.fill(fabric.otherTraffic, random.nextDouble(0.6));
        fabric.keepRunning(100, random.nextDouble(0.005, 0.04), random.nextDouble(0.5, 10));

        requireStillness(fabric);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBusyLinkLosesWeightForGood(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        fabric.otherTraffic[0] = random.nextDouble(0.5, 0.8);
        fabric.keepRunning(100, random.nextDouble(0.005, 0.025), random.nextDouble(0.5, 10));

        requireSettling(fabric);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWeakLinkThatSetsThePaceLosesWeightForGood(int seed) {
        requireSettling(withWeakLink(seed, 0.1, 0.5, 0.04, 0.08));
    }

    @ParameterizedTest
    @MethodSource("twiceAsManySeeds")
    void aWeakLinkWithRoomLosesWeightForGoodAndNothingMovesAgain(int seed) {
        assertThat(requireSettling(withWeakLink(seed, 0.1, 0.3, 0.015, 0.03)).moves())
                .isZero();
    }

    /** It may never be full, and then keeps its whole weight. */
    @ParameterizedTest
    @MethodSource("twiceAsManySeeds")
    void theWeightOfAMildlyWeakLinkWithRoomSettles(int seed) {
        SteadyFabric fabric = withWeakLink(seed, 0.3, 0.6, 0.015, 0.03);

        assertThat(settle(fabric)).as("%s", fabric).matches(Period::isStill);
    }

    /** These seeds have a link whose capacity is near the least loss that counts, and an even share that about fills it. */
    @ParameterizedTest
    @ValueSource(ints = {10, 32, 60})
    void aLinkThatIsBarelyWeakDoesNotFlicker(int seed) {
        SteadyFabric fabric = withWeakLink(seed, 0.6, 0.8, 0.015, 0.035);

        assertThat(settle(fabric)).as("%s", fabric).matches(Period::isStill);
    }

    /** In these seeds an even share nearly fills the link, and really does only once a minute or so. */
    @ParameterizedTest
    @ValueSource(ints = {103, 175, 179, 223, 272})
    void aWeakLinkThatIsSeldomFullIsNotTakenForRepaired(int seed) {
        SteadyFabric fabric = withWeakLink(seed, 0.6, 0.8, 0.015, 0.035);
        fabric.run(20);

        assertThat(IntStream.range(20, 360)
                        .mapToObj(second -> fabric.run(1).weightMax())
                        .dropWhile(weight -> weight >= 0.2))
                .isNotEmpty()
                .doesNotContain(0.25);
    }

    /** In seed 45 the link is first full after 132 s. In seed 71 its estimate is refined after 148. */
    @Test
    @ExpectedToFail(value = "a link shows its capacity only while it is full", withExceptions = AssertionError.class)
    void aWeakLinkThatIsSeldomFullSettlesAsSoon() {
        assertThat(IntStream.of(45, 70, 71)).allMatch(seed -> settle(withWeakLink(seed, 0.3, 0.6, 0.015, 0.03))
                .isStill());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRepairedLinkRegainsItsWeightOnceTheOthersAreFull(int seed) {
        SteadyFabric fabric = repairedBesideRoom(seed);
        fabric.keepRunning(100, 0.03, 5);

        requireWholeWeight(fabric);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRepairedLinkRegainsItsWeightOnceItsRackIsIdle(int seed) {
        SteadyFabric fabric = repairedBesideRoom(seed);
        fabric.stopAll();

        requireWholeWeight(fabric);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void otherTrafficThatBeginsOnAllLinksAtOnceChangesNoWeight(int seed) {
        SteadyFabric fabric = new SteadyFabric(new SplittableRandom(seed));
        Arrays.fill(fabric.otherTraffic, 0.4);

        assertThat(fabric.run(120)).as("%s", fabric).isEqualTo(new Period(0.25, 0.25, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aFewTransfersThatOverfillLinksInTurnStopMoving(int waiting) {
        assertThat(IntStream.range(0, 30)).allMatch(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            SteadyFabric fabric = new SteadyFabric(random);
            fabric.keepRunning(6, random.nextDouble(0.3, 0.8), random.nextDouble(0.5, 10));
            fabric.queueAhead(waiting);
            return settle(fabric).equals(new Period(0.25, 0.25, 0));
        });
    }

    @ParameterizedTest
    @MethodSource("twiceAsManySeeds")
    void aFewLargeTransfersFindAWeakLinkAndMoveAtMostOnceAMinute(int seed) {
        Period period = settle(fewBesideAWeakLink(seed));

        assertThat(period.weightMax()).isLessThan(0.2);
        assertThat(period.moves()).isLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFastTransferNowAndThenDoesNotHideAWeakLink(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        fabric.capacity[0] = random.nextDouble(0.3, 0.5);
        fabric.keepRunning(100, 0.04, 0.2);
        fabric.reportsOneIn = 211;
        fabric.queueAhead(60);
        fabric.run(60);

        assertThat(fabric.run(10).weightMax()).as("%s", fabric).isLessThan(0.2);
    }

    @Test
    void aFewLargeTransfersBesideAWeakLinkStopMoving() {
        assertThat(IntStream.range(0, 20))
                .allMatch(seed -> settle(fewBesideAWeakLink(seed)).moves() == 0);
    }

    /** One of them would fill it, and two fill a sound link. */
    private static SteadyFabric fewBesideAWeakLink(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        fabric.capacity[0] = random.nextDouble(0.1, 0.4);
        fabric.keepRunning(4, random.nextDouble(0.5, 0.8), random.nextDouble(0.5, 10));
        fabric.queueAhead(1);
        return fabric;
    }

    /** 100 transfers, which each take the same share of an uplink. */
    private static SteadyFabric withWeakLink(
            int seed, double capacityMin, double capacityMax, double shareMin, double shareMax) {
        SplittableRandom random = new SplittableRandom(seed);
        SteadyFabric fabric = new SteadyFabric(random);
        fabric.capacity[0] = random.nextDouble(capacityMin, capacityMax);
        fabric.keepRunning(100, random.nextDouble(shareMin, shareMax), random.nextDouble(0.5, 10));
        return fabric;
    }

    private static SteadyFabric repairedBesideRoom(int seed) {
        SteadyFabric fabric = withWeakLink(seed, 0.1, 0.3, 0.015, 0.03);
        requireSettling(fabric);
        fabric.capacity[0] = 1;
        return fabric;
    }

    private static Period settle(SteadyFabric fabric) {
        fabric.run(120);
        return fabric.run(240);
    }

    private static void requireWholeWeight(SteadyFabric fabric) {
        fabric.run(300);

        assertThat(fabric.run(10).weightMin()).as("%s", fabric).isEqualTo(0.25);
    }

    private static void requireStillness(SteadyFabric fabric) {
        fabric.run(60);

        assertThat(fabric.run(240)).as("%s", fabric).isEqualTo(new Period(0.25, 0.25, 0));
    }

    /** An estimate may still be refined. Of 100 transfers, each stays for minutes. */
    private static Period requireSettling(SteadyFabric fabric) {
        Period period = settle(fabric);

        assertThat(period)
                .as("%s", fabric)
                .matches(settled -> settled.weightMax() < 0.2
                        && settled.weightMax() - settled.weightMin() < 0.05
                        && settled.moves() < 100);
        return period;
    }
}
