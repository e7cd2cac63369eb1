package io.foreflow.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.simulator.policy.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All reducers want one map's output, which takes its disk a minute or more. */
class OneHotDiskTest {
    @Test
    void theDiskKeepsMostOfItsRateWhenTheLastLimitLetsFetchesGo() {
        RunReport report =
                play("racks: 4, hosts_per_rack: 4, reduce_slots: 24, agent_memory: 100MB, disk: {knee: 2}", 200, 25);

        assertThat(report.makespanS()).isLessThan(1.25 * report.boundS());
    }

    @Test
    @ExpectedToFail(
            value = "10 MB cannot read on for all that the last limit lets go",
            withExceptions = AssertionError.class)
    void theDiskKeepsMostOfItsRatePastTheLastLimitWithVeryLittleMemory() {
        RunReport report =
                play("racks: 4, hosts_per_rack: 4, reduce_slots: 24, agent_memory: 10MB, disk: {knee: 2}", 200, 25);

        assertThat(report.makespanS()).isLessThan(1.25 * report.boundS());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8, 16, 20, 24, 29, 32, 40})
    void noLaterFetchIsHeldForAMinute(int megabytes) {
        assertThat(holdsOfAMinute(megabytes)).isEmpty();
    }

    private static List<String> holdsOfAMinute(int megabytes) {
        String night = new RandomNight(810_000_009_681L).toString().replace("memory: 28", "memory: " + megabytes);
        Scenario scenario = SettingsFile.parse(night, Scenario.class);
        Simulation simulation = new Simulation(scenario, Policy.FOREFLOW, Tuning.DEFAULT);
        HoldAudit holds = new HoldAudit(scenario.cluster());
        simulation.watchWith(holds);

        simulation.run(1);

        return holds.tooLong();
    }

    @Test
    void hadoopsDiskKeepsMostOfItsRatePastItsLastLimit() {
        RunReport report = play("hadoop", "racks: 4, hosts_per_rack: 4, reduce_slots: 24", 200, 60);

        assertThat(report.makespanS()).isLessThan(1.25 * report.boundS());
    }

    @Test
    @ExpectedToFail(value = "as with Spark's limit", withExceptions = AssertionError.class)
    void hadoopsDiskKeepsMostOfItsRatePastItsLastLimitWithVeryLittleMemory() {
        RunReport report = play("hadoop", "racks: 4, hosts_per_rack: 4, reduce_slots: 24, agent_memory: 10MB", 200, 60);

        assertThat(report.makespanS()).isLessThan(1.25 * report.boundS());
    }

    @Test
    void urgentLongBlocksDoNotKeepOldOnesOffTheirConnectionForAMinute() {
        RunReport report = play("racks: 1, hosts_per_rack: 1, reduce_slots: 24, agent_memory: 700MB", 95, 13);

        assertThat(report.delivery().fetchWaitMaxS()).isLessThan(60);
    }

    private static RunReport play(String cluster, int reducers, int gigabytes) {
        return play("spark", cluster, reducers, gigabytes);
    }

    private static RunReport play(String fetcher, String cluster, int reducers, int gigabytes) {
        String text = "framework: {fetcher: " + fetcher + "}\ncluster: {" + cluster
                + "}\njobs: [{name: hot, maps: 1, map_time: 100ms, reduce_time: 100ms, reducers: " + reducers
                + ", shuffle: " + gigabytes + "GB}]";
        RunReport report =
                new Simulation(SettingsFile.parse(text, Scenario.class), Policy.FOREFLOW, Tuning.DEFAULT).run(1);
        assertThat(report.succeeded()).isTrue();
        return report;
    }
}
