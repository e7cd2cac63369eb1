package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.controller.planner.jobs.Savings.Figure;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** From agents' reports, through the log of runs, to what {@code night} prints. */
class SavingsTest {
    private static final long DAY = 86_400_000;

    private final RunLog log = new RunLog();
    private long nowMillis = 20_000 * DAY;
    private Foresight leader = elect();
    private String mode = "active";
    private List<String> trial = List.of();
    private int hosts = 4;
    private long incarnation = 1;
    private double savedSeconds = 5000;
    private boolean hasUncountedDisks;

    @Test
    void jobsThatOverlapCountOnceAndTheFigureOutlivesTheLeader() {
        work(1, 0);
        JobRun first = start("a");
        work(100, 0.5);
        JobRun second = start("b");
        work(100, 0.5);
        end(first);
        work(40, 0.5);
        end(second);
        assertThat(leader.savings().tonight(nowMillis).seconds()).isEqualTo(120);

        leader = elect();

        assertThat(night()).contains("about 0:02:00, between 0:00:30 and 0:08:00,", "from the seeks", "mode observe");
    }

    @Test
    void aRestartedAgentsCountIsNoLoss() {
        JobRun job = start("a");
        work(1, 0);
        work(60, 0.5);
        incarnation++;
        savedSeconds = 0;
        work(10, 0);
        end(job);

        assertThat(night()).contains("about 0:00:30");
    }

    @Test
    void aCachedNightSavesNothing() {
        JobRun job = start("a");
        work(100, 0);
        end(job);

        assertThat(night()).contains("Saved: nothing at the disks");
    }

    @Test
    void whatUncountedDisksSavedIsNotKnownForAsLongAsThereAreAny() {
        hasUncountedDisks = true;
        run("a", 100, 0);
        assertThat(leader.savings().tonight(nowMillis).partial()).isTrue();
        assertThat(night()).contains("Saved: Foreflow cannot tell, since").doesNotContain("nothing");
        run("b", 100, 0.5);
        assertThat(night()).contains("about 0:00:50", "leaves out some hosts' disks");

        hasUncountedDisks = false;
        nowMillis += DAY;
        run("a", 100, 0);
        assertThat(night()).contains("Saved: nothing at the disks");
    }

    @Test
    void saysWhatNoLeaderWatched() {
        JobRun job = start("a");
        work(100, 0.5);
        leader = elect();
        work(100, 0.5);
        end(job);
        assertThat(night()).contains("Saved: not known");

        JobRun next = start("b");
        work(10, 0);
        end(next);
        assertThat(night()).contains("about 0:00:50", "may leave out the time of 1 job(s)");
    }

    @Test
    void anUnmanagedNightTestsTheEstimate() {
        mode = "observe";
        JobRun job = start("a");
        work(300, 0);
        end(job);
        assertThat(night()).contains("no agent was active");

        nowMillis += DAY;
        mode = "active";
        job = start("a");
        work(1, 0);
        work(199, 0.5);
        end(job);

        assertThat(night())
                .containsSubsequence(
                        "1 unmanaged night(s)",
                        "0:05:00",
                        "1 managed night(s)",
                        "0:03:20",
                        "estimated 0:01:40",
                        ", unmanaged");
    }

    @Test
    void aHostThatLeftWhileActiveMakesNoLaterNightManaged() {
        work(1, 0);
        hosts--;
        mode = "observe";
        work(2, 0);
        run("a", 100, 0);

        assertThat(night()).contains("no agent was active");
    }

    @Test
    void whatAgentsThatAreAllCutOffHaveDoneIsNotKnown() {
        work(1, 0);
        hosts = 0;
        work(2, 0);
        run("a", 100, 0);

        assertThat(night()).contains("Saved: not known");
    }

    @Test
    void aTrialManagesOnlyTheJobsThatItNames() {
        trial = List.of("job_1_1");
        work(1, 0);
        run("a", 100, 0);
        assertThat(night()).contains("no agent was active");

        JobRun named = start("b").toBuilder().setId("application_1_1").build();
        work(100, 0.5);
        end(named);
        assertThat(night()).contains("about 0:00:50", "No agent was active for 1 of the jobs");
    }

    @ParameterizedTest
    @CsvSource({
        "900, 0.1, true",
        "1020, 0.1, true",
        "1030, 0.1, false",
        "1390, 0.1, false",
        "1500, 0.1, true",
        "900, 0, false",
        "1000, 0, false",
        "1100, 0, true"
    })
    void noRangeIsGivenThatTheClockContradicts(int unmanagedSeconds, double savedEachSecond, boolean contradicts) {
        mode = "observe";
        run("a", unmanagedSeconds, 0);
        nowMillis += DAY;
        mode = "active";
        run("a", 1000, savedEachSecond);

        assertThat(night().contains("cannot tell")).isEqualTo(contradicts);
        assertThat(night().contains("between")).isEqualTo(!contradicts && savedEachSecond > 0);
    }

    /** On slow flash, and on flash whose host is short of cores, agents estimate as much as on a disk that seeks. */
    @Test
    void norOneThatTheClockHasNotBorneOut() {
        run("a", 1000, 0.1);

        assertThat(night()).contains("Saved: Foreflow cannot tell yet.", "it may be nothing");
    }

    @Test
    void everyRangeThatIsStatedHoldsWhatItsNightSavedByTheClock() {
        mode = "observe";
        run("a", 1000, 0);
        mode = "active";
        int stated = 0;
        for (int night = 1; night <= 5; night++) {
            nowMillis = (20_000 + night) * DAY;
            int measured = night % 2 == 0 ? 0 : 200;
            run("a", 1000 - measured, 0.1);

            if (!night().contains("Saved: Foreflow cannot tell")) {
                Figure said = leader.night(0).orElseThrow().saved().time();
                assertThat((double) measured).isBetween(said.leastSeconds(), said.mostSeconds());
                stated++;
            }
        }
        assertThat(stated).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"false, Saved: Foreflow cannot tell", "true, Saved: about"})
    void aNightThatAFailureCutShortBearsNothingOut(boolean isRetried, String said) {
        mode = "observe";
        run("a", 1000, 0);
        nowMillis += DAY;
        mode = "active";
        JobRun job = start("a");
        work(800, 0.2);
        end(job.toBuilder().setFailed(true).build());
        if (isRetried) {
            run("a", 50, 0.2);
        }
        nowMillis += DAY / 4;

        assertThat(night()).contains(said);
    }

    @Test
    @ExpectedToFail(value = "earlier nights' failures are not kept", withExceptions = AssertionError.class)
    void norDoesAnObservedOneThatAFailureMadeLong() {
        mode = "observe";
        JobRun job = start("a");
        work(1000, 0);
        end(job.toBuilder().setFailed(true).build());
        nowMillis += DAY;
        mode = "active";
        run("a", 850, 0.2);
        nowMillis += DAY / 4;

        assertThat(night()).contains("Saved: Foreflow cannot tell");
    }

    @Test
    void aNightWhoseNextJobIsNotYetDueIsNotCompared() {
        for (String ofNight : List.of("observe", "observe", "active")) {
            long startMillis = nowMillis;
            mode = ofNight;
            run("a", 100, 0);
            nowMillis += 3_600_000;
            run("b", 100, 0);
            nowMillis = startMillis + DAY;
        }

        run("a", 100, 0.5);

        assertThat(night()).contains("Still to come: 1.", "1 managed night(s) of about 2 jobs took a mean of 1:03:20");
    }

    @Test
    void aJobWasFetchingOnlyWhileAFetchWasOpen() {
        JobRun job = start("a");
        work(50, 0);
        AgentReport.Builder report = AgentReport.newBuilder();
        report.addShufflesBuilder().setName(job.getId() + "/0").addAllFetchingAgeMillis(List.of(5000L, 1000L));
        report.addInheritedBuilder().setName(job.getId() + "/0").addAllFetchingAgeMillis(List.of(45_000L, 42_000L));
        leader.reported(0, report.build(), nowMillis);
        end(job);

        assertThat(night()).containsPattern("0:00:50 +new +0:00:07");
    }

    @Test
    void aReportThatComesAfterTheJobsEndStillCountsAndOnlyOnceThoughTheClockIsSet() {
        JobRun job = start("a");
        work(50, 0);
        AgentReport.Builder report = AgentReport.newBuilder();
        var shuffle = report.addShufflesBuilder().setName(job.getId() + "/0");
        shuffle.addAllFetchingAgeMillis(List.of(9000L, 8000L));
        leader.reported(0, report.build(), 0);
        end(job);

        nowMillis += 3_600_000;
        shuffle.setFetchingAgeMillis(1, 2000L);
        leader.reported(0, report.build(), 0);
        leader.newsIn(List.of()).ifPresent(log::apply);

        assertThat(night()).containsPattern("0:00:50 +new +0:00:07");
        assertThat(leader.newsIn(List.of())).isEmpty();
    }

    private void run(String name, int seconds, double savedEachSecond) {
        JobRun job = start(name);
        work(seconds, savedEachSecond);
        end(job);
    }

    private Foresight elect() {
        return new Foresight(log, Nights.DAYS, List::of, () -> nowMillis, Foresight.Learning.AT_ONCE);
    }

    /** The hosts report each second. */
    private void work(int seconds, double savedEachSecond) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            savedSeconds += savedEachSecond;
            var report = AgentReport.newBuilder()
                    .setIncarnation(incarnation)
                    .setMode(mode)
                    .addAllTrial(trial)
                    .setHasUncountedDisks(hasUncountedDisks)
                    .setSavedSeconds(savedSeconds);
            int connected = hosts;
            leader.savings().setConnected(host -> host < connected, nowMillis);
            for (int host = 0; host < hosts; host++) {
                leader.savings().take(host, report.build(), nowMillis);
            }
        }
    }

    private JobRun start(String name) {
        return JobRun.newBuilder()
                .setId(name + nowMillis)
                .setName(name)
                .setStartMillis(nowMillis)
                .build();
    }

    private void end(JobRun run) {
        leader.newsIn(List.of(run.toBuilder().setEndMillis(nowMillis).build())).ifPresent(log::apply);
    }

    private String night() {
        return NightCommand.tell(leader.night(0).orElseThrow(), false);
    }
}
