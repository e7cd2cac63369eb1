package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each night, extract and publish run from hour 1 to hour 4.5. Times are hours from tonight's start, and it is hour 3. */
class LongLivedTest {
    private static final double NOW = 3;

    private final RunLog log = new RunLog();
    private List<JobRule> rules = List.of();
    private double nowHours = NOW;
    private final Foresight foresight =
            new Foresight(log, Nights.DAYS, () -> rules, () -> millis(nowHours), Foresight.Learning.AT_ONCE);

    /** Each run is START:END, with no end while it runs, and ! if it failed. */
    @ParameterizedTest
    @CsvSource({
        "restarted once, -96:0.1 0.2:",
        "never restarted, -96:",
        "tried the day before and restarted, -47:-46.8 -23:-4 -3.9:",
        "tried the day before and still up, -47:-46.8 -23:",
        "tried once and restarted after days, -119:-118.8 -95:0.1 0.2:",
        "restarted yesterday and tonight, -96:-20 -19.9:0.1 0.2:",
        "new and restarted yesterday, -13:-6 -5.9:",
        "down for hours, -96:-6 2:",
        "slow to come up, -96:-12 -10:-9.9! -8:-7.9 -6:0.5 2.5:",
        "restarted daily within the night, -71.8:-48.3 -47.8:-24.3 -23.8:-0.3 0.2:",
        "down for hours each day, -71:-51 -47:-27 -23:-3 1:",
        "up in office hours, -76:-62 -52:-38 -28:-14 -4:",
        "a stream that keeps failing, -47:-40! -39.9:-31 -30.9:-22! -21.9:-13 -12.9:-4! -3.9:1! 1.1:",
    })
    void aServerDoesNotEndTheNight(String form, String runs) {
        batch();
        for (String run : runs.split(" ", -1)) {
            String[] hours = run.replace("!", "").split(":", -1);
            add(
                    "server",
                    Double.parseDouble(hours[0]),
                    hours[1].isEmpty() ? Double.NaN : Double.parseDouble(hours[1]),
                    run.endsWith("!"));
        }

        assertOnlyTheBatchCounts();
    }

    @ParameterizedTest
    @CsvSource({"0.25", "1"})
    void aJobThatRecursRoundTheClockDoesNotEndTheNight(double everyHours) {
        batch();
        IntStream.range((int) (-120 / everyHours), (int) (NOW / everyHours))
                .forEach(run -> ran("server", run * everyHours, run * everyHours + 0.1));

        assertOnlyTheBatchCounts();
    }

    @ParameterizedTest
    @CsvSource({"4", "14"})
    void theNightIsOverThoughARestartedServerRuns(int daysUp) {
        batch();
        IntStream.rangeClosed(6, 16).forEach(back -> ran("extract", 1 - 24 * back, 3.5 - 24 * back));
        ran("server", -24 * daysUp, 0.1);
        ran("server", 0.2, Double.NaN);
        ran("extract", 1, 3.5);
        ran("publish", 3.5, 4.5);
        nowHours = 9;

        assertThat(foresight.forecast().expectedEndMillis()).isEqualTo(millis(4.5));
        assertThat(foresight.forecast().caveats()).isEmpty();
        assertThat(foresight.night(0).orElseThrow().startMillis()).isEqualTo(millis(1));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aBatchJobThatHungForDaysIsStillOfTheBatch(boolean wasKilled) {
        batch();
        log.apply(foresight.forgetting("publish").change());
        List.of(5, 4, 1).forEach(back -> ran("publish", 3.5 - 24 * back, 4.5 - 24 * back));
        add("publish", 3.5 - 72, 3.5 - 30, wasKilled);

        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(4.5), within(5000L));
        assertThat(foresight.forecast().longLived()).isEmpty();
        assertThat(foresight.night(3).orElseThrow().endMillis()).isEqualTo(millis(3.5 - 72));
    }

    @ParameterizedTest
    @CsvSource({"48, 24", "24, 48"})
    void aJobThatHungOnOneOfItsOnlyTwoNightsIsOfTheBatch(int soundBack, int hungBack) {
        batch();
        ran("archive", 2 - soundBack, 8 - soundBack);
        add("archive", 2 - hungBack, 22 - hungBack, true);
        ran("archive", 2, Double.NaN);

        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(8), within(5000L));
    }

    @Test
    void aJobThatHungUntilItsNextRunWasDueIsOfTheBatch() {
        batch();
        ran("archive", 2 - 72, 8 - 72);
        add("archive", 2 - 48, 1.9 - 24, true);
        ran("archive", 2 - 24, 8 - 24);
        ran("archive", 2, Double.NaN);

        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(8), within(5000L));
    }

    @ParameterizedTest
    @CsvSource({"2, 17", "20, 29"})
    void aLongJobAndOneThatEndsInTheNextNightAreOfTheBatch(double start, double end) {
        batch();
        IntStream.rangeClosed(1, 5).forEach(back -> ran("archive", start - 24 * back, end - 24 * back));
        if (start < NOW) {
            ran("archive", start, Double.NaN);
        }

        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(end), within(5000L));
    }

    @ParameterizedTest
    @CsvSource({"true, 22, 22", "false, 9, 4.5"})
    void aRuleOverridesWhatTheRunsSuggest(boolean isBatch, double end, double nightsEnd) {
        batch();
        IntStream.rangeClosed(1, 5).forEach(back -> ran("archive", 2 - 24 * back, end - 24 * back));
        ran("archive", 2, Double.NaN);
        rules = List.of(SettingsFile.parse("{match: archive, batch: " + isBatch + "}", JobRule.class));

        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(nightsEnd), within(5000L));
    }

    /** It may be the longest job of the batch, and only the user can say so. */
    @Test
    void aJobThatIsLeftOutIsNamedBeforeItStarts() {
        batch();
        IntStream.rangeClosed(1, 5).forEach(back -> ran("archive", 11.5 - 24 * back, 24.5 - 24 * back));

        assertThat(foresight.forecast().longLived()).containsExactly("archive");
    }

    /** Each round loads for a quarter of its length and then publishes, and may cross a full hour. */
    @ParameterizedTest
    @CsvSource({"1, 0.01", "1, 0.2", "0.5, 0.1"})
    void aWholeBatchThatRecursRoundTheClockIsForecastRoundByRound(double everyHours, double ageHours) {
        double start = NOW - ageHours;
        for (int back = 120; back > 0; back--) {
            ran("load", start - back * everyHours, start - (back - 0.25) * everyHours);
            ran("publish", start - (back - 0.25) * everyHours, start - (back - 0.5) * everyHours);
        }
        ran("load", start, Double.NaN);

        Forecast forecast = foresight.forecast();
        assertThat(forecast.longLived()).isEmpty();
        assertThat(forecast.expectedEndMillis()).isCloseTo(millis(start + everyHours / 2), within(5000L));
        assertThat(forecast.caveats()).anyMatch(caveat -> caveat.contains("one round of the jobs that recur every"));
    }

    @Test
    void aFrequentJobMissesNoTimeOfDayAtWhichItIsNotRunning() {
        for (int back = 123 * 12; back > 0; back--) {
            double start = NOW - back / 12.0 + back % 5 / 3600.0;
            ran("feed", start, start + (60 + back % 13) / 3600.0);
        }
        rules = List.of(SettingsFile.parse("{match: feed, deadline: '05:59'}", JobRule.class));

        assertThat(foresight.forecast().atRisk()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 0.95, 1.7, 1", "1, 0.95, 0.5, 0", "8, 7.9, 1.7, 0"})
    void aStreamWithNoRestIsHeldToADeadlineThatItUsuallyMeets(
            int everyHours, double upHours, double ageHours, int atRisk) {
        batch();
        double start = NOW - ageHours;
        for (int back = 96; back > 0; back -= everyHours) {
            ran("rollup", start - back, start - back + upHours);
        }
        ran("rollup", start, Double.NaN);
        rules = List.of(SettingsFile.parse("{match: rollup, deadline: 1h}", JobRule.class));

        assertThat(foresight.forecast().atRisk()).hasSize(atRisk);
    }

    @ParameterizedTest
    @CsvSource({"8, 7.9, false", "1, 0.5, true", "24, 20, false"})
    void aStreamIsNoBatchThoughNothingElseRuns(int everyHours, double upHours, boolean fails) {
        for (int hour = -120; hour < 0; hour += everyHours) {
            add("server", hour, hour + upHours, fails);
        }

        assertThat(foresight.forecast().longLived()).containsExactly("server");
    }

    @ParameterizedTest
    @CsvSource({"10, 5, false", "10, 50, true", "30, 5, true"})
    void anHourlyJobBesideABatchIsStillHeldToItsDeadline(int usualMinutes, int ageMinutes, boolean isAtRisk) {
        batch();
        double start = NOW - ageMinutes / 60.0;
        IntStream.rangeClosed(1, 100).forEach(back -> ran("rollup", start - back, start - back + usualMinutes / 60.0));
        ran("rollup", start, Double.NaN);
        ran("server", -96, Double.NaN);
        rules = List.of(SettingsFile.parse("{match: '*', deadline: 20m}", JobRule.class));

        Forecast forecast = foresight.forecast();
        assertThat(forecast.atRisk())
                .extracting(Forecast.AtRisk::job)
                .isEqualTo(isAtRisk ? List.of("extract", "rollup") : List.of("extract"));
        assertThat(forecast.latestEndMillis()).isLessThan(millis(5.5));
        assertThat(forecast.longLived()).containsExactly("rollup", "server");
    }

    @ParameterizedTest
    @CsvSource({"02:00, 0", "02:55, 1"})
    void aTimeOfDayIsMissedOnlyByTheRunThatBeganBeforeIt(String time, int atRisk) {
        batch();
        IntStream.rangeClosed(-100, 1).forEach(hour -> ran("rollup", hour + 0.5, hour + 0.9));
        ran("rollup", 2.5, Double.NaN);
        rules = List.of(SettingsFile.parse("{match: rollup, deadline: '" + time + "'}", JobRule.class));

        assertThat(foresight.forecast().atRisk()).hasSize(atRisk);
    }

    @ParameterizedTest
    @CsvSource({"30", "120"})
    void anHourlyJobDoesNotEndTheSecondNightOfABatch(int hoursOld) {
        IntStream.range(-hoursOld, (int) NOW).forEach(hour -> ran("load", hour, hour + 0.5));
        ran("extract", 4 - 24, 6 - 24);

        assertThat(foresight.forecast().longLived()).containsExactly("load");
        assertThat(foresight.forecast().expectedEndMillis()).isCloseTo(millis(6), within(600_000L));
    }

    private void assertOnlyTheBatchCounts() {
        Forecast forecast = foresight.forecast();
        assertThat(forecast.expectedEndMillis()).isCloseTo(millis(4.5), within(5000L));
        assertThat(forecast.latestEndMillis()).isLessThan(millis(5.5));
        assertThat(forecast.criticalPath()).extracting(Forecast.Expected::job).containsExactly("extract", "publish");
        assertThat(forecast.resemblesEarlierNights()).isTrue();
        assertThat(forecast.longLived()).containsExactly("server");
        assertThat(forecast.caveats()).singleElement().asString().endsWith(": publish after extract");
        assertThat(foresight.outlook(List.of()).chainSeconds()).isCloseTo(1.5 * 3600, within(5.0));
        for (int back = 1; back <= 5; back++) {
            NightReport night = foresight.night(back).orElseThrow();
            assertThat(night.startMillis()).isEqualTo(millis(1 - 24 * back));
            assertThat(night.endMillis()).isEqualTo(millis(4.5 - 24 * back));
            assertThat(night.criticalPath()).last().matches(run -> run.name().equals("publish"));
            assertThat(night.timeline())
                    .allMatch(run -> run.longLived() == run.name().equals("server"));
        }
    }

    private void batch() {
        for (int back = 5; back > 0; back--) {
            ran("extract", 1 - 24 * back, 3.5 - 24 * back);
            ran("publish", 3.5 - 24 * back, 4.5 - 24 * back);
        }
        ran("extract", 1, Double.NaN);
    }

    private void ran(String name, double startHours, double endHours) {
        add(name, startHours, endHours, false);
    }

    private void add(String name, double startHours, double endHours, boolean failed) {
        log.apply(RunLogChange.newBuilder()
                .addRuns(JobRun.newBuilder()
                        .setId(name + millis(startHours))
                        .setName(name)
                        .setStartMillis(millis(startHours))
                        .setEndMillis(Double.isNaN(endHours) ? 0 : millis(endHours))
                        .setFailed(failed))
                .build());
    }

    private static long millis(double hours) {
        return Math.round(3_600_000 * (24 * 1000 + hours));
    }
}
