package io.foreflow.controller.planner;

import static io.foreflow.controller.planner.TestCluster.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.plan.StandingPlans;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.jobs.JobRule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shuffle 1 has a tenant of its own. */
class TenantsTest {
    private final TestCluster cluster = new TestCluster(100);

    @BeforeEach
    void nameTheTenant() {
        cluster.jobRules = List.of(SettingsFile.parse("{match: 'job1', tenant: b, priority: 0}", JobRule.class));
    }

    @Test
    void tenantsTakeTurnsByWhatTheyHaveHadAndNotByWhatTheyAskFor() {
        cluster.demand(0, 1, 1000 * MB);
        for (int shuffle = 20; shuffle < 60; shuffle++) {
            cluster.demand(shuffle % 8, shuffle, 100 * MB);
        }
        cluster.run(1);

        cluster.demand(4, 20, 50 * MB);
        cluster.run(1);
        assertThat(rank(1)).isLessThan(rank(20));

        cluster.demand(0, 1, 900 * MB);
        cluster.run(1);
        cluster.demand(0, 1, 800 * MB);
        cluster.run(1);
        assertThat(rank(1)).isGreaterThan(rank(59));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 19})
    void aTenantWhoseBytesAreReportedInLumpsPaysForThemAll(int othersMegabytes) {
        cluster.demand(0, 1, 90_000 * MB);
        cluster.demand(1, 2, 1000 * MB);
        cluster.run(1);

        for (int second = 1; second <= 20; second++) {
            cluster.demand(0, 1, (90_000 - second / 5 * 100) * MB);
            cluster.demand(1, 2, (1000 - second * othersMegabytes) * MB);
            cluster.run(1);
        }

        assertThat(rank(2)).isLessThan(rank(1));
    }

    @Test
    void aTenantPaysForTheLastBytesOfItsJobs() {
        cluster.demand(0, 1, 90_000 * MB);
        cluster.demand(1, 2, 1000 * MB);
        for (int second = 1; second <= 20; second++) {
            cluster.demand(2, 20 + second, 100 * MB);
            cluster.run(1);
            cluster.demand(2, 20 + second, 0);
            cluster.demand(0, 1, (90_000 - second * 50) * MB);
        }
        cluster.run(1);

        assertThat(rank(1)).isLessThan(rank(2));
    }

    @Test
    void aTenantWhoseFilesAreDeletedSoonHasItsTurnAgain() {
        cluster.demand(0, 1, 900_000 * MB);
        cluster.demand(1, 2, 9000 * MB);
        for (int second = 1; second <= 30; second++) {
            cluster.run(1);
            long leftBytes = (second < 10 ? 900_000 - second * 100 : 20_000) * MB;
            cluster.demandAfterSending(second < 10 ? 100 * MB : 0, 0, 1, leftBytes);
            cluster.demand(1, 2, (9000 - second * 100) * MB);
        }

        assertThat(rank(1)).isLessThan(rank(2));
    }

    @Test
    void aTenantPaysNothingForWhatItDeletesUnread() {
        cluster.demand(1, 2, 9000 * MB);
        for (int second = 1; second <= 20; second++) {
            cluster.demandAfterSending(0, 0, 1, (9000 - second * 100) * MB);
            cluster.run(1);
            cluster.demand(1, 2, (9000 - second * 10) * MB);
        }

        assertThat(rank(1)).isLessThan(rank(2));
    }

    @Test
    void aTenantPaysForWhatItFetchesWhileItsMapsWriteAsMuch() {
        cluster.demand(1, 2, 9000 * MB);
        for (int second = 1; second <= 20; second++) {
            cluster.demandAfterSending(100 * MB, 0, 1, 1000 * MB);
            cluster.run(1);
            cluster.demand(1, 2, (9000 - second * 10) * MB);
        }

        assertThat(rank(2)).isLessThan(rank(1));
    }

    private long rank(long shuffle) {
        return StandingPlans.rankOf(StandingPlans.rowOf(cluster.plan, shuffle, 0));
    }
}
