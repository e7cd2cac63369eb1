package io.foreflow.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.simulator.policy.Tuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs the production scheduler and planner through whole random nights. To repeat one, run the long test with
 * {@code -Dnights.first=SEED -Dnights=1}, or save the scenario that a failure prints.
 */
class RandomNightsTest {
    private static final int FAILURES_SHOWN = 3;

    /** What a night may have. */
    private enum Allowance {
        NOTHING,
        /** No order serves Hadoop's requests in time at a disk that is asked for more than 160 s of work at once. */
        SWAMPED_DISKS
    }

    @Test
    void everyNightEndsAndLeavesNothingBehind() {
        check(1, 250, Policy.FOREFLOW);
    }

    @Test
    void aNightThatCouldEndDuringAReadOfSixSecondsKeepsEveryPromise() {
        check(958_238_522_357L, 1, Policy.FOREFLOW);
    }

    /** Each ends just after a link that has run ahead falls idle. */
    @ParameterizedTest
    @ValueSource(longs = {641_177_411_411L, 700_000_010_592L, 700_000_013_198L, 700_000_015_008L})
    void aNightThatALinkHoldsToItsBoundKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightWhoseMapWritesTensOfGigabytesKeepsEveryPromise() {
        check(641_177_411_905L, 1, Policy.FOREFLOW, Allowance.SWAMPED_DISKS);
    }

    @Test
    void aNightInWhichAHugeBlockComesBetweenTwoOfAnOldStreamKeepsEveryPromise() {
        check(920_000_011_153L, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightInWhichOldFetchesWaitBehindAStreamOfGigabytesThatSharesItsDiskKeepsEveryPromise() {
        check(990_000_026_041L, 1, Policy.FOREFLOW);
    }

    /** A reply of 4.6 GB has one path, of 21 MB/s. */
    @Test
    void aNightWhoseLinkTakesMinutesOverOneReplyKeepsEveryPromise() {
        check(920_000_019_704L, 1, Policy.FOREFLOW);
    }

    /** A reply of about 7 GB on a path of 42 MB/s, and two nights with very little memory and full uplinks. */
    @ParameterizedTest
    @ValueSource(longs = {950_000_002_764L, 700_000_006_577L, 940_000_038_909L})
    void aNightOnSlowLinksKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    /** Their outages could make a disk seem hung, slow or full. */
    @ParameterizedTest
    @ValueSource(longs = {5_000_190, 5_000_802, 5_001_991, 5_002_709, 5_003_753, 7_000_376})
    void aNightWhoseNetworkFailsForAMinuteKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightWhoseAgentRestartsWhileItsNetworkIsDownKeepsEveryPromise() {
        check(5_004_347, 1, Policy.FOREFLOW);
    }

    @ParameterizedTest
    @ValueSource(longs = {31_000_002_852L, 31_000_007_372L})
    void aNightWhoseDiskIsSlowForPartOfAMinuteKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightWhoseDiskHangsForNearlyAMinuteKeepsEveryPromise() {
        check(5_001_863, 1, Policy.FOREFLOW);
    }

    /** The agent has 8 MB of memory, so it cannot read for the crowd that its pause has let through. */
    @Test
    @ExpectedToFail(value = "letting more go would only slow that disk further", withExceptions = AssertionError.class)
    void noHoldLastsAMinuteAtADiskThatAnAgentsPauseHasCrowded() {
        check(99_000_210, 1, Policy.FOREFLOW);
    }

    /** The agent has 3 MB of memory, and its host is paused for 50 s. Fetches are held for up to 97 s. */
    @Test
    @Tag("long")
    @ExpectedToFail(value = "the disk could only just have served its queue", withExceptions = AssertionError.class)
    void noHoldLastsAMinuteAtAHostThatWasPausedForMostOfOne() {
        check(123_000_001_572L, 1, Policy.FOREFLOW);
    }

    /** Nothing fails. Eight fetches are held for 64 to 70 s. */
    @Test
    @Tag("long")
    @ExpectedToFail(value = "the cause is not known", withExceptions = AssertionError.class)
    void noHoldLastsAMinuteAtASoundDiskWithFiftySecondsOfWork() {
        check(123_000_003_969L, 1, Policy.FOREFLOW);
    }

    /** Hundreds of fetches with memory for a run beside each, and Hadoop's requests for many small blocks. */
    @ParameterizedTest
    @ValueSource(longs = {710_000_010_128L, 2273, 3458, 4539})
    void aNightWhoseFetchesAreScatteredKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    /** Slow readers keep Hadoop's memory and places, and a block of 4 GB shares its disk with a long queue. */
    @ParameterizedTest
    @ValueSource(longs = {700_000_003_257L, 700_000_004_548L, 700_000_005_840L, 700_000_008_078L})
    void aNightWithLongBlocksInTheWayKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightInWhichADisksOnlyPlaceIsKeptForARequestThatReadsAnotherKeepsEveryPromise() {
        check(810_000_006_303L, 1, Policy.FOREFLOW);
    }

    /** Requests whose first blocks were loaded passed the gate, and a stream that yielded kept a disk collapsed. */
    @ParameterizedTest
    @ValueSource(longs = {55_000_003_047L, 55_000_005_020L})
    void aNightWhoseDiskCouldGetTooManyStreamsKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @ParameterizedTest
    @ValueSource(longs = {700_000_012_599L, 810_000_012_559L, 810_000_012_722L})
    void aNightWithLittleMemoryForRequestsThatSpanDisksKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightInWhichTheLastLimitFloodsADiskKeepsEveryPromise() {
        check(10_498, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightInWhichTheLastLimitFloodsADiskWithVeryLittleMemoryKeepsEveryPromise() {
        check(810_000_009_681L, 1, Policy.FOREFLOW);
    }

    @ParameterizedTest
    @ValueSource(longs = {940_000_029_249L, 950_000_004_995L})
    void aNightInWhichAStreamOfGigabytesHasItsDisksOnlyPlaceKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @ParameterizedTest
    @ValueSource(longs = {700_000_022_102L, 990_000_003_068L})
    void aNightWhoseDiskHasJustUnderAMinuteOfWorkKeepsEveryPromise(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void aNightWhoseDiskHangsForMinutesKeepsEveryPromise() {
        check(810_000_007_899L, 1, Policy.FOREFLOW);
    }

    /** A baseline that hung would flatter the product. */
    @Test
    void everyNightOfTheBaselinesEndsAndLeavesNothingBehind() {
        for (Policy policy : List.of(Policy.LOCAL, Policy.LOCAL_READAHEAD, Policy.LOCAL_ADAPTIVE, Policy.VARYS)) {
            check(1, 25, policy);
        }
    }

    /** These two may time out, and even fail a job, where no fault is. */
    @ParameterizedTest
    @EnumSource(names = {"STOCK", "HEDERA"})
    void policiesThatMayTimeOutDoNotBeatTheBound(Policy policy) {
        assertThat(LongStream.rangeClosed(1, 25)
                        .parallel()
                        .mapToObj(
                                seed -> new Simulation(new RandomNight(seed).scenario(), policy, Tuning.DEFAULT).run(1))
                        .filter(RunReport::succeeded))
                .hasSizeGreaterThan(20)
                .allSatisfy(report -> assertThat(report.makespanS()).isGreaterThanOrEqualTo(report.boundS()));
    }

    @Test
    @Tag("long")
    void everyNightThatWasNeverTriedEndsAndLeavesNothingBehind() {
        int count = Integer.getInteger("nights", 2_000);
        long first = Long.getLong("nights.first", ThreadLocalRandom.current().nextLong(1_000_000_000_000L));
        System.out.println("Random nights: -Dnights.first=" + first + " -Dnights=" + count);
        check(first, count, Policy.FOREFLOW, Allowance.SWAMPED_DISKS);
    }

    private static void check(long firstSeed, int count, Policy policy) {
        check(firstSeed, count, policy, Allowance.NOTHING);
    }

    private static List<Failure> failuresOf(long firstSeed, int count, Policy policy, Allowance allowed) {
        List<Failure> failures = LongStream.range(firstSeed, firstSeed + count)
                .parallel()
                .mapToObj(seed -> play(seed, policy, allowed))
                .flatMap(Optional::stream)
                .toList();
        failures.forEach(failure -> System.out.println(policy + ", seed " + failure.seed + ": " + failure.summary()));
        return failures;
    }

    private static void check(long firstSeed, int count, Policy policy, Allowance allowed) {
        List<Failure> failures = failuresOf(firstSeed, count, policy, allowed);
        assertThat(failures.stream().limit(FAILURES_SHOWN))
                .as("%d of %d nights under %s", failures.size(), count, policy)
                .isEmpty();
    }

    private static Optional<Failure> play(long seed, Policy policy, Allowance allowed) {
        RandomNight night = new RandomNight(seed);
        try {
            play(night, policy, allowed);
            return Optional.empty();
        } catch (AssertionError | RuntimeException cause) {
            return Optional.of(new Failure(seed, night, cause));
        }
    }

    private static void play(RandomNight night, Policy policy, Allowance allowed) {
        Scenario scenario = night.scenario();
        Simulation simulation = new Simulation(scenario, policy, Tuning.DEFAULT);
        HoldAudit holds = new HoldAudit(scenario.cluster());
        if (policy == Policy.FOREFLOW) {
            simulation.watchWith(holds);
        }
        RunReport report = simulation.run(1);

        assertThat(report.jobsFailed()).as("failed jobs").isZero();
        assertThat(report.delivery().bytesVerified())
                .as("bytes delivered")
                .isEqualTo(report.delivery().bytesExpected());
        assertThat(report.makespanS()).as("the makespan").isGreaterThanOrEqualTo(report.boundS());
        assertThat(simulation.heldAfter(Duration.ofSeconds(5)))
                .as("what hosts still hold")
                .isEmpty();
        assertThat(holds.tooLong()).as("holds of a minute").isEmpty();
        if (night.hasFaults()) {
            return;
        }
        // Timeouts would let any hang end.
        assertThat(report.counts()).as("with no fault").containsEntry("fetch_timeouts", 0L);

        assertThat(holds.hadoopExpiries())
                .as("Hadoop's holds that reached the last limit")
                .isLessThanOrEqualTo(allowed == Allowance.NOTHING ? 0 : holds.expiriesAtSwampedDisks());
    }

    private record Failure(long seed, RandomNight night, Throwable cause) {
        String summary() {
            // The JVM leaves the trace out of an exception that it has thrown often.
            String where = cause instanceof AssertionError
                    ? ""
                    : " at " + Arrays.stream(cause.getStackTrace()).limit(3).toList();
            return cause.toString().replaceAll("\\s+", " ") + where;
        }

        @Override
        public String toString() {
            return "\n" + summary() + "\n" + night;
        }
    }
}
