package io.foreflow.controller.planner;

import static io.foreflow.common.plan.StandingPlans.DELAY_MILLIS_MAX;
import static io.foreflow.controller.planner.TestCluster.DAY_MILLIS;
import static io.foreflow.controller.planner.TestCluster.MB;
import static io.foreflow.controller.planner.TestCluster.TONIGHT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.StandingPlans;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.JobRule;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.ShuffleStep;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DelaysTest {
    private static final long LARGE = 90_000 * MB;

    private final TestCluster cluster = new TestCluster(100);

    @Test
    void onlyALargeApplicationThatNothingMayBeWaitingForGivesWay() {
        learnAChainFromJob1();
        recurs("small", 200, MB);
        recurs("early", 50, LARGE);
        cluster.run(1);

        assertThat(Stream.of("job1", "job2", "small", "early", "unknown").filter(id -> delayMillis(id) > 0))
                .containsExactly("job2");
        assertThat(delayMillis("job2")).isEqualTo(DELAY_MILLIS_MAX);
    }

    @Test
    void oneThatWouldEndTheNightItselfGivesWayOnlyOnceItIsAhead() {
        learnAChainFromJob1();
        recurs("job3", 2400, LARGE);
        cluster.run(1);
        assertThat(delayMillis("job3")).isZero();

        cluster.demand(0, 3, LARGE);
        cluster.run(2);
        assertThat(delayMillis("job3")).isEqualTo(DELAY_MILLIS_MAX);
    }

    @Test
    void itsSmallShuffleGivesWayAtTheGatesToo() {
        learnAChainFromJob1();
        cluster.demand(0, 1, 50_000 * MB);
        cluster.demand(0, 2, 100 * MB);
        cluster.run(2);

        assertThat(StandingPlans.rankOf(StandingPlans.rowOf(cluster.plan, 1, 0)))
                .isLessThan(StandingPlans.rankOf(StandingPlans.rowOf(cluster.plan, 2, 0)));
    }

    @Test
    void withNoChainNothingGivesWay() {
        recurs("job1", 100, LARGE);
        recurs("job2", 2000, LARGE);
        cluster.run(1);

        assertThat(cluster.plan.getKeyList()).isEmpty();
    }

    @Test
    void aRuleComesBeforeHistory() {
        learnAChainFromJob1();
        cluster.demand(0, 1, 100 * MB);
        cluster.demand(1, 2, 100 * MB);
        cluster.jobRules = List.of(SettingsFile.parse("{match: job2, priority: 5}", JobRule.class));
        cluster.run(1);

        assertThat(delayMillis("job1")).isEqualTo(DELAY_MILLIS_MAX).isGreaterThan(delayMillis("job2"));
    }

    private void learnAChainFromJob1() {
        recurs("job1", 100, LARGE);
        recurs("job2", 200, LARGE);
        long startMillis = TONIGHT_MILLIS - DAY_MILLIS + 100_000;
        cluster.runs.apply(RunLogChange.newBuilder()
                .addRuns(JobRun.newBuilder()
                        .setId("tail")
                        .setName("tail")
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + 1_000_000))
                .build());
    }

    /** It ran last night, and has just started again. */
    private void recurs(String name, int seconds, long bytes) {
        long lastNight = TONIGHT_MILLIS - DAY_MILLIS;
        cluster.runs.apply(RunLogChange.newBuilder()
                .addRuns(JobRun.newBuilder()
                        .setId("last " + name)
                        .setName(name)
                        .setStartMillis(lastNight)
                        .setEndMillis(lastNight + 1000L * seconds)
                        .addShuffles(ShuffleStep.newBuilder().setBytes(bytes)))
                .addRuns(JobRun.newBuilder().setId(name).setName(name).setStartMillis(TONIGHT_MILLIS))
                .build());
    }

    private long delayMillis(String application) {
        long row = StandingPlans.rowOf(cluster.plan, Shuffle.keyOfApplication(application), -1);
        return row == StandingPlans.ABSENT ? 0 : StandingPlans.rankOf(row);
    }
}
