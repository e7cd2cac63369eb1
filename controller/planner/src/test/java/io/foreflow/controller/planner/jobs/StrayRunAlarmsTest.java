package io.foreflow.controller.planner.jobs;

import static io.foreflow.controller.planner.jobs.RunsByMinute.DAY;
import static io.foreflow.controller.planner.jobs.RunsByMinute.millis;
import static io.foreflow.controller.planner.jobs.RunsByMinute.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs that could hide an alarm, or raise a false one. Times are in minutes of a night whose deadline is at 1080. On
 * every night, tonight too, sales runs from 600 to 660.
 */
class StrayRunAlarmsTest {
    private final RunLog log = new RunLog();
    private List<JobRule> rules = List.of();
    private int nowMinute;
    private final Foresight foresight =
            new Foresight(log, Nights.DAYS, () -> rules, () -> millis(nowMinute), Foresight.Learning.AT_ONCE);

    @BeforeEach
    void runSales() {
        IntStream.rangeClosed(0, 8).forEach(back -> store(dated("sales", back, 600, 660)));
    }

    @Test
    void backfillDoesNotStandInForAJobWhoseInputIsLate() {
        IntStream.rangeClosed(1, 5).forEach(back -> store(dated("ledger", back, 780, 900)));
        store(run(name("ledger", 40), 810, 930), run(name("ledger", 0), 1020, 0));

        assertThat(at(1090).overrunSeconds()).isPositive();
    }

    @Test
    void backfillOfAWeeklyJobThatRanInTheLastFiveNightsIsNoPartOfTheNight() {
        store(dated("rollup", 4, 780, 840), run(name("rollup", 39), 1320, 0));

        assertNoPage(at(1330));
    }

    @Test
    void weeklyJobCountsAfterADaytimeBackfill() {
        store(dated("rollup", 7, 960, 1050), run(name("rollup", 42), 1320 - 3 * DAY, 1410 - 3 * DAY));
        store(run(name("rollup", 0), 960, 0));

        assertThat(at(1100).overrunSeconds()).isPositive();
    }

    @Test
    void runForTheNextHourIsNoRetry() {
        for (int back = 1; back <= 5; back++) {
            store(run(name("load", back) + "T01:00:00", 780 - back * DAY, 810 - back * DAY));
            store(run(name("load", back) + "T02:00:00", 811 - back * DAY, 841 - back * DAY));
        }
        store(run(name("load", 0) + "T01:00:00", 780, 790).setFailed(true).setFailureReported(true));
        store(run(name("load", 0) + "T02:00:00", 791, 821));

        assertThat(at(900).failed()).hasSize(1);
    }

    @Test
    void eachPredecessorHasAGapOfItsOwn() {
        rule("{match: 'report*', after: ['ingest*', 'lookup*']}");
        for (int back = 1; back <= 5; back++) {
            store(dated("ingest", back, 720, 840 + back), dated("lookup", back, 890, 910));
            store(dated("report", back, 930 + back, 990 + back));
        }
        store(dated("ingest", 0, 840, 960), dated("lookup", 0, 890, 910));

        assertThat(at(965).overrunSeconds()).isPositive();
    }

    @Test
    void backfillOfAWeeklyJobWithNoDateInItsNameIsNoPartOfTheNight() {
        store(run("rollup", 780 - 6 * DAY, 800 - 6 * DAY), run("rollup", 1320, 1340));

        assertNoPage(at(1400));
    }

    @Test
    void secondShellInAWeekIsNoPartOfTheNight() {
        store(run("PySparkShell", 180 - 7 * DAY, 200 - 7 * DAY), run("PySparkShell", 1320, 0));

        assertNoPage(at(1330));
    }

    @Test
    void backfillOfTwoDaysOfAJobWithSeveralRunsIsNoPartOfTheNight() {
        IntStream.rangeClosed(0, 5)
                .forEach(back -> store(dated("export", back, 780, 840), dated("export", back, 781, 841)));
        store(run(name("export", 40), 1260, 1320), run(name("export", 39), 1321, 0));

        assertNoPage(at(1340));
    }

    @Test
    void backfillDoesNotMakeAWeeklyJobNightly() {
        rule("{match: 'rollup*', deadline: '18:00'}");
        store(dated("rollup", 2, 780, 840), run(name("rollup", 37), 180 - DAY, 240 - DAY));

        assertNoPage(at(1090));
    }

    @Test
    void backfillOfAWeeklyJobMissesNoDeadline() {
        rule("{match: 'rollup*', deadline: '18:00'}");
        store(dated("rollup", 6, 930, 990), run(name("rollup", 41), 1230, 0));

        assertNoPage(at(1240));
    }

    @Test
    void jobWhoseNumberOfRunsVariesMayHaveFewerThanUsual() {
        rule("{match: 'export*', deadline: '16:00'}");
        int[] counts = {3, 4, 3, 5, 4, 3};
        IntStream.range(0, counts.length).forEach(back -> IntStream.range(0, counts[back])
                .forEach(each -> store(dated("export", back, 780 + each, 840))));

        assertNoPage(at(970));
    }

    @Test
    void newLeaderTakesTheNightToGoOnWhileItsSourceIsSilent() {
        loseSightOfEnrichAt810();
        nowMinute = 900;
        foresight.watchAfresh();
        foresight.note(new Outage(millis(900), millis(900)));

        assertNoPage(at(901));
        assertThat(at(901).overrunSeconds()).isEqualTo(-120 * 60);
    }

    @Test
    void outageThatBeginsSoonAfterAnElectionHidesNoJobThatWasLostBefore() {
        loseSightOfEnrichAt810();
        nowMinute = 898;
        foresight.watchAfresh();
        foresight.note(new Outage(millis(900), millis(900)));

        assertThat(at(901).overrunSeconds()).isPositive();
    }

    @Test
    void outageHidesNoJobThatTheSameLeaderHadLostBefore() {
        loseSightOfEnrichAt810();
        foresight.note(new Outage(millis(900), millis(900)));

        assertThat(at(901).overrunSeconds()).isPositive();
    }

    @Test
    void runForYesterdayDoesNotStandInForTonights() {
        IntStream.rangeClosed(1, 5).forEach(back -> store(dated("ledger", back, 780, 900)));
        store(run(name("ledger", 1), 810, 930), run(name("ledger", 0), 1020, 0));

        assertThat(at(1090).overrunSeconds()).isPositive();
    }

    @Test
    void runByHandForTomorrowDoesNotReplaceTonights() {
        IntStream.rangeClosed(0, 5).forEach(back -> store(dated("ledger", back, 780, 900)));
        store(run(name("ledger", -1), 1300, 0));

        assertNoPage(at(1310));
    }

    @Test
    void jobThatGoesBackADayEachNightIsNoBackfill() {
        IntStream.rangeClosed(1, 8)
                .forEach(back -> store(run(name("archive", 99 - back), 780 - back * DAY, 900 - back * DAY)));
        store(run(name("archive", 99), 780, 1100));

        assertThat(at(1110).overrunSeconds()).isEqualTo(1200);
    }

    @Test
    void shellOfTwoDaysAgoIsNoPartOfTheNightEither() {
        store(run("PySparkShell", 1200 - 2 * DAY, 1220 - 2 * DAY), run("PySparkShell", 1320, 0));

        assertNoPage(at(1330));
    }

    @Test
    void weeklyJobsThatFollowALateJobCountAtAnyHour() {
        IntStream.rangeClosed(1, 8).forEach(back -> store(dated("ledger", back, 660, 700)));
        store(run("rollup", 700 - 7 * DAY, 760 - 7 * DAY), run("digest", 760 - 7 * DAY, 820 - 7 * DAY));
        store(dated("ledger", 0, 960, 1000), run("rollup", 1000, 1060), run("digest", 1060, 0));

        assertThat(at(1061).overrunSeconds()).isEqualTo(2400);
    }

    @Test
    void undatedBackfillAtAnotherHourDoesNotMakeAWeeklyJobNightly() {
        rule("{match: rollup, deadline: '18:00'}");
        store(run("rollup", 780 - 2 * DAY, 840 - 2 * DAY), run("rollup", 180 - DAY, 240 - DAY));

        assertNoPage(at(1090));
    }

    @Test
    @ExpectedToFail(value = "two runs near one hour look scheduled", withExceptions = AssertionError.class)
    void undatedBackfillNearItsHourDoesNotMakeAWeeklyJobNightly() {
        rule("{match: rollup, deadline: '18:00'}");
        store(run("rollup", 780 - 2 * DAY, 840 - 2 * DAY), run("rollup", 840 - DAY, 900 - DAY));

        assertNoPage(at(1090));
    }

    @Test
    void jobWithASteadyNumberOfRunsStillPagesForAMissingOne() {
        rule("{match: 'export*', deadline: '16:00'}");
        IntStream.rangeClosed(0, 5).forEach(back -> IntStream.range(0, back == 0 ? 3 : 4)
                .forEach(each -> store(dated("export", back, 780 + each, 840))));

        assertThat(at(970).atRisk()).anyMatch(job -> job.overrunSeconds() > 0);
    }

    private void loseSightOfEnrichAt810() {
        IntStream.rangeClosed(1, 5)
                .forEach(back -> store(dated("enrich", back, 660, 840), dated("report", back, 840, 960)));
        store(dated("enrich", 0, 660, 810).setFailed(true));
    }

    private static void assertNoPage(Forecast forecast) {
        assertThat(forecast.overrunSeconds()).isNegative();
        assertThat(forecast.atRisk()).noneMatch(job -> job.overrunSeconds() > 0);
    }

    private Forecast at(int minute) {
        nowMinute = minute;
        return foresight.forecast(List.of(), Optional.of(TimeOfDay.parse("18:00")));
    }

    /** A run of so many nights ago, with that night's date in its name. */
    private static JobRun.Builder dated(String job, int back, int start, int end) {
        return run(name(job, back), start - back * DAY, end - back * DAY);
    }

    private static String name(String job, int daysBack) {
        return job + " " + LocalDate.of(2027, 1, 10).minusDays(daysBack);
    }

    private void rule(String yaml) {
        rules = List.of(SettingsFile.parse(yaml, JobRule.class));
    }

    private void store(JobRun.Builder... runs) {
        Stream.of(runs)
                .forEach(run -> log.apply(RunLogChange.newBuilder().addRuns(run).build()));
    }
}
