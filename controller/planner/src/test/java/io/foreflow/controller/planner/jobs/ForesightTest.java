package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.Outlook.Prospect;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.time.Duration;
import java.util.ArrayList;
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
                .containsExactly("done", "running", "waiting");
        assertThat(forecast.expectedEndMillis() - nightMillis).isCloseTo(2_900_000, within(2000L));
        assertThat(nightMillis + 2_900_000).isStrictlyBetween(forecast.earliestEndMillis(), forecast.latestEndMillis());
        assertThat(forecast.expectedEndMillis()).isBetween(forecast.earliestEndMillis(), forecast.latestEndMillis());
        assertThat(foresight.forecast()).isEqualTo(forecast);
    }

    /** Above, the jobs' lengths vary and the median of the outcomes is not their sum. Here only one outcome is likely. */
    @ParameterizedTest
    @CsvSource({"300", "600", "2000", "20000"})
    void afterNightsThatWereAllAlikeTheForecastIsTheSumOfTheChain(int extracted) {
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            end("extract", 0, 600);
            end("join", 600, 1200);
            end("report", 1200, 1500);
        }
        nightMillis = 4 * DAY_MILLIS;
        end("extract", 0, extracted);
        start("join", extracted);

        assertThat(foresight.forecast().expectedEndMillis() - nightMillis)
                .isCloseTo(1000L * (extracted + 900), within(2000L));
    }

    @Test
    void anUnknownJobThatStartsWhenAKnownOneIsDueIsNamedAndHurriedButReplacesNothing() {
        usualNights(0);
        start("backup", 0);
        end("extract", 0, 600);
        start("merge", 600);
        nowMillis += 100_000;

        assertThat(foresight.forecast().criticalPath())
                .extracting(Forecast.Expected::job, Forecast.Expected::state)
                .containsExactly(tuple("extract #", "done"), tuple("join #", "waiting"), tuple("report #", "waiting"));
        assertThat(foresight.forecast().caveats())
                .anyMatch(caveat -> caveat.matches("Overdue.*: join #"))
                .anyMatch(caveat -> caveat.matches("Not counted.*: merge 2027-01-04"));
        assertThat(foresight
                        .outlook(List.of(shuffle("merge", 1, 100)))
                        .byShuffle()
                        .get(0)
                        .tailSeconds())
                .isGreaterThanOrEqualTo(300);
    }

    @Test
    void aPipelineThatHasNotBegunIsOverdueUntilItIsGivenUp() {
        usualNights(0);
        start("backup", 0);
        nowMillis += 400_000;
        assertThat(foresight.forecast().criticalPath())
                .extracting(Forecast.Expected::state)
                .containsExactly("waiting", "waiting", "waiting");
        assertThat(foresight.forecast().caveats()).contains("Overdue, and counted as if they started now: extract #");
        assertThat(expectedEndSeconds()).isCloseTo(400 + 1500, within(100L));

        end("backup", 0, 900);
        assertThat(expectedEndSeconds()).isEqualTo(900);
        assertThat(foresight.forecast().caveats())
                .containsExactly("Overdue, and no longer counted: extract #, join #, report #");
    }

    @Test
    void aJobThatTheNextOneDidNotWaitForIsLeftOut() {
        usualNights(0);
        end("backup", 0, 500);
        end("extract", 0, 600);
        start("report", 600);

        assertThat(expectedEndSeconds()).isCloseTo(900, within(15L));
    }

    @Test
    void aFailedJobThatOthersWaitForIsExpectedAgain() {
        usualNights(0);
        end("backup", 0, 500);
        end("extract", 0, 600);
        list(
                run("join", 600)
                        .setEndMillis(nightMillis + 700_000)
                        .setFailed(true)
                        .build(),
                800);

        assertThat(expectedEndSeconds()).isCloseTo(800 + 900, within(30L));
    }

    @Test
    void aJobWithADeadlineIsAtRiskThoughItHasNotStarted() {
        usualNights(0);
        rules = List.of(rule("{match: 'backup*', deadline: '00:25'}"));
        start("extract", 0);
        assertThat(foresight.forecast().atRisk()).isEmpty();

        for (int seconds : List.of(400, 20_000)) {
            nowMillis = nightMillis + 1000L * seconds;
            assertThat(foresight.forecast().atRisk())
                    .extracting(Forecast.AtRisk::job)
                    .containsExactly("backup #");
        }
    }

    @Test
    void aNewLeaderJudgesARunningJobByItsAge() {
        usualNights(0);
        start("extract", 0);
        nowMillis += 550_000;
        foresight.watchAfresh();

        assertThat(expectedEndSeconds()).isCloseTo(1500, within(30L));
    }

    @Test
    void aJobWhoseShufflesWereNeverTimedIsNoNearerItsEndForHavingFetchedOne() {
        usualNights(0);
        end("backup", 0, 500);
        end("extract", 0, 600);
        start("join", 600);
        for (int second : List.of(610, 900)) {
            nowMillis = nightMillis + 1000L * second;
            foresight.outlook(List.of(shuffle("join", 1, 1)));
        }

        assertThat(expectedEndSeconds()).isCloseTo(1500, within(30L));
    }

    @Test
    void theRangeHoldsTheUsualEndOfAJobThatLacksAShuffleTonight() {
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            list(
                    run("sales", 0)
                            .setEndMillis(nightMillis + 1_000_000)
                            .addShuffles(step(50).setLeadSeconds(50))
                            .build(),
                    1000);
        }
        nightMillis = 4 * DAY_MILLIS;
        start("sales", 0);
        nowMillis += 700_000;

        Forecast forecast = foresight.forecast();

        assertThat(nightMillis + 1_000_000).isBetween(forecast.earliestEndMillis(), forecast.latestEndMillis());
    }

    @Test
    void theGapsBetweenJobsCountAndABystanderIsNoPredecessor() {
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            int extracted = 100 + 10 * night;
            end("extract", 0, extracted);
            end("audit", 0, extracted + 40 - 10 * night);
            end("join", extracted + 40, extracted + 140);
            end("report", extracted + 180, extracted + 280);
        }
        nightMillis = 4 * DAY_MILLIS;
        end("audit", 0, 90);
        end("extract", 0, 100);

        assertThat(foresight.learnt())
                .extracting(LearntJob::name, LearntJob::after)
                .contains(tuple("join #", List.of("extract #")), tuple("report #", List.of("join #")));
        assertThat(expectedEndSeconds()).isCloseTo(380, within(10L));
    }

    @Test
    void aNameThatNowHasAnotherSizeIsNotPlannedByHistory() {
        usualNights(0);
        start("extract", 0);
        nowMillis += 1000;

        assertThat(foresight.outlook(List.of(shuffle("extract", 1, 10))).isInformed())
                .isFalse();
    }

    @Test
    void aTimeOfDayPullsThePredecessorsForwardAndFlagsTheJob() {
        usualNights(0);
        rules = List.of(
                rule("{match: 'report*', deadline: '00:20'}"),
                rule("{match: 'report*', user: nobody, after: ['join*', joint]}"));
        start("extract", 0);

        Prospect prospect = foresight
                .outlook(List.of(shuffle("extract", 1, 200)))
                .byShuffle()
                .get(0);
        assertThat(prospect.dueSeconds()).isCloseTo(1200 - 1000, within(2.0));
        assertThat(foresight.forecast().atRisk())
                .extracting(Forecast.AtRisk::job)
                .containsExactly("report #");
        assertThat(foresight.forecast().unmatchedRules()).containsExactly("report*", "joint");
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
    void asManyOneOffJobsAsUsualDoNotDiscreditHistory() {
        for (int night = 1; night <= 4; night++) {
            nightMillis = night * DAY_MILLIS;
            end("extract", 0, 100);
            for (int query = 0; query < 5; query++) {
                end("query " + (char) ('a' + 5 * night + query), 200 + query, 300 + query);
            }
        }

        assertThat(foresight.outlook(List.of()).isInformed()).isTrue();
    }

    @Test
    void theMorningReportNeedsOnlyTheLog() {
        usualNights(0);
        RunLog restored = new RunLog();
        restored.restore(log.snapshot());

        NightReport night = new Foresight(
                        restored, Nights.DAYS, () -> rules, () -> nowMillis, Foresight.Learning.AT_ONCE)
                .night(0)
                .orElseThrow();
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
        log.apply(foresight.forgetting("backup*").change());
        assertThat(foresight.newsIn(listed)).isEmpty();
        assertThat(foresight.learnt()).hasSize(3);

        for (int night = 0; night < 18; night++) {
            nightMillis += DAY_MILLIS;
            end("other", 0, 1);
        }
        assertThat(foresight.newsIn(listed)).isEmpty();
        assertThat(log.runs()).hasSize(18).allMatch(run -> run.getName().startsWith("other"));
    }

    @Test
    void aRunWhoseSourceGivesNoLaunchIsLaunchedWhenItIsSeenToLeaveTheQueue() {
        nightMillis = DAY_MILLIS;
        list(run("extract", 0).setQueued(true).build(), 0);
        list(run("extract", 0).build(), 300);
        end("extract", 0, 900);

        assertThat(log.runs())
                .extracting(JobRun::getQueued, JobRun::getLaunchMillis)
                .containsExactly(tuple(false, nightMillis + 300_000));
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

    @Test
    void anApplicationThatRunsShufflesSideBySideHasGotAsFarAsTheirFirstFetchesShow() {
        List<Double> chains = new ArrayList<>();
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            start("ads", 0);
            chains.clear();
            // A join's shuffle is seen first and fetched last. Beside it runs a query every 100 s.
            for (int second = 0; second < 1000; second += 10) {
                nowMillis = nightMillis + 1000L * second;
                Outlook outlook = foresight.outlook(List.of(
                        new ShuffleProgress(99, "ads" + nightMillis, second >= 850, Math.min(150, 1000 - second), 0),
                        new ShuffleProgress(
                                second / 100, "ads" + nightMillis, second % 100 >= 80, 100 - second % 100, 0)));
                if (second % 300 == 50) {
                    chains.add(outlook.chainSeconds());
                }
            }
            end("ads", 0, 1000);
        }

        assertThat(chains.stream().mapToDouble(seconds -> seconds).toArray())
                .containsExactly(new double[] {950, 650, 350, 50}, within(40.0));
    }

    @Test
    void aShuffleThatNobodyFetchesIsNoStepAndAnyOfTheOthersMayComeFirst() {
        List<Outlook> outlooks = new ArrayList<>();
        for (int night = 1; night <= 2; night++) {
            nightMillis = night * DAY_MILLIS;
            start("ads", 0);
            ShuffleProgress readLocally = new ShuffleProgress(9, "ads" + nightMillis, false, 1, 0);
            nowMillis += 10_000;
            foresight.outlook(List.of(readLocally, shuffle("ads", night, night == 1 ? 1 : 9)));
            nowMillis += 10_000;
            foresight.outlook(List.of(readLocally, shuffle("ads", 3 - night, night == 1 ? 9 : 1)));
            nowMillis += 580_000;
            outlooks.add(foresight.outlook(List.of(readLocally)));
            end("ads", 0, 1000);
        }

        assertThat(outlooks.get(1).isInformed()).isTrue();
        assertThat(outlooks.get(1).chainSeconds()).isCloseTo(400, within(2.0));
    }

    private void usualNights(int lagSeconds) {
        for (int night = 1; night <= 3; night++) {
            nightMillis = night * DAY_MILLIS;
            int extracted = 200 + 200 * night;
            start("extract", 0);
            start("backup", 0);
            nowMillis = nightMillis + 1000L * (extracted - 200);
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

    private long expectedEndSeconds() {
        return (foresight.forecast().expectedEndMillis() - nightMillis) / 1000;
    }

    private static ShuffleStep.Builder step(int aloneSeconds) {
        return ShuffleStep.newBuilder().setFetchSeconds(100).setAloneSeconds(aloneSeconds);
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
