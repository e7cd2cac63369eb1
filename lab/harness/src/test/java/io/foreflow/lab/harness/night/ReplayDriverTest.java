package io.foreflow.lab.harness.night;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.Message.FetchFailed;
import io.foreflow.lab.contract.Message.Output;
import io.foreflow.lab.contract.Message.Reduced;
import io.foreflow.lab.contract.Message.RunMap;
import io.foreflow.lab.contract.Message.RunReducer;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One host with two slots of each kind. */
class ReplayDriverTest {
    private static final long SECOND = 1_000_000_000;

    private final List<Message> sent = new ArrayList<>();
    private Script script;
    private ReplayDriver driver;

    @Test
    void tasksWaitForSlotsAndReducersForSlowstart() {
        start("slowstart: 0.5", "{name: a, maps: 4, reducers: 3, shuffle: 1MB}");
        assertThat(take(RunMap.class)).extracting(RunMap::map).containsExactly(0, 1);
        finishMap(0);
        assertThat(take(RunReducer.class)).isEmpty();
        finishMap(1);
        assertThat(take(RunMap.class)).extracting(RunMap::map).containsExactly(2, 3);
        assertThat(take(RunReducer.class)).extracting(RunReducer::partition).containsExactly(0, 1);
    }

    @Test
    void aJobStartsAfterBothItsSubmitTimeAndThoseBeforeIt() {
        start(
                "",
                "{name: a, maps: 1, reducers: 1, shuffle: 1000003B, submit: 2s},"
                        + "{name: b, maps: 1, reducers: 1, shuffle: 1MB, after: [a]}");
        driver.tick(SECOND);
        assertThat(take(RunMap.class)).isEmpty();
        driver.tick(2 * SECOND);
        assertThat(take(RunMap.class)).extracting(RunMap::job).containsExactly(0);
        finishMap(0);
        driver.received(0, reduced(0), 5 * SECOND);
        driver.tick(5 * SECOND);

        assertThat(take(RunMap.class)).extracting(RunMap::job).containsExactly(1);
        assertThat(sent).contains(new Message.Close(0));
        assertThat(driver.outcome().jobs()).containsExactly(new JobSpan("a", 2, 5, false));
        assertThat(driver.outcome().delivery().bytesVerified()).isEqualTo(1_000_003);
    }

    @Test
    void aRestartedHostRunsItsTasksAgainAndEachBlockCountsOnce() {
        start("", "{name: a, maps: 1, reducers: 2, shuffle: 1MB}");
        finishMap(0);
        driver.received(0, reduced(0), SECOND);
        sent.clear();
        driver.left(0);
        driver.joined(0, SECOND);
        assertThat(sent).containsExactly(new Message.Open(0), new Output(0, 0, 70), new RunReducer(0, 1, 1, 3));

        driver.received(0, reduced(0), SECOND);
        driver.received(0, reduced(1), SECOND);
        assertThat(driver.outcome().delivery().bytesVerified()).isEqualTo(1_000_000);
        assertThat(driver.outcome().delivery().mapsRerun()).isZero();
    }

    @Test
    void aFailedFetchRerunsTheHostsMapsAndTheFourthFailsTheJobAndItsFollowers() {
        start(
                "",
                "{name: a, maps: 2, reducers: 1, shuffle: 1MB}, {name: b, maps: 1, reducers: 1, shuffle: 1MB, after: [a]}");
        for (int failure = 1; failure <= 4; failure++) {
            assertThat(driver.outcome().jobs()).isEmpty();
            assertThat(take(RunMap.class)).hasSize(2);
            finishMap(0);
            finishMap(1);
            driver.received(0, new FetchFailed(0, 0, 0, 70), SECOND);
        }
        driver.tick(SECOND);
        assertThat(driver.outcome().delivery().mapsRerun()).isEqualTo(6);
        assertThat(driver.outcome().jobs()).hasSize(2).allMatch(JobSpan::failed);
    }

    @Test
    void aShortPartitionIsAViolationAndEarnsNoBytes() {
        start("", "{name: a, maps: 1, reducers: 1, shuffle: 1MB}");
        finishMap(0);
        driver.received(0, new Reduced(0, 0, reduced(0).verifiedBytes() - 1), SECOND);
        assertThat(driver.outcome().violations()).singleElement().asString().contains("reducer 0 of a");
        assertThat(driver.outcome().delivery().bytesVerified()).isZero();
    }

    @Test
    void aHostThatNeverReturnsFailsItsJobsInsteadOfHangingTheRun() {
        start("", "{name: a, maps: 1, reducers: 1, shuffle: 1MB}");
        driver.left(0);
        driver.tick(ReplayDriver.HOST_SILENCE_MAX_NANOS);
        assertThat(driver.outcome().jobsLeft()).isOne();
        driver.tick(ReplayDriver.HOST_SILENCE_MAX_NANOS + 1);
        assertThat(driver.outcome().jobs()).singleElement().matches(JobSpan::failed);
    }

    private void start(String framework, String jobs) {
        script = Script.of(SettingsFile.parse(
                "{scale: 7, cluster: {racks: 1, hosts_per_rack: 1, map_slots: 2, reduce_slots: 2}, framework: {"
                        + framework + "}, jobs: [" + jobs + "]}",
                Scenario.class));
        driver = new ReplayDriver(script, (host, message) -> sent.add(message), History.NONE);
        driver.joined(0, 0);
        driver.submit(script.night(), 0);
    }

    private void finishMap(int map) {
        driver.received(0, new Output(0, map, 70 + map), SECOND);
    }

    private Reduced reduced(int partition) {
        return new Reduced(0, partition, JobRun.partitionBytes(script.jobs().get(0), partition));
    }

    private <T extends Message> List<T> take(Class<T> type) {
        List<T> taken = sent.stream().filter(type::isInstance).map(type::cast).toList();
        sent.removeAll(taken);
        return taken;
    }
}
