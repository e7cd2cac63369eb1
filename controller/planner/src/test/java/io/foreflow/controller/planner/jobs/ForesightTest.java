package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.Outlook.Prospect;
import io.foreflow.wire.JobRun;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each night, extract, join and report run in a chain, beside a backup that starts on the clock. */
class ForesightTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final RunLog log = new RunLog();
    private List<JobRule> rules = List.of();
    private final Map<String, JobRun> listing = new HashMap<>();
    private long nightMillis;
    private long nowMillis;
    private final Foresight foresight =
            new Foresight(log, Nights.DAYS, () -> rules, () -> nowMillis, Foresight.Learning.AT_ONCE);

    @ParameterizedTest
    @CsvSource({"0", "40"})
    void dependenciesAreInferredWhateverTheSchedulersLag(int lagSeconds) {
        usualNights(lagSeconds);

        assertThat(foresight.learnt())
                .extracting(LearntJob::name, LearntJob::after)
                .containsExactlyInAnyOrder(
                        tuple("extract #", List.of()),
                        tuple("backup #", List.of()),
                        tuple("join #", List.of("extract #")),
                        tuple("report #", List.of("join #")));
    }

    @Test
    void aShufflesTailIsTheRestOfItsJobAndTheChainAfterIt() {
        usualNights(0);
        start("extract", 0);
        start("backup", 0);

        Outlook outlook = foresight.outlook(List.of(shuffle("extract", 1, 100), shuffle("backup", 2, 100)));
        assertThat(outlook.isInformed()).isTrue();
        // Extract computes for 100 s after its shuffle. Join takes 600 s, and report 300 s.
        assertThat(outlook.byShuffle().get(0).tailSeconds()).isCloseTo(1000, within(2.0));
        assertThat(outlook.byShuffle().get(1).tailSeconds()).isLessThan(1000);
    }

    @Test
    void aPlanDoesNotWaitWhileTheRoutineIsWorkedOut() throws InterruptedException {
        usualNights(0);
        start("extract", 0);
        Semaphore begun = new Semaphore(0);
        Semaphore mayEnd = new Semaphore(0);
        Foresight apart = new Foresight(
                log,
                Nights.DAYS,
                () -> {
                    if (Thread.currentThread().getName().equals("slow")) {
                        begun.release();
                        mayEnd.acquireUninterruptibly();
                    }
                    return rules;
                },
                () -> nowMillis,
                Foresight.Learning.APART_FROM_PLANNING);
        Thread slow = new Thread(apart::forecast, "slow");
        slow.start();
        begun.acquire();

        assertThat(CompletableFuture.supplyAsync(() -> apart.outlook(List.of()).isInformed()))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(false);
        mayEnd.release(Integer.MAX_VALUE);
        slow.join();
        assertThat(apart.outlook(List.of()).isInformed()).isTrue();
    }

    @Test
    void theForecastFollowsTheChainAndSlipsWithIt() {
        usualNights(0);
        start("extract", 0);
        end("extract", 0, 2000);
        start("join", 2000);

        Forecast forecast = foresight.forecast();
        assertThat(forecast.criticalPath())
                .extracting(Forecast.Expected::state)
                .containsExactly("ended", "running", "waiting");
        assertThat(forecast.expectedEndMillis() - nightMillis).isCloseTo(2_900_000, within(2000L));
        assertThat(forecast.expectedEndMillis()).isBetween(forecast.earliestEndMillis(), forecast.latestEndMillis());
    }

    @Test
    void aTimeOfDayPullsThePredecessorsForwardAndFlagsTheJob() {
        usualNights(0);
        rules = List.of(rule("{match: 'report*', deadline: '00:20'}"), rule("{match: 'report*', user: nobody}"));
        start("extract", 0);

        Prospect prospect = foresight
                .outlook(List.of(shuffle("extract", 1, 500)))
                .byShuffle()
                .get(0);
        assertThat(prospect.dueSeconds()).isCloseTo(1200 - 1000, within(2.0));
        assertThat(foresight.forecast().atRisk())
                .extracting(Forecast.AtRisk::job)
                .containsExactly("report #");
        assertThat(foresight.forecast().unmatchedRules()).hasSize(1);
    }

    @Test
    void aStatedDependencyIsAddedAndACycleIsBroken() {
        usualNights(0);
        rules = List.of(
                rule("{match: 'report*', after: ['backup*']}"), rule("{match: 'extract*', after: ['report*']}"));

        assertThat(foresight.learnt())
                .extracting(LearntJob::name, LearntJob::after)
                .contains(tuple("report #", List.of("join #", "backup #")), tuple("extract #", List.of()));
    }

    @Test
    void aNightOfOtherJobsIsNotPlannedByHistory() {
        usualNights(0);
        List.of("extract", "north", "south").forEach(name -> start(name, 0));

        assertThat(foresight.outlook(List.of()).isInformed()).isFalse();
    }

    @Test
    void theMorningReportNeedsOnlyTheLog() {
        usualNights(0);
        RunLog restored = new RunLog();
        restored.restore(log.snapshot());

        NightReport night =
                NightReport.of(restored.runs(), 0, rules, Nights.DAYS).orElseThrow();
        assertThat(night.criticalPath())
                .extracting(NightReport.Run::name, NightReport.Run::usualSeconds)
                .containsExactly(
                        tuple("extract 2027-01-03", 500.0),
                        tuple("join 2027-01-03", 600.0),
                        tuple("report 2027-01-03", 300.0));
        assertThat(night.earlier()).hasSize(2);
    }

    @Test
    void whatIsForgottenOrOldStaysAwayThoughItIsListedAgain() {
        usualNights(0);
        List<JobRun> listed = log.runs();
        log.apply(foresight.forgetting("backup*"));
        assertThat(foresight.newsIn(listed)).isEmpty();
        assertThat(foresight.learnt()).hasSize(3);

        nightMillis += 9 * DAY_MILLIS;
        start("other", 0);
        assertThat(foresight.newsIn(listed)).isEmpty();
        assertThat(log.runs()).hasSize(1);
    }

    @Test
    void aRunThatItsResourceManagerForgetsHasFailedUnlessItIsListedAgain() {
        nightMillis = DAY_MILLIS;
        start("extract", 0);
        JobRun running = log.runs().get(0);
        nowMillis += 9000;
        assertThat(foresight.newsIn(List.of())).isEmpty();

        nowMillis += 2000;
        log.apply(foresight.newsIn(List.of()).orElseThrow());
        assertThat(log.runs()).singleElement().matches(run -> run.getFailed() && run.getEndMillis() == nightMillis);

        log.apply(foresight.newsIn(List.of(running)).orElseThrow());
        assertThat(log.runs()).containsExactly(running);
    }

    private void usualNights(int lagSeconds) {
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            int extracted = 200 + 200 * night;
            start("extract", 0);
            start("backup", 0);
            foresight.outlook(List.of(shuffle("extract", 1, 100)));
            nowMillis = nightMillis + 1000L * (extracted - 100);
            foresight.outlook(List.of(shuffle("extract", 1, 1)));
            end("extract", 0, extracted);
            end("backup", 0, 900);
            end("join", extracted + lagSeconds, extracted + lagSeconds + 600);
            end("report", extracted + 2 * lagSeconds + 600, extracted + 2 * lagSeconds + 900);
        }
        nightMillis = nowMillis = 4 * DAY_MILLIS;
    }

    private void start(String name, int second) {
        list(run(name, second).build(), second);
    }

    private void end(String name, int startSecond, int endSecond) {
        list(
                run(name, startSecond)
                        .setEndMillis(nightMillis + 1000L * endSecond)
                        .build(),
                endSecond);
    }

    private void list(JobRun run, int second) {
        nowMillis = nightMillis + 1000L * second;
        listing.put(run.getId(), run);
        log.apply(foresight.newsIn(List.copyOf(listing.values())).orElseThrow());
    }

    private JobRun.Builder run(String name, int second) {
        return JobRun.newBuilder()
                .setId(name + nightMillis)
                .setName("%s 2027-01-%02d".formatted(name, nightMillis / DAY_MILLIS))
                .setStartMillis(nightMillis + 1000L * second);
    }

    private ShuffleProgress shuffle(String name, long key, int seconds) {
        return new ShuffleProgress(key, name + nightMillis, true, seconds * 1_000_000L, seconds);
    }

    private static JobRule rule(String yaml) {
        return SettingsFile.parse(yaml, JobRule.class);
    }
}
