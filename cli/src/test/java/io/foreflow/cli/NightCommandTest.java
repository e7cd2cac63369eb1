package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NightCommandTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long TONIGHT_MILLIS = 2400 * HOUR_MILLIS;

    @Test
    void queuedFailedAndOneOffJobsAreShownAsSuch() {
        RunLogChange.Builder runs = RunLogChange.newBuilder();
        Stream.of("load", "clean", "report").forEach(name -> runs.addRuns(run(name, -23, -22)));
        runs.addRuns(run("load", 1, 4).setLaunchMillis(TONIGHT_MILLIS + 3 * HOUR_MILLIS))
                .addRuns(run("clean", 1, 2).setFailed(true).setFailureReported(true))
                .addRuns(run("report", 4, 0).clearEndMillis().setQueued(true))
                .addRuns(run("query", 5, 6));
        RunLog log = new RunLog();
        log.apply(runs.build());
        Foresight foresight = new Foresight(
                log, Nights.DAYS, List::of, () -> TONIGHT_MILLIS + 7 * HOUR_MILLIS, Foresight.Learning.AT_ONCE);

        assertThat(NightCommand.tell(foresight.night(0).orElseThrow(), false))
                .contains("3 job(s)", "3:00:00. Failed: 1. Still running: 0. Queued: 1.")
                .containsPattern("2:00:00 +1:00:00 +1:00:00 .* load  load1\n")
                .containsPattern(
                        "Failed or queued:\n.*\n.* clean \\(failed\\)  clean1\n.* 3:00:00 +queued .* report  report4\n")
                .containsPattern("one-off jobs.*\n.* query  query5\n");
    }

    private static JobRun.Builder run(String name, int startHour, int endHour) {
        return JobRun.newBuilder()
                .setId(name + startHour)
                .setName(name)
                .setStartMillis(TONIGHT_MILLIS + startHour * HOUR_MILLIS)
                .setEndMillis(TONIGHT_MILLIS + endHour * HOUR_MILLIS);
    }
}
