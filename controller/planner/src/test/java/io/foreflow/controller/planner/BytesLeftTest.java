package io.foreflow.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.JobRule;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.wire.Demand;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.Observation;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose unfetched bytes put off the forecast's end. Each night's only job runs for its first hour, and it is hour 3. */
class BytesLeftTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long TONIGHT_MILLIS = 10 * TestCluster.DAY_MILLIS;
    private static final long NOW_MILLIS = TONIGHT_MILLIS + 3 * HOUR_MILLIS;

    private final TestCluster cluster = new TestCluster(100);
    private final List<JobRule> rules = List.of(SettingsFile.parse("{match: ruled, batch: false}", JobRule.class));
    private final Foresight foresight =
            new Foresight(cluster.runs, Nights.DAYS, () -> rules, () -> NOW_MILLIS, Foresight.Learning.AT_ONCE);
    private final ClusterPlanner planner = new ClusterPlanner(PlannerSettings.DEFAULT, cluster.topology, foresight);

    @BeforeEach
    void begin() {
        for (int back = 3; back >= 0; back--) {
            long startMillis = TONIGHT_MILLIS - back * TestCluster.DAY_MILLIS;
            store("load" + back, "load", startMillis, startMillis + HOUR_MILLIS);
        }
        store("ruled", "ruled", NOW_MILLIS - 60_000, 0);
        store("old", "old", NOW_MILLIS - 4 * TestCluster.DAY_MILLIS, 0);
        planner.joined(new NodeId(NodeId.Role.AGENT, 0), 0);
    }

    /** A server by its rule and by its age, a job that has ended, and one that no source lists. */
    @ParameterizedTest
    @ValueSource(strings = {"ruled", "old", "load0", "unlisted"})
    void thoseOfNoRunningBatchJobDoNot(String job) {
        leave(1, job, 100_000);

        assertThat(foresight.forecast().latestEndMillis()).isEqualTo(TONIGHT_MILLIS + HOUR_MILLIS);
    }

    @Test
    void aNewJobsDoAndAServersAddNothingToThem() {
        store("new", "new", NOW_MILLIS - 1000, 0);
        leave(2, "new", 100_000);
        long alone = foresight.forecast().expectedEndMillis();
        assertThat(alone).isGreaterThan(NOW_MILLIS + 100_000);

        leave(1, "old", 1_000_000);
        leave(3, "ruled", 1_000_000);

        assertThat(foresight.forecast().expectedEndMillis()).isEqualTo(alone);
    }

    /** As when they are cached, or stay on their hosts. */
    @Test
    void thoseToComeTakeNoLongerThanEarlierNightsHaveShown() {
        for (int back = 3; back > 0; back--) {
            long startMillis = NOW_MILLIS + 1000 - back * TestCluster.DAY_MILLIS;
            JobRun.Builder run = JobRun.newBuilder()
                    .setId("sort" + back)
                    .setName("sort")
                    .setStartMillis(startMillis)
                    .setEndMillis(startMillis + 100_000);
            run.addShufflesBuilder()
                    .setLeadSeconds(50)
                    .setFetchSeconds(40)
                    .setAloneSeconds(40)
                    .setBytes(1_000_000 * TestCluster.MB);
            cluster.runs.apply(RunLogChange.newBuilder().addRuns(run).build());
        }
        leave(1, "old", 1);

        assertThat(foresight.forecast().expectedEndMillis() - NOW_MILLIS).isBetween(95_000L, 115_000L);
    }

    private void leave(long shuffle, String job, long megabytes) {
        Demand.Builder demand =
                Demand.newBuilder().setShuffle(shuffle).setName(job + "/0").addBytesByDisk(megabytes * TestCluster.MB);
        planner.observed(0, Observation.newBuilder().addDemands(demand).build(), cluster.nowNanos);
        plan();
    }

    private void plan() {
        for (int second = 0; second < 2; second++) {
            cluster.nowNanos += 1_000_000_000;
            planner.advance(cluster.nowNanos, cluster);
        }
    }

    private void store(String id, String name, long startMillis, long endMillis) {
        cluster.runs.apply(RunLogChange.newBuilder()
                .addRuns(JobRun.newBuilder()
                        .setId(id)
                        .setName(name)
                        .setStartMillis(startMillis)
                        .setEndMillis(endMillis))
                .build());
    }
}
