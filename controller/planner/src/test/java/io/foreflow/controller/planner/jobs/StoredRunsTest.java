package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.Saving;
import io.foreflow.wire.ShuffleStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs go only by a whole night's age, or by the operator's exact wish. */
class StoredRunsTest {
    private static final long HOUR = 3_600_000;
    private static final long DAY = 24 * HOUR;
    private static final long TONIGHT = 20_000 * DAY;

    private final RunLog log = new RunLog();
    private final List<JobRun> listed = new ArrayList<>();
    private final List<JobRule> rules = new ArrayList<>();
    private long nowMillis = TONIGHT + 12 * HOUR;
    private Foresight foresight = leaderWith(Duration.ofDays(1));

    @ParameterizedTest
    @CsvSource({
        "a*, app-20270105020000-0042, false",
        "app-*, app-20270105020000-0042, false",
        "app-2*, app-20270105020000-0042, false",
        "application*, application_1799114400000_0007, false",
        "job_*, application_1799114400000_0007, false",
        "app-20270105*, app-20270105020000-0042, true",
        "job_1799114400000_*, application_1799114400000_0007, true",
        "sort*, sort-3, true",
        "*, app-20270105020000-0042, true"
    })
    void whatAllIdsShareMatchesNoJobOfAnotherName(String pattern, String id, boolean matches) {
        JobRule rule = SettingsFile.parse("{match: '" + pattern + "'}", JobRule.class);
        JobRun unnamed = JobRun.newBuilder().setId(id).build();

        assertThat(rule.matches(unnamed)).isEqualTo(matches);
        assertThat(rule.matches(unnamed.toBuilder().setName("finance").build())).isEqualTo(matches);
    }

    @Test
    void forgettingByTheStartOfANameKeepsTheOtherJobs() {
        add("app-usage", TONIGHT - DAY);
        add("finance", TONIGHT - DAY + HOUR);
        poll();
        log.apply(foresight.forgetting("app-*").change());
        poll();

        assertThat(log.runs()).extracting(JobRun::getName).containsExactly("finance");
    }

    /** As commit 94778937 stored it. */
    @Test
    void anOrderWhosePatternBeginsWithATabStillCounts() {
        add("app-usage", TONIGHT - DAY);
        add("finance", TONIGHT - DAY - HOUR);
        log.apply(RunLogChange.newBuilder()
                .addForgettings(Forgetting.newBuilder().setPattern("\tapp-*").setUntilMillis(nowMillis))
                .build());
        poll();

        assertThat(log.runs()).extracting(JobRun::getName).containsExactly("finance");
    }

    @ParameterizedTest
    @ValueSource(ints = {365, -365})
    void aJobUnderAWrongClockCostsNoNightAndStopsNoLearning(int wrongDays) {
        IntStream.rangeClosed(1, 5).forEach(back -> add("ledger", TONIGHT - back * DAY));
        poll();
        listed.clear();
        nowMillis += wrongDays * DAY;
        add("probe", nowMillis);
        poll();
        nowMillis -= wrongDays * DAY;
        add("clicks", nowMillis);
        poll();

        assertThat(log.runs()).filteredOn(run -> run.getName().equals("ledger")).hasSize(5);
        assertThat(foresight.night(0).orElseThrow().timeline())
                .extracting(NightReport.Run::name)
                .containsExactly("clicks");
    }

    @Test
    void aLogThatAWrongClockHasHarmedLearnsAgain() {
        long wrongMillis = nowMillis + 365 * DAY;
        restore(RunLogChange.newBuilder()
                .setKeepFromMillis(wrongMillis)
                .addForgettings(Forgetting.newBuilder().setPattern("clicks").setUntilMillis(wrongMillis))
                .build());
        add("ledger", TONIGHT - DAY);
        add("clicks", TONIGHT - DAY + HOUR);
        JobRun tonights = add("clicks", nowMillis);
        poll();
        nowMillis += DAY;
        restore(snapshot());
        poll();

        assertThat(log.runs()).containsExactly(listed.get(0), tonights);
    }

    @Test
    void theOldestNightStaysWholeWhileTonightsJobsRun() {
        for (long hour = -10 * 24; hour < 24; hour += 3) {
            nowMillis = TONIGHT + hour * HOUR;
            add("step", nowMillis);
            poll();
        }

        assertThat(foresight.night(0).orElseThrow().earlier()).hasSize(8).allMatch(night -> night.jobs() == 8);
    }

    @ParameterizedTest
    @CsvSource({"PT24H, PT24M", "PT24H, PT2H", "PT24H, PT576H", "PT168H, PT7H", "PT168H, PT24H", "PT1H, PT1M"})
    void aMistypedPeriodCostsNoRun(Duration right, Duration mistyped) {
        foresight = leaderWith(right);
        for (int step = -8 * 12; step <= 0; step++) {
            add("step", right.toMillis() * (nowMillis / right.toMillis()) + step * right.toMillis() / 12);
        }
        poll();
        List<JobRun> stored = log.runs();
        assertThat(stored).isEqualTo(listed);
        restore(snapshot());

        foresight = leaderWith(mistyped);
        listed.clear();
        add("probe", nowMillis + 1);
        poll();

        assertThat(log.runs()).containsAll(stored).containsAll(listed);
    }

    /** The wrong line falls between the two jobs of each night. */
    @ParameterizedTest
    @CsvSource({
        "02:00, UTC, PT24H, 1",
        "00:00, America/Noronha, PT24H, 1",
        "02:00, UTC, PT24M, 1",
        "02:00, UTC, PT24H, 7"
    })
    void aMistypedStartCostsNoRun(String start, String zone, Duration period, long daysApart) {
        for (int back = 0; back <= 8; back++) {
            add("early", TONIGHT - back * daysApart * DAY + HOUR);
            add("late", TONIGHT - back * daysApart * DAY + 3 * HOUR);
        }
        poll();
        Nights split = new Nights(TimeOfDay.parse(start), zone, period);
        foresight = new Foresight(log, split, List::of, () -> nowMillis, Foresight.Learning.AT_ONCE);
        add("probe", nowMillis);
        poll();

        assertThat(log.runs()).containsAll(listed);
    }

    @Test
    void forgettingARunThatIsDatedAheadKeepsNoLaterRunOut() {
        add("clicks", TONIGHT - DAY);
        add("clicks", nowMillis + HOUR);
        add("clicks", nowMillis + 365 * DAY);
        poll();
        log.apply(foresight.forgetting("clicks").change());
        poll();
        assertThat(log.runs()).isEmpty();

        JobRun listedLate = add("clicks", nowMillis + 2 * HOUR);
        nowMillis += DAY;
        poll();
        assertThat(log.runs()).containsExactly(listedLate);
    }

    @Test
    void aLeaderWhoseClockIsBehindForgetsEveryRunAndNoEarlierOrder() {
        add("ledger", TONIGHT - DAY);
        IntStream.range(0, 1100).forEach(job -> add("clicks", TONIGHT + job));
        poll();
        log.apply(foresight.forgetting("ledger").change());
        nowMillis -= 365 * DAY;
        log.apply(foresight.forgetting("clicks").change());
        nowMillis += 365 * DAY;
        poll();

        assertThat(log.runs()).isEmpty();
    }

    @Test
    void onlyEightNightsAreShownAndLearntFromThoughMoreAreStored() {
        foresight = leaderWith(Duration.ofHours(1));
        for (int back = 0; back < 40; back++) {
            add(back <= 8 ? "ledger" : "retired", nowMillis - back * HOUR);
        }
        poll();

        assertThat(log.runs()).hasSize(40);
        assertThat(foresight.night(8)).isPresent();
        assertThat(foresight.night(9)).isEmpty();
        assertThat(foresight.learnt()).extracting(LearntJob::name).containsExactly("ledger");
    }

    @Test
    void tooManyRunsCostWholeNights() {
        log.restore(nightsOf(800_000, 3));
        add("step", TONIGHT + HOUR);
        poll();

        assertThat(log.runs().size()).isEqualTo(1_600_001);
    }

    @Test
    void aSavedNightThatDoesNotFitIsLeftOutWhole() {
        log.restore(nightsOf(1_045_000, 2));
        SavedLog.Builder saved = new SavedLog.Builder();
        addNight(saved, 2, 20_000);

        assertThat(foresight.newsInSaved(saved.build()).get()).isEmpty();
    }

    private static SavedLog nightsOf(int jobs, int count) {
        SavedLog.Builder nights = new SavedLog.Builder();
        for (int back = count - 1; back >= 0; back--) {
            addNight(nights, back, jobs);
        }
        return nights.build();
    }

    private static void addNight(SavedLog.Builder log, int back, int jobs) {
        for (long millis = TONIGHT - back * DAY; millis < TONIGHT - back * DAY + jobs; millis++) {
            log.add(RunLogChange.newBuilder()
                    .addRuns(JobRun.newBuilder()
                            .setId(Long.toString(millis))
                            .setStartMillis(millis)
                            .setEndMillis(millis + 1))
                    .build());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningJobKeepsItsNameAndItsRuleThoughItsRunIsDropped(boolean forgotten) {
        JobRule rule = SettingsFile.parse("{match: 'finance*', tenant: finance}", JobRule.class);
        rules.add(rule);
        JobRun server = add("finance-server", TONIGHT - 20 * DAY).toBuilder()
                .clearEndMillis()
                .build();
        listed.set(0, server);
        poll();
        if (forgotten) {
            // As 0.4.0 stored it.
            log.apply(RunLogChange.newBuilder()
                    .addForgettings(RunLog.order("finance*", server.getStartMillis(), List.of()))
                    .build());
        } else {
            IntStream.range(0, 18).forEach(back -> add("ledger", TONIGHT - back * DAY));
        }
        poll();

        assertThat(log.runs()).doesNotContain(server);
        assertThat(foresight
                        .outlook(List.of(new ShuffleProgress(1, server.getId(), true, 1, 1)))
                        .byShuffle())
                .extracting(Outlook.Prospect::rule)
                .containsExactly(rule);
        assertThat(foresight.nameOf(server.getId())).isEqualTo("finance-server");
        assertThat(foresight.forecast().unmatchedRules()).isEmpty();
    }

    @Test
    void anOrderToForgetSparesARunThatHasNotEndedAndSoItsFailureIsStored() {
        add("ingest", TONIGHT - DAY);
        JobRun running = add("ingest", TONIGHT).toBuilder().clearEndMillis().build();
        listed.set(1, running);
        listed.add(running.toBuilder().setId("twin").setEndMillis(TONIGHT + 1).build());
        add("ingest-small", TONIGHT + HOUR);
        poll();
        assertThat(foresight.forgetting("ingest*").runs()).isEqualTo(3);

        log.apply(foresight.forgetting("ingest*").change());
        assertThat(log.runs()).containsExactly(running);

        listed.set(
                1, running.toBuilder().setEndMillis(nowMillis).setFailed(true).build());
        poll();
        assertThat(log.runs()).singleElement().matches(JobRun::getFailureReported);
        assertThat(restored(snapshot())).extracting(JobRun::getId).containsExactly(running.getId());
    }

    @Test
    void anOrderToForgetSparesARunWhoseEndIsOnlyAssumed() {
        add("ingest", TONIGHT - DAY);
        JobRun unlisted = add("ingest", TONIGHT).toBuilder().setFailed(true).build();
        listed.remove(1);
        poll();
        log.apply(RunLogChange.newBuilder().addRuns(unlisted).build());

        log.apply(foresight.forgetting("ingest").change());

        assertThat(log.runs()).extracting(JobRun::getId).containsExactly(unlisted.getId());
    }

    @Test
    void aStaleListingDoesNotUndoAFailureThatWasReported() {
        JobRun killed = add("ledger", TONIGHT).toBuilder().setFailed(true).build();
        listed.set(0, killed);
        poll();

        assertThat(foresight.newsIn(List.of(
                        killed.toBuilder().clearEndMillis().clearFailed().build())))
                .isEmpty();
    }

    @Test
    void aSavedLogAddsOnlyEndsAndOverrulesNoSource() {
        JobRun ended = add("clicks", TONIGHT);
        JobRun running = add("ledger", TONIGHT + 1).toBuilder().clearEndMillis().build();
        JobRun killed = add("orders", TONIGHT + 2).toBuilder().setFailed(true).build();
        JobRun unknown = add("stock", TONIGHT + 3).toBuilder().clearEndMillis().build();
        RunLogChange saved = RunLogChange.newBuilder()
                .addRuns(ended)
                .addRuns(running.toBuilder().setEndMillis(TONIGHT + 5).setFailed(true))
                .addRuns(killed.toBuilder().clearEndMillis().clearFailed())
                .addRuns(unknown)
                .build();
        log.apply(foresight.newsIn(List.of(running, killed)).orElseThrow());

        assertThat(newsInSaved(saved).orElseThrow().getRunsList()).containsExactly(ended);
    }

    @Test
    void aSavedLogRestoresTheShufflesOfRunsThatASourceListedFirst() {
        ShuffleStep step = ShuffleStep.newBuilder().setBytes(1000).build();
        JobRun timed = add("clicks", TONIGHT).toBuilder().addShuffles(step).build();
        JobRun succeeded = add("ledger", TONIGHT + 1);
        poll();
        RunLogChange saved = RunLogChange.newBuilder()
                .addRuns(timed)
                .addRuns(succeeded.toBuilder().addShuffles(step).setFailed(true).setFailureReported(true))
                .build();

        newsInSaved(saved).ifPresent(log::apply);
        poll();

        assertThat(log.runs()).containsExactly(timed, succeeded);
        assertThat(newsInSaved(saved)).isEmpty();
    }

    @Test
    void aSavedLogAddsWhatWasMeasuredAndTakesNothingAway() {
        Saving saving = Saving.newBuilder().setUnmanaged(true).build();
        ShuffleStep step = ShuffleStep.newBuilder().setBytes(1000).build();
        JobRun bare = add("clicks", TONIGHT);
        JobRun weighed = bare.toBuilder().setSaving(saving).build();
        RunLogChange withSaving = RunLogChange.newBuilder().addRuns(weighed).build();
        assertThat(restored(withSaving)).containsExactly(weighed);

        newsInSaved(RunLogChange.newBuilder()
                        .addRuns(bare.toBuilder().addShuffles(step))
                        .build())
                .ifPresent(log::apply);

        assertThat(log.runs())
                .containsExactly(weighed.toBuilder().addShuffles(step).build());
        assertThat(newsInSaved(withSaving)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 13 * HOUR, 365 * DAY})
    void whatASavedLogHadForgottenStaysForgotten(long startTonightMillis) {
        add("clicks", TONIGHT + startTonightMillis);
        poll();
        RunLogChange saved = foresight.forgetting("clicks").change();

        log.apply(newsInSaved(saved).orElseThrow());
        poll();

        assertThat(log.runs()).isEmpty();
        assertThat(newsInSaved(saved)).isEmpty();
    }

    @Test
    void manyRunsDatedAheadThatASavedLogHadForgottenStayForgotten() {
        IntStream.rangeClosed(0, 100).forEach(i -> add("clicks", TONIGHT + 365 * DAY + i));
        poll();
        RunLogChange saved = foresight.forgetting("clicks").change();

        newsInSaved(saved).ifPresent(log::apply);
        poll();

        assertThat(log.runs()).isEmpty();
    }

    /** The restore comes before their dates or after them, and the job has really run in between. */
    @ParameterizedTest
    @CsvSource({"101, 3", "2500, 3", "101, 400"})
    void aJobsLaterRunsStayWhenItsForgottenRunsWereDatedAhead(int ahead, int daysLater) {
        add("clicks", TONIGHT - DAY);
        IntStream.range(0, ahead).forEach(i -> add("clicks", TONIGHT + 365 * DAY + i));
        poll();
        log.apply(foresight.forgetting("clicks").change());
        RunLogChange saved = snapshot();
        JobRun since = add("clicks", TONIGHT + DAY);
        nowMillis += daysLater * DAY;

        assertThat(restored(saved)).containsExactly(since);
    }

    /** Commit 9b87c53a wrote one order, which reached to the newest run. YARN's clock may be a little ahead. */
    @Test
    void aSavedOrderThatReachesIntoTheFutureCostsOnlyRunsThatAreFarAhead() {
        JobRun ahead = add("clicks", TONIGHT + 365 * DAY);
        JobRun since = add("clicks", TONIGHT - DAY);
        JobRun newest = add("clicks", nowMillis + 60_000);
        RunLogChange saved = RunLogChange.newBuilder()
                .addForgettings(Forgetting.newBuilder().setPattern("clicks").setUntilMillis(ahead.getStartMillis()))
                .build();

        assertThat(restored(saved)).containsExactly(since, newest);
        assertThat(snapshot().getForgettingsList()).allMatch(order -> order.getUntilMillis() <= nowMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 101})
    void noOrderReachesToTheRunsToCome(int ahead) {
        IntStream.range(0, ahead).forEach(i -> add("clicks", TONIGHT + 365 * DAY + i));
        poll();

        assertThat(foresight.forgetting("clicks").change().getForgettingsList())
                .filteredOn(order -> order.getPattern().equals("clicks"))
                .allMatch(order -> order.getUntilMillis() <= nowMillis);
    }

    @Test
    void forgettingAJobByItsMaskedNameKeepsThoseThatItsNumbersTellApart() {
        for (int back = 1; back <= 3; back++) {
            add("load 1", TONIGHT - back * DAY);
            add("load 2", TONIGHT - back * DAY + HOUR);
            add("load 2027-01-0" + back, TONIGHT - back * DAY + 2 * HOUR);
        }
        poll();
        assertThat(foresight.learnt()).extracting(LearntJob::name).containsOnly("load 1", "load 2", "load #");
        assertThat(foresight.forgetting("load #").runs()).isEqualTo(3);

        log.apply(foresight.forgetting("load #").change());
        poll();

        assertThat(foresight.learnt()).extracting(LearntJob::name).containsOnly("load 1", "load 2");
        assertThat(foresight.forgetting("load #").runs()).isZero();
        assertThat(restored(snapshot())).hasSize(6);
    }

    /** Once the other is gone, nothing else tells "load 1" from a job that is numbered afresh. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void forgettingADatedJobAgainKeepsAnotherJobOfThatPattern(int nights) {
        for (int back = 1; back <= nights; back++) {
            add("load 2027-01-0" + back, TONIGHT - back * DAY);
            add("load 1", TONIGHT - back * DAY + HOUR);
        }
        poll();
        log.apply(foresight.forgetting("load #").change());
        restore(snapshot());
        foresight = leaderWith(Duration.ofDays(1));

        assertThat(foresight.forgetting("load #").runs()).isZero();
        log.apply(foresight.forgetting("load #").change());
        poll();
        assertThat(log.runs()).hasSize(nights).allMatch(run -> run.getName().equals("load 1"));
    }

    @Test
    void anotherJobOfAForgottenPatternStaysAfterARestoreThatFindsNothingToDrop() {
        for (int back = 1; back <= 3; back++) {
            add("load 2027-01-0" + back, TONIGHT - back * DAY);
            add("load 1", TONIGHT - back * DAY + HOUR);
        }
        poll();
        log.apply(foresight.forgetting("load #").change());
        RunLogChange saved = snapshot();
        listed.clear();
        restore(RunLogChange.getDefaultInstance());
        foresight = leaderWith(Duration.ofDays(1));
        for (int look = 0; look < 2; look++) {
            newsInSaved(saved).ifPresent(log::apply);
        }
        assertThat(log.runs()).hasSize(3);
        assertThat(newsInSaved(saved)).isEmpty();

        log.apply(foresight.forgetting("load #").change());

        assertThat(log.runs()).hasSize(3);
    }

    /** Its snapshot from before the upgrade holds both the order and the runs. */
    @ParameterizedTest
    @CsvSource({"app-*, 0, false", "app-usage, 101, false", "app-usage, 101, true", "app-*, 101, true"})
    void aRepeatedOrderReachesTheRunsThatAnotherReplicaKept(String pattern, int ahead, boolean hasRunSince) {
        JobRun other = add("finance", TONIGHT - DAY);
        add("app-usage", TONIGHT - DAY + HOUR);
        IntStream.range(0, ahead).forEach(i -> add("app-usage", TONIGHT + 365 * DAY + i));
        poll();
        RunLogChange first = foresight.forgetting(pattern).change();
        RunLog upgraded = new RunLog();
        upgraded.restore(SavedLog.of(snapshot().toBuilder().mergeFrom(first).build()));
        log.apply(first);
        if (hasRunSince) {
            add("app-usage", TONIGHT);
            poll();
        }

        upgraded.apply(foresight.forgetting(pattern).change());

        assertThat(upgraded.runs()).containsExactly(other);
    }

    @Test
    void repeatsOfOneOrderPushOutNoOther() {
        add("ledger", TONIGHT - DAY);
        add("clicks", TONIGHT - DAY + HOUR);
        poll();
        log.apply(foresight.forgetting("ledger").change());
        IntStream.range(0, 1100)
                .forEach(repeat -> log.apply(foresight.forgetting("clicks").change()));
        poll();

        assertThat(log.runs()).isEmpty();
    }

    @Test
    void aJobThatIsNumberedAfreshEachNightIsForgottenWhole() {
        IntStream.rangeClosed(0, 3).forEach(back -> add("load " + (1045 - back), TONIGHT - back * DAY));
        poll();
        assertThat(foresight.learnt()).extracting(LearntJob::name).containsOnly("load #");

        log.apply(foresight.forgetting("load #").change());
        poll();

        assertThat(log.runs()).isEmpty();
    }

    /** With many runs that takes so long that a planner which waited for it would cost every lease. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePlannerDoesNotWaitWhileASourceIsComparedWithTheLog(boolean isSaved) {
        RunLogChange saved =
                RunLogChange.newBuilder().addRuns(add("clicks", TONIGHT)).build();
        Thread follower =
                new Thread(() -> (isSaved ? newsInSaved(saved) : foresight.newsIn(listed)).ifPresent(log::apply));

        synchronized (log) {
            follower.start();
            await().until(() -> follower.getState() == Thread.State.BLOCKED);

            assertThat(CompletableFuture.supplyAsync(() -> foresight.outlook(List.of())))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
        await().until(() -> log.runs().equals(listed));
    }

    /** Into an empty log, which hears from the other source first. */
    private Optional<RunLogChange> newsInSaved(RunLogChange saved) {
        return foresight.newsInSaved(SavedLog.of(saved)).get();
    }

    private RunLogChange snapshot() {
        return log.snapshot().toChange();
    }

    private void restore(RunLogChange whole) {
        log.restore(SavedLog.of(whole));
    }

    private List<JobRun> restored(RunLogChange saved) {
        restore(RunLogChange.getDefaultInstance());
        poll();
        newsInSaved(saved).ifPresent(log::apply);
        poll();
        assertThat(newsInSaved(saved)).isEmpty();
        return log.runs();
    }

    private Foresight leaderWith(Duration period) {
        Nights nights = new Nights(Nights.DAYS.start(), "UTC", period);
        return new Foresight(log, nights, () -> List.copyOf(rules), () -> nowMillis, Foresight.Learning.AT_ONCE);
    }

    private JobRun add(String name, long startMillis) {
        JobRun run = JobRun.newBuilder()
                .setId("app-" + startMillis)
                .setName(name)
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + 1000)
                .build();
        listed.add(run);
        return run;
    }

    private void poll() {
        for (Optional<RunLogChange> news = foresight.newsIn(listed);
                news.isPresent();
                news = foresight.newsIn(listed)) {
            log.apply(news.get());
        }
    }
}
