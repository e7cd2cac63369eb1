package io.foreflow.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Bound;
import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.simulator.policy.Tuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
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
    private static final int HADOOP_HOLD_SECONDS = 160;
    private static final long SCATTERED_SEED = 710_000_010_128L;

    @Test
    void everyNightEndsAndLeavesNothingBehind() {
        check(1, 250, Policy.FOREFLOW);
    }

    @Test
    void soDoesOneThatEndsDuringAReadOfSixSeconds() {
        check(958_238_522_357L, 1, Policy.FOREFLOW);
    }

    /** Each ends just after a link that has run ahead falls idle. */
    @ParameterizedTest
    @ValueSource(longs = {641_177_411_411L, 700_000_010_592L, 700_000_013_198L, 700_000_015_008L})
    void soDoesOneThatALinkHoldsToItsBound(long seed) {
        check(seed, 1, Policy.FOREFLOW);
    }

    @Test
    void soDoesOneWhoseMapWritesTensOfGigabytes() {
        check(641_177_411_905L, 1, Policy.FOREFLOW, RandomNightsTest::outlastsHadoopsHold);
    }

    @Test
    void soDoesOneWithMemoryForARunBesideEachOfHundredsOfFetches() {
        check(SCATTERED_SEED, 1, Policy.FOREFLOW);
    }

    @Test
    @ExpectedToFail(value = "runs are shortened only once a fetch is 60 s old", withExceptions = AssertionError.class)
    void noneOfThoseFetchesWaitsForAMinute() {
        Scenario scenario = new RandomNight(SCATTERED_SEED).scenario();
        RunReport report = new Simulation(scenario, Policy.FOREFLOW, Tuning.DEFAULT).run(1);
        assertThat(report.delivery().fetchWaitMaxS()).isLessThan(60);
    }

    /** A baseline that hung would flatter the product. */
    @Test
    void soDoTheBaselinesNights() {
        for (Policy policy : List.of(Policy.LOCAL, Policy.LOCAL_READAHEAD, Policy.LOCAL_ADAPTIVE, Policy.VARYS)) {
            check(1, 25, policy);
        }
    }

    /** These two may time out, and even fail a job, where no fault is. */
    @ParameterizedTest
    @EnumSource(names = {"STOCK", "HEDERA"})
    void theOtherPoliciesDoNotBeatTheBoundEither(Policy policy) {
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
    void soDoNightsThatWereNeverTried() {
        long first = Long.getLong("nights.first", ThreadLocalRandom.current().nextLong(1_000_000_000_000L));
        int count = Integer.getInteger("nights", 2_000);
        System.out.println("Random nights: -Dnights.first=" + first + " -Dnights=" + count);
        check(first, count, Policy.FOREFLOW, RandomNightsTest::outlastsHadoopsHold);
    }

    private static void check(long firstSeed, int count, Policy policy) {
        check(firstSeed, count, policy, scenario -> false);
    }

    private static void check(long firstSeed, int count, Policy policy, Predicate<Scenario> mayExpire) {
        List<Failure> failures = LongStream.range(firstSeed, firstSeed + count)
                .parallel()
                .mapToObj(seed -> play(seed, policy, mayExpire))
                .flatMap(Optional::stream)
                .toList();
        failures.forEach(failure -> System.out.println(policy + ", seed " + failure.seed + ": " + failure.summary()));
        assertThat(failures.stream().limit(FAILURES_SHOWN))
                .as("%d of %d nights under %s", failures.size(), count, policy)
                .isEmpty();
    }

    private static Optional<Failure> play(long seed, Policy policy, Predicate<Scenario> mayExpire) {
        RandomNight night = new RandomNight(seed);
        try {
            play(night, 1, policy, mayExpire);
            return Optional.empty();
        } catch (AssertionError | RuntimeException cause) {
            return Optional.of(new Failure(seed, night, cause));
        }
    }

    private static void play(RandomNight night, int divisor, Policy policy, Predicate<Scenario> mayExpire) {
        Scenario scenario = night.scenario(divisor);
        Simulation simulation = new Simulation(scenario, policy, Tuning.DEFAULT);
        RunReport report = simulation.run(1);

        assertThat(report.jobsFailed()).as("failed jobs").isZero();
        assertThat(report.delivery().bytesVerified())
                .as("bytes delivered")
                .isEqualTo(report.delivery().bytesExpected());
        assertThat(report.makespanS()).as("the makespan").isGreaterThanOrEqualTo(report.boundS());
        assertThat(simulation.heldAfter(Duration.ofSeconds(5), Duration.ofMinutes(1)))
                .as("what hosts still hold")
                .isEmpty();
        if (night.hasFaults()) {
            return;
        }
        // Timeouts and deadlines would let any hang end.
        assertThat(report.counts()).as("with no fault").containsEntry("fetch_timeouts", 0L);
        long expired = report.counts().getOrDefault("deadlines_expired", 0L).longValue();
        if (expired > 0 && mayExpire.test(scenario)) {
            assertThatCode(() -> play(night, 2 * divisor, policy, mayExpire))
                    .as("with half of the bytes")
                    .doesNotThrowAnyException();
        } else {
            assertThat(expired).as("deadlines expired").isZero();
        }
    }

    /** If one disk or link has more work than a hold may last, the scheduler must let fetches go, or they time out. */
    private static boolean outlastsHadoopsHold(Scenario scenario) {
        return scenario.framework().fetcher() == Fetcher.HADOOP
                && Bound.of(scenario).resourceSeconds() > HADOOP_HOLD_SECONDS;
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
