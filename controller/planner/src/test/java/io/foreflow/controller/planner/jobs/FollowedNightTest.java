package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader looks only at what has changed in the log, and must not drift from one that reads it whole. */
class FollowedNightTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long DAY_MILLIS = 1440 * MINUTE_MILLIS;
    private static final int JOBS = 8;

    private final List<JobRule> rules = Stream.of(
                    "{match: 'job b', deadline: '03:00'}",
                    "{match: 'job i', batch: true}",
                    "{match: '*', queue: urgent}")
            .map(rule -> SettingsFile.parse(rule, JobRule.class))
            .toList();

    private final RunLog log = new RunLog();
    private long nowMillis = 1000 * DAY_MILLIS;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aLeaderThatFollowedEveryChangeForecastsAsANewOneDoes(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IntStream.range(0, 3 * JOBS)
                .forEach(run -> store(
                        run(run % JOBS, nowMillis - (1 + run / JOBS) * DAY_MILLIS + run % JOBS * 30L * MINUTE_MILLIS)));
        Foresight following = newLeader();
        for (int step = 0; step < 300; step++) {
            nowMillis += random.nextLong(1, 20) * MINUTE_MILLIS;
            int job = random.nextInt(JOBS + 1);
            List<JobRun> running = log.running();
            if (random.nextInt(30) == 0) {
                log.apply(following.forgetting(nameOf(job)).change());
            } else if (running.isEmpty() || random.nextInt(3) == 0) {
                store(run(job, nowMillis - random.nextLong(60 * MINUTE_MILLIS)).clearEndMillis());
            } else if (random.nextInt(10) == 0) {
                store(running.get(0).toBuilder().setQueue(random.nextBoolean() ? "urgent" : ""));
            } else {
                store(running.get(random.nextInt(running.size())).toBuilder()
                        .setEndMillis(nowMillis)
                        .setFailed(random.nextInt(4) == 0));
            }

            assertThat(following.forecast())
                    .as("step %d", step)
                    .isEqualTo(newLeader().forecast());
        }
    }

    private Foresight newLeader() {
        return new Foresight(log, Nights.DAYS, () -> rules, () -> nowMillis, Foresight.Learning.APART_FROM_PLANNING);
    }

    private void store(JobRun.Builder run) {
        log.apply(RunLogChange.newBuilder().addRuns(run).build());
    }

    private static JobRun.Builder run(int job, long startMillis) {
        return JobRun.newBuilder()
                .setId(job + "-" + startMillis)
                .setName(nameOf(job))
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + 30 * MINUTE_MILLIS);
    }

    private static String nameOf(int job) {
        return "job " + (char) ('a' + job);
    }
}
