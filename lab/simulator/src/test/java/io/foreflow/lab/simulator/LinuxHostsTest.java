package io.foreflow.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import io.foreflow.lab.simulator.policy.Tuning;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hosts with a page cache, cores and disks that seek. */
class LinuxHostsTest {
    private static final String ONE_HOST = """
            cluster: {racks: 1, hosts_per_rack: 1, disks_per_host: 1, map_slots: %d, linux: {%s}}
            jobs: [{name: a, reducers: 1, reduce_time: 0s, %s}]
            """;

    @Test
    void aLoneScanGetsTheDisksRate() {
        RunReport report = alone(1, "memory: 500MB", "maps: 1, shuffle: 1kB, map_time: 0s, scan: 1500MB");

        // Opening the split takes nine seeks.
        assertThat(report.makespanS()).isCloseTo(10.1, withinPercentage(1));
    }

    @Test
    void tasksShareTheCoresAndUseOneEachAtMost() {
        String job = "maps: 40, shuffle: 1kB, map_time: 1s";

        assertThat(alone(40, "memory: 500MB, cores: 2", job).makespanS()).isCloseTo(20, withinPercentage(3));
        assertThat(alone(1, "memory: 500MB, cores: 2", job).makespanS()).isCloseTo(40, withinPercentage(3));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            20GB  | shuffle: 1GB              | 0    | 0
            2GB   | shuffle: 1GB              | 0    | 600
            400MB | shuffle: 1GB              | 960  | 960
            20GB  | shuffle: 1kB, spill: 1GB  | 0    | 0
            400MB | shuffle: 1kB, spill: 1GB  | 960  | 960
            400MB | shuffle: 1kB, output: 1GB | 0    | 920
            """)
    void onlyWhatTheCacheCannotKeepReachesTheDisk(
            String memory, String job, double readMegabytes, double writtenMegabytes) {
        RunReport report = alone(1, "memory: " + memory, "maps: 1, map_time: 0s, " + job);

        assertThat(report.counts().get("disk_read_bytes").doubleValue() / 1e6)
                .isCloseTo(readMegabytes, withinPercentage(3));
        assertThat(report.counts().get("disk_written_bytes").doubleValue() / 1e6)
                .isCloseTo(writtenMegabytes, withinPercentage(3));
    }

    @ParameterizedTest
    @EnumSource
    void everyPolicyEndsANightThroughFaults(Policy policy) {
        RunReport report = run("""
                cluster: {racks: 2, hosts_per_rack: 2, disks_per_host: 2, linux: {memory: 400MB, cores: 4}}
                framework: {fetcher: spark-sql}
                jobs:
                  - {name: a, count: 2, maps: 40, reducers: 30, shuffle: 2GB, scan: 2GB, spill: 1GB, output: 1GB,
                     map_time: 100ms, reduce_time: 100ms, driver_time: 1s, executors: {application: etl, slots: 3}}
                events:
                  - {at: 2s, for: 1s, kill: rack0/host0}
                  - {at: 4s, for: 1s, pause: rack1/host0}
                  - {at: 16s, for: 1s, kill: rack1/host1/agent}
                  - {at: 19s, for: 1s, kill: rack0/host1}
                """, policy);

        assertThat(report.succeeded()).isTrue();
        assertThat(report.makespanS()).isGreaterThan(Math.max(20, report.boundS()));
    }

    /** The real times are those of journal/earlier-figures/0.3/simulator.md. */
    @ParameterizedTest
    @CsvSource({"STOCK, 156", "FOREFLOW, 134"})
    void theWarehouseNightTakesAboutAsLongAsItReallyDid(Policy policy, double realSeconds) {
        Scenario night = Scenario.read(Path.of("../../scenarios/sim-warehouse.yaml"));

        assertThat(new Simulation(night, policy, Tuning.DEFAULT).run(1).makespanS())
                .isCloseTo(realSeconds, withinPercentage(15));
    }

    @Test
    void anAgentReadsTablesWithFewerSeeks() {
        String night = ONE_HOST.formatted(8, "memory: 2GB", "maps: 16, shuffle: 1kB, map_time: 0s, scan: 2GB");

        assertThat(run(night, Policy.FOREFLOW).counts().get("disk_seeking_s").doubleValue())
                .isLessThan(0.7
                        * run(night, Policy.STOCK)
                                .counts()
                                .get("disk_seeking_s")
                                .doubleValue());
    }

    @Test
    @ExpectedToFail(
            value = "a new agent takes seconds to get its disks back to speed",
            withExceptions = AssertionError.class)
    void killingEveryAgentCostsLittleMoreThanTheSecondForWhichTheyAreAway() {
        String night = """
                cluster: {racks: 1, hosts_per_rack: 2, disks_per_host: 1, linux: {memory: 800MB}}
                jobs: [{name: a, maps: 100, reducers: 400, shuffle: 4GB, map_time: 10ms, reduce_time: 10ms}]
                """;
        double undisturbedSeconds = run(night, Policy.FOREFLOW).makespanS();

        for (int second = 22; second <= 30; second += 4) {
            String kills = """
                    events:
                      - {at: %1$ds, for: 1s, kill: rack0/host0/agent}
                      - {at: %1$ds, for: 1s, kill: rack0/host1/agent}
                    """.formatted(second);
            assertThat(run(night + kills, Policy.FOREFLOW).makespanS()).isLessThan(undisturbedSeconds + 1.5);
        }
    }

    /** For a minute after memory has shrunk, Linux goes by its old limit on unwritten pages. */
    @Test
    void aStageIsNoSlowerIfUnwrittenOutputsMayFillTheCache() {
        String night = """
                cluster: {racks: 1, hosts_per_rack: 2, disks_per_host: 1, linux: {memory: 600MB, dirty_share: %s}}
                jobs: [{name: a, maps: 100, reducers: 200, shuffle: 2GB, map_time: 10ms, reduce_time: 10ms}]
                """;
        double usualSeconds = run(night.formatted("0.2"), Policy.FOREFLOW).makespanS();

        for (String share : List.of("0.7", "0.8", "0.9", "1")) {
            assertThat(run(night.formatted(share), Policy.FOREFLOW).makespanS()).isLessThan(1.1 * usualSeconds);
        }
    }

    @Test
    void nothingThatCannotBePlayedIsPassedOverInSilence() {
        assertThatThrownBy(() -> scenario("jobs: [{name: a, maps: 1, reducers: 1, shuffle: 1MB, scan: 1GB}]"))
                .hasMessageContaining("need `linux`");
        assertThatThrownBy(
                        () -> Workload.scaled(scenario(ONE_HOST.formatted(1, "memory: 1GB", "maps: 1, shuffle: 1MB"))))
                .hasMessageContaining("only `foreflow simulate`");
    }

    private static RunReport alone(int mapSlots, String linux, String job) {
        return run(ONE_HOST.formatted(mapSlots, linux, job), Policy.STOCK);
    }

    private static RunReport run(String yaml, Policy policy) {
        return new Simulation(scenario(yaml), policy, Tuning.DEFAULT).run(1);
    }

    private static Scenario scenario(String yaml) {
        return Scenario.read(Path.of("night.yaml"), yaml);
    }
}
