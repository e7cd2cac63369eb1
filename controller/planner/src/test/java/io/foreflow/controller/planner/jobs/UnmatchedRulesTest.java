package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The warning goes by the nights that are shown and learnt from, though more are stored. */
class UnmatchedRulesTest {
    private static final long DAY = 86_400_000;
    private static final long TONIGHT = 20_000 * DAY;

    private final RunLog log = new RunLog();

    @Test
    void aJobOfTheOldestShownNightStillMatches() {
        assertThat(unmatchedWith(ended("retired", 8))).isEmpty();
    }

    @Test
    void aJobOfANightThatIsOnlyStoredDoesNot() {
        assertThat(unmatchedWith(ended("retired", 9))).containsExactly("retired", "retire*");
    }

    @Test
    void aJobThatWasSeenToRunAndToEndIsNotRememberedBeyondTheLog() {
        List<JobRule> rules = List.of(SettingsFile.parse("{match: retired}", JobRule.class));
        Foresight foresight =
                new Foresight(log, Nights.DAYS, () -> rules, () -> TONIGHT + 2000, Foresight.Learning.AT_ONCE);
        foresight
                .newsIn(List.of(ended("retired", 0).toBuilder().clearEndMillis().build()))
                .ifPresent(log::apply);
        foresight.newsIn(List.of(ended("retired", 0))).ifPresent(log::apply);
        log.apply(foresight.forgetting("retired").change());

        assertThat(foresight.forecast().unmatchedRules()).containsExactly("retired");
    }

    @Test
    void aJobOfANightThatIsOnlyStoredMatchesWhileItRuns() {
        assertThat(unmatchedWith(
                        ended("retired", 9).toBuilder().clearEndMillis().build()))
                .isEmpty();
    }

    private List<String> unmatchedWith(JobRun run) {
        RunLogChange.Builder stored = RunLogChange.newBuilder().addRuns(run);
        IntStream.rangeClosed(0, 9).forEach(back -> stored.addRuns(ended("ledger", back)));
        log.apply(stored.build());
        assertThat(log.runs()).contains(run);
        List<JobRule> rules = List.of(
                SettingsFile.parse("{match: retired}", JobRule.class),
                SettingsFile.parse("{match: ledger, after: ['retire*']}", JobRule.class));
        return new Foresight(log, Nights.DAYS, () -> rules, () -> TONIGHT + DAY / 2, Foresight.Learning.AT_ONCE)
                .forecast()
                .unmatchedRules();
    }

    private static JobRun ended(String name, int nightsBack) {
        long startMillis = TONIGHT - nightsBack * DAY;
        return JobRun.newBuilder()
                .setId("app-" + name + nightsBack)
                .setName(name)
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + 1000)
                .build();
    }
}
