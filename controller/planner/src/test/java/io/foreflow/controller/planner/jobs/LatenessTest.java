package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.controller.planner.jobs.Lateness.Cause;
import io.foreflow.controller.planner.jobs.Lateness.Kind;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.ShuffleStep;
import io.foreflow.wire.Slowdown;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plants causes in made-up nights, whose jobs vary by chance too. A cause's true cost is how much sooner the same night ends
 * without it.
 */
class LatenessTest {
    private static final int SEEDS = 100;
    private static final int TONIGHT = 5;
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final long FIRST_MILLIS = 2400 * HOUR;
    private static final String DISK = "/data/3 (sdc) on h7";
    private static final String UPLINK = "rack1/spine0";

    /** A chain of jobs that lasts four hours from 01:00. Its jobs have their shuffles on host 7. */
    private static final class Batch {
        final int seed;
        final RunLog log = new RunLog();
        final Foresight foresight;
        List<JobRule> rules = List.of();
        int jobs = 4;
        int faultyHost = 7;
        /** The last job does not start before this time of night. */
        long lastDueMillis;
        /** The part of its speed that a job loses with the disk or the uplink, if that is at a quarter of its own. */
        double lostShare = 0.5;

        long nowMillis;

        Batch(int seed) {
            this.seed = seed;
            foresight = new Foresight(log, Nights.DAYS, List::of, () -> nowMillis, Foresight.Learning.AT_ONCE);
        }

        Batch afterNightsWith(Set<Kind> causes) {
            IntStream.range(0, TONIGHT).forEach(night -> play(night, causes));
            return this;
        }

        /** Each cause strikes a job of its own, except that a fault of hardware goes on from there. Returns the night's end. */
        long play(int night, Set<Kind> causes) {
            Random random = new Random(new Random(1000L * seed + night).nextLong());
            long midnight = FIRST_MILLIS + 24 * HOUR * night;
            long millis = midnight + HOUR;
            List<Slowdowns.Fault> faults = new ArrayList<>();
            nowMillis = midnight + 23 * HOUR;
            for (int job = 0; job < jobs; job++) {
                Set<Kind> own = EnumSet.noneOf(Kind.class);
                for (Kind kind : causes) {
                    if ((seed + kind.ordinal()) % jobs == job) {
                        own.add(kind);
                    }
                }
                millis += 2000 + random.nextInt(20_000) + (own.contains(Kind.LATE_START) ? 50 * MINUTE : 0);
                millis = Math.max(millis, job == jobs - 1 ? midnight + lastDueMillis : 0);
                JobRun.Builder run =
                        JobRun.newBuilder().setName("step-" + (char) ('a' + job / 26) + (char) ('a' + job % 26));
                if (own.contains(Kind.RETRY)) {
                    store(
                            run.clone()
                                    .setId("failed" + night)
                                    .setStartMillis(millis)
                                    .setEndMillis(millis + 35 * MINUTE)
                                    .setFailed(true),
                            0);
                    millis += 40 * MINUTE;
                }
                run.setId("app" + night + "x" + job).setStartMillis(millis);
                millis += random.nextInt(30_000) + (own.contains(Kind.QUEUEING) ? 45 * MINUTE : 0);
                run.setLaunchMillis(millis);
                double data = (1 + 0.01 * random.nextGaussian()) * (own.contains(Kind.MORE_DATA) ? 2 : 1);
                Slowdown.Builder hardware = Slowdown.newBuilder();
                if (own.contains(Kind.DISK) || own.contains(Kind.UPLINK)) {
                    faults.add(new Slowdowns.Fault(
                            (own.contains(Kind.DISK) ? hardware.setDisk(DISK) : hardware.setUplink(UPLINK)).build(),
                            0.25,
                            millis,
                            Long.MAX_VALUE,
                            hosts -> hosts.get(faultyHost)));
                }
                double speed = faults.isEmpty() ? 1 : 1 - lostShare;
                millis += Math.round(4.0 * HOUR / jobs * data / speed * (1 + 0.03 * random.nextGaussian()));
                foresight.slowdowns().replace(faults);
                store(run.setEndMillis(millis), Math.round(1e12 * data));
            }
            return millis;
        }

        /** As a leader does, to which an agent and a source tell of the run. */
        private void store(JobRun.Builder run, long bytes) {
            foresight.reported(
                    7,
                    AgentReport.newBuilder()
                            .addShuffles(ShuffleReport.newBuilder().setName(run.getId() + "/0"))
                            .build(),
                    nowMillis);
            RunLogChange.Builder change = foresight.newsIn(List.of(run.build())).orElseThrow().toBuilder();
            change.getRunsBuilderList().stream()
                    .filter(stored -> stored.getId().equals(run.getId()))
                    .forEach(stored ->
                            stored.addShuffles(ShuffleStep.newBuilder().setBytes(bytes)));
            log.apply(change.build());
        }

        /** From a new leader, which has only what is stored. */
        Lateness tonightWith(Set<Kind> causes) {
            play(TONIGHT, causes);
            Foresight next = new Foresight(log, Nights.DAYS, () -> rules, () -> nowMillis, Foresight.Learning.AT_ONCE);
            return Objects.requireNonNull(next.night(0).orElseThrow().lateness());
        }
    }

    @ParameterizedTest
    @EnumSource(names = "REST", mode = EnumSource.Mode.EXCLUDE)
    void plantedCauseAloneIsNamedWithItsCostWithinAFifth(Kind planted) {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertCosts(seed, Set.of(planted), batch -> {});
        }
    }

    @Test
    void fourCausesInOneNightEachGetTheirOwnCost() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertCosts(seed, Set.of(Kind.LATE_START, Kind.QUEUEING, Kind.RETRY, Kind.MORE_DATA), batch -> {});
        }
    }

    @Test
    void chanceInAChainOfAHundredJobsDoesNotWearACauseAway() {
        for (int seed = 0; seed < 10; seed++) {
            assertCosts(seed, Set.of(Kind.QUEUEING), batch -> batch.jobs = 100);
        }
    }

    @Test
    void healthyNightBlamesNothing() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(named(usual(seed).tonightWith(Set.of())))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    @Test
    void slowDiskThatSlowedNoJobIsNotBlamed() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Batch batch = usual(seed);
            batch.lostShare = 0;
            assertThat(named(batch.tonightWith(Set.of(Kind.DISK, Kind.QUEUEING))))
                    .as("seed %d", seed)
                    .containsExactly(Kind.QUEUEING);
        }
    }

    @Test
    void slowDiskOfAHostThatTheJobsDidNotUseIsNotBlamed() {
        Batch batch = usual(0);
        batch.faultyHost = 8;
        Lateness lateness = batch.tonightWith(Set.of(Kind.DISK));

        assertThat(lateness.seconds()).isGreaterThan(3600);
        assertThat(named(lateness)).isEmpty();
    }

    @Test
    void diskThatIsSlowEveryNightDoesNotExplainALateOne() {
        Batch batch = new Batch(0).afterNightsWith(Set.of(Kind.DISK));

        assertThat(named(batch.tonightWith(Set.of(Kind.DISK, Kind.MORE_DATA)))).containsExactly(Kind.MORE_DATA);
    }

    @Test
    void slackBeforeALaterJobTakesUpPartOfADelay() {
        // The first job is queued for 45 minutes. The last usually waits 20 minutes for the clock, and a rule says what
        // else for.
        assertCosts(3, Set.of(Kind.QUEUEING), batch -> {
            batch.lastDueMillis = 4 * HOUR + 20 * MINUTE;
            batch.rules = List.of(new JobRule(
                    "step-ad",
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    List.of("step-ac"),
                    Optional.empty()));
        });
    }

    @Test
    void attemptThatFailedBeforeTheJobWasDueIsNoRetry() {
        Batch batch = usual(0);
        long midnight = FIRST_MILLIS + 24 * HOUR * TONIGHT;
        batch.nowMillis = midnight + HOUR;
        batch.store(
                JobRun.newBuilder()
                        .setId("by-hand")
                        .setName("step-aa")
                        .setStartMillis(midnight)
                        .setEndMillis(midnight + MINUTE)
                        .setFailed(true),
                0);

        assertThat(named(batch.tonightWith(Set.of(Kind.QUEUEING)))).containsExactly(Kind.QUEUEING);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "10, false"})
    void jobWithNoShuffleIsLateByMoreDataOnlyIfThatOfTheJobsBesideItGrew(int hoursApart, boolean isNamed) {
        Batch batch = new Batch(0);
        for (int night = 0; night <= TONIGHT; night++) {
            long midnight = FIRST_MILLIS + 24 * HOUR * night + 2 * HOUR;
            int growth = night == TONIGHT ? 2 : 1;
            batch.nowMillis = midnight + 21 * HOUR;
            long joinMillis = midnight + (12 - hoursApart) * HOUR;
            batch.store(
                    JobRun.newBuilder()
                            .setId("join" + night)
                            .setName("join")
                            .setStartMillis(joinMillis)
                            .setEndMillis(joinMillis + HOUR),
                    growth * 1000L);
            batch.store(
                    JobRun.newBuilder()
                            .setId("scan" + night)
                            .setName("scan")
                            .setStartMillis(midnight + 12 * HOUR)
                            .setEndMillis(midnight + (12 + 2 * growth) * HOUR),
                    0);
        }

        assertThat(named(Objects.requireNonNull(
                        batch.foresight.night(0).orElseThrow().lateness())))
                .isEqualTo(isNamed ? List.of(Kind.MORE_DATA) : List.of());
    }

    @Test
    void firstNightHasNoLateness() {
        Batch batch = new Batch(0);
        batch.play(0, Set.of(Kind.QUEUEING));

        assertThat(batch.foresight.night(0).orElseThrow().lateness()).isNull();
    }

    private static Batch usual(int seed) {
        return new Batch(seed).afterNightsWith(Set.of());
    }

    private static List<Kind> named(Lateness lateness) {
        return lateness.causes().stream()
                .map(Cause::kind)
                .filter(kind -> kind != Kind.REST)
                .toList();
    }

    private static void assertCosts(int seed, Set<Kind> planted, Consumer<Batch> shape) {
        Lateness lateness = shaped(seed, shape).afterNightsWith(Set.of()).tonightWith(planted);

        assertThat(named(lateness)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(planted);
        assertThat(lateness.causes().stream().mapToDouble(Cause::seconds).sum())
                .isCloseTo(lateness.seconds(), within(0.01));
        for (Cause cause : lateness.causes().subList(0, planted.size())) {
            Set<Kind> others = EnumSet.copyOf(planted);
            others.remove(cause.kind());
            double trueSeconds = (shaped(seed, shape).play(TONIGHT, planted)
                            - shaped(seed, shape).play(TONIGHT, others))
                    / 1e3;
            assertThat(cause.seconds()).as("seed %d, %s", seed, cause).isCloseTo(trueSeconds, withinPercentage(20));
            assertThat(cause.hardware())
                    .isEqualTo(cause.kind() == Kind.DISK ? DISK : cause.kind() == Kind.UPLINK ? UPLINK : "");
            if (cause.hardware().isEmpty()) {
                int struck = (seed + cause.kind().ordinal()) % shaped(seed, shape).jobs;
                assertThat(cause.id()).isEqualTo("app" + TONIGHT + "x" + struck);
            }
        }
    }

    private static Batch shaped(int seed, Consumer<Batch> shape) {
        Batch batch = new Batch(seed);
        shape.accept(batch);
        return batch;
    }
}
