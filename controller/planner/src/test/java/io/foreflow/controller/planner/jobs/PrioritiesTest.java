package io.foreflow.controller.planner.jobs;

import static io.foreflow.controller.planner.jobs.RunsByMinute.DAY;
import static io.foreflow.controller.planner.jobs.RunsByMinute.millis;
import static io.foreflow.controller.planner.jobs.RunsByMinute.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.Reprioritizing.Wish;
import io.foreflow.wire.DeclarationsChange;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.ShuffleStep;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** "join" usually takes 60 minutes, of which 40 go on fetching what needs 13 alone. "report" follows it, and "other" runs beside it. */
class PrioritiesTest {

    private final RunLog log = new RunLog();
    private final Declarations declarations = new Declarations();
    private List<JobRule> rules = List.of();
    private int nowMinute = 59;
    private final Foresight foresight = new Foresight(
            log, declarations, Nights.DAYS, () -> rules, () -> millis(nowMinute), Foresight.Learning.AT_ONCE);

    private Duration uptime = Duration.ZERO;
    private final SpentPriorities spent = new SpentPriorities(log, declarations, () -> uptime.toNanos());

    @BeforeEach
    void runFiveNightsAndBeginTheSixth() {
        for (int shift = -5 * DAY; shift < 0; shift += DAY) {
            store(run("join", 60 + shift, 120 + shift)
                    .addShuffles(ShuffleStep.newBuilder()
                            .setLeadSeconds(600)
                            .setFetchSeconds(2400)
                            .setAloneSeconds(600)
                            .setBytes(1 << 30)));
            store(run("other", 60 + shift, 100 + shift));
            store(run("report", 120 + shift, 150 + shift));
        }
        store(run("join", 60, 0));
        store(run("other", 60, 0));
        rules("{match: report, after: [join], deadline: '02:45'}");
        nowMinute = 65;
    }

    @Test
    void aRaisedJobGoesFirstAndOnlyTheReplyCountsOnItsGain() {
        PriorityChange change = give("join", new Wish.First());

        assertThat(priorityOf("join60")).isEqualTo(1);
        assertThat(priorityOf("other60")).isZero();
        assertThat(change.before()).isEqualTo(new PriorityChange.Ends(millis(120), millis(150), List.of("report")));
        assertThat(change.after())
                .isEqualTo(new PriorityChange.Ends(millis(95) + 15_000, millis(125) + 15_000, List.of("report")));
        assertThat(foresight.forecast().expectedEndMillis())
                .as("the forecast, which alerts go by, counts no gain until it is seen")
                .isEqualTo(change.before().nightEndMillis());
    }

    @Test
    void askingChangesNothing() {
        foresight.reprioritizing("join", new Wish.First());

        assertThat(priorityOf("join60")).isZero();
        assertThat(foresight.forecast().expectedEndMillis()).isEqualTo(millis(150));
    }

    @Test
    void theLastOrderHoldsEvenIfTheLeadersClockHasGoneBack() {
        give("join", new Wish.Exactly(7));
        nowMinute = 62;

        give("join60", new Wish.ByRules());

        assertThat(priorityOf("join60")).isZero();
        assertThat(foresight.forecast().expectedEndMillis()).isEqualTo(millis(150));
    }

    @Test
    void firstIsAboveEveryRuleAndEveryEarlierOrderAndARepeatChangesNothing() {
        rules("{match: other, priority: 5}");
        assertThat(give("join", new Wish.First()).priority()).isEqualTo(6);
        assertThat(give("join", new Wish.First()).priority()).isEqualTo(6);

        assertThat(give("other", new Wish.First()).priority()).isEqualTo(7);
        assertThat(foresight.forecast().expectedEndMillis()).isEqualTo(millis(150));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 100})
    void firstIsAboveAJobThatComesLaterWithAPriorityInARule(int ofRule) {
        rules("{match: ledger, priority: " + ofRule + "}");
        give("join", new Wish.First());
        store(run("ledger", 65, 0));

        assertThat(priorityOf("join60")).isGreaterThan(priorityOf("ledger65"));
    }

    @Test
    void firstStaysAboveARuleThatIsAddedLaterAndANumberDoesNot() {
        give("other", new Wish.Exactly(3));
        give("join", new Wish.First());
        rules("{match: ledger, priority: 20}");

        assertThat(priorityOf("join60")).isGreaterThan(20);
        assertThat(priorityOf("other60")).isEqualTo(3);
    }

    @Test
    void aPriorityIsSpentOnlyOnceItsRunHasEndedForCertain() {
        give("join", new Wish.First());
        assertThat(spent.find()).isEmpty();
        uptime = Duration.ofDays(30);
        store(run("join", 60, 64).setFailed(true).clearFailureReported());
        assertThat(spent.find()).isEmpty();

        store(run("join", 60, 64));
        dropSpent();

        assertThat(declarations.all()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "only a job source tells two runs with one id apart", withExceptions = AssertionError.class)
    void aRunThatNoSourceListsDoesNotInheritThePriorityOfTheLastWithItsId() {
        priorityOf("app-7");
        give("app-7", new Wish.First());
        dropSpent();
        assertThat(priorityOf("app-7")).isEqualTo(1);

        // All its shuffles go. The next night, another run comes under that id.
        foresight.outlook(List.of());
        uptime = uptime.plusDays(1);
        nowMinute += DAY;
        dropSpent();
        priorityOf("app-7", 2);
        dropSpent();

        assertThat(priorityOf("app-7", 2)).isZero();
    }

    @Test
    void aRunThatNoSourceListsKeepsItsPriorityWhenItWritesItsLostShuffleAgain() {
        priorityOf("app-7");
        give("app-7", new Wish.First());

        foresight.outlook(List.of());
        uptime = uptime.plusMinutes(10);
        nowMinute += 10;
        dropSpent();
        priorityOf("app-7", 2);
        dropSpent();

        assertThat(priorityOf("app-7", 2)).isEqualTo(1);
    }

    @Test
    void thePriorityOfARunThatNoSourceListsLastsEightDaysWhateverTheTimeOfDay() {
        priorityOf("app-7");
        give("app-7", new Wish.First());
        dropSpent();
        nowMinute += 30 * DAY;
        for (int hour = 1; hour <= 8 * 24; hour++) {
            uptime = Duration.ofHours(hour);
            assertThat(priorityOf("app-7")).isEqualTo(1);
            assertThat(spent.find()).isEmpty();
        }

        uptime = Duration.ofDays(9);
        assertThat(spent.find()).hasSize(1);
    }

    @Test
    void aJobThatPassesNoOtherIsPromisedNothing() {
        rules("{match: other, tenant: research}");

        PriorityChange change = give("join", new Wish.First());

        assertThat(change.ofOtherTenants()).isEqualTo(1);
        assertThat(change.after()).isEqualTo(change.before());
    }

    @Test
    void aJobThatOverrunsWithoutFetchingIsNotPromisedToEndAtOnce() {
        nowMinute = 160;

        PriorityChange change = give("join", new Wish.First());

        assertThat(change.before().jobEndMillis()).isEqualTo(millis(180));
        assertThat(change.after().jobEndMillis()).isEqualTo(millis(171));
    }

    @Test
    void aLaterRunWithTheSameIdGoesByTheRules() {
        give("join", new Wish.First());
        store(run("join", 60, 64));
        store(run("join", 65, 0).setId("join60"));

        assertThat(priorityOf("join60")).isZero();
    }

    @Test
    void aJobThatNoSourceListsCanBeRaisedByItsId() {
        priorityOf("app-7");

        assertThat(give("app-7", new Wish.First()).before().jobEndMillis()).isZero();
        assertThat(priorityOf("app-7")).isEqualTo(1);
    }

    @Test
    void aPatternMustNameOneJobThatHasNotEnded() {
        assertThatThrownBy(() -> give("report", new Wish.First()))
                .hasMessageContainingAll("no queued or running job", "join60  join");
        assertThatThrownBy(() -> give("*", new Wish.First())).hasMessageContaining("2 jobs match");
    }

    private void dropSpent() {
        declarations.apply(
                DeclarationsChange.newBuilder().addAllSpent(spent.find()).build());
    }

    private PriorityChange give(String job, Wish wish) {
        Reprioritizing order = foresight.reprioritizing(job, wish);
        declarations.apply(DeclarationsChange.newBuilder()
                .addDeclarations(order.declaration())
                .build());
        return order.change();
    }

    private int priorityOf(String id) {
        return priorityOf(id, id.hashCode());
    }

    private int priorityOf(String id, int shuffle) {
        return foresight
                .outlook(List.of(new ShuffleProgress(shuffle, id, false, 1 << 30, 600)))
                .byShuffle()
                .get(0)
                .rule()
                .priorityOrDefault();
    }

    private void rules(String... yaml) {
        rules = Stream.of(yaml)
                .map(rule -> SettingsFile.parse(rule, JobRule.class))
                .toList();
    }

    private void store(JobRun.Builder run) {
        log.apply(RunLogChange.newBuilder().addRuns(run).build());
    }
}
