package io.foreflow.agent.disks;

import static io.foreflow.agent.disks.FakeDisk.STEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.agent.steering.DiskAdviser;
import io.foreflow.agent.steering.Steered;
import io.foreflow.common.status.DiskState;
import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From a host's counters to the files that its hooks read. Each of two disks has shuffles and tables. */
class DiskAdviceTest {
    private final FakeTimers timers = new FakeTimers();
    private final FakeDisk sda = new FakeDisk("sda");
    private final FakeDisk sdb = new FakeDisk("sdb");

    @TempDir
    Path home;

    private DiskMonitor monitor;
    private DiskAdviser adviser;
    private boolean hasDoor = true;
    private int writes;

    @BeforeEach
    void start() throws IOException {
        Files.setAttribute(Files.createDirectory(Door.in(home)), "unix:mode", 0755);
        Files.createSymbolicLink(
                home.resolve("a"),
                Files.createDirectories(home.resolve("real/local")).getParent());
        monitor = new DiskMonitor(
                List.of(home.resolve("a/local"), home.resolve("b/local")),
                List.of(home.resolve("a/dfs"), home.resolve("b/dfs")),
                DiskCost.USUAL_SEEK_BYTES,
                timers,
                Runnable::run);
        adviser = new DiskAdviser(monitor, home, () -> hasDoor, timers, write -> {
            writes++;
            write.run();
        });
        adviser.steer(List.of(Steered.values()));
        monitor.start(directory -> List.of(directory.startsWith(home.resolve("a")) ? sda : sdb));
        pass(20);
    }

    @Test
    void diskThatTurnsSlowIsAvoidedWithin15SecondsAndUsedAgainWithinAMinute() {
        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isOne();

        sda.requestMillis *= 8;
        pass(15);
        assertThat(share(DiskShares.FOR_TASKS, "a/local/job")).isLessThan(0.1);
        assertThat(share(DiskShares.FOR_VOLUMES, "a/dfs/")).isLessThan(0.1);
        assertThat(share(DiskShares.FOR_VOLUMES, "b/dfs/")).isOne();

        sda.requestMillis /= 8;
        sda.queue = 0;
        pass(60);
        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isOne();
    }

    @Test
    void restartedAgentDoesNotCallASlowDiskSound() {
        sda.requestMillis *= 8;
        pass(15);
        Objects.requireNonNull(monitor.problem().orElse(null), "the disk was never named");

        DiskMonitor restarted = new DiskMonitor(
                List.of(home.resolve("a/local")), List.of(), DiskCost.USUAL_SEEK_BYTES, timers, Runnable::run);
        restarted.start(directory -> List.of(sda));

        for (int second = 0; second < 15; second++) {
            pass(1);
            assertThat(restarted.healthOfShuffles().get(0).state()).isNotEqualTo(DiskState.SOUND);
        }
        assertThat(restarted.problem()).isPresent();
    }

    @Test
    void workingDiskIsCalledSoundWithinSixSecondsOfTheAgentsStart() {
        pass(6);

        assertThat(monitor.healthOfShuffles().get(0).state()).isEqualTo(DiskState.SOUND);
    }

    @Test
    void diskIsAvoidedOnSuspicionBeforeItIsNamedAndOnlyWhileItsCostIsFresh() {
        for (FakeDisk disk : List.of(sda, sdb)) {
            disk.requestBytes = 2_000_000;
            disk.requestMillis = 20;
        }
        pass(20);
        sda.requestMillis *= 4;
        pass(3);
        assertThat(monitor.problem()).isEmpty();
        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isLessThan(0.1);

        sda.queue = 0;
        pass(15);
        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isOne();
    }

    @Test
    void diskThatCannotBeProbedGetsNoMoreFilesForBeingNamed() {
        for (FakeDisk disk : List.of(sda, sdb)) {
            disk.requestBytes = 2_000_000;
            disk.requestMillis = 20;
        }
        pass(20);
        sda.requestMillis *= 4;
        pass(20);

        assertThat(monitor.problem()).isPresent();
        assertThat(monitor.health().get(0).speedShare()).isBetween(0.2, 0.3);
        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isLessThan(0.1);
    }

    @Test
    void busyDiskGivesWayWithinASecondUnderBothItsPaths() throws IOException {
        sda.queue = 100;
        pass(1);

        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isLessThan(0.5);
        assertThat(share(DiskShares.FOR_TASKS, home.toRealPath() + "/real/local/job"))
                .isLessThan(0.5);
        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void readsThatWaitInTheAgentCountAsTheDisksQueue() {
        monitor.costOf(0).setWaiting(() -> 2);
        pass(1);

        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isLessThan(0.5);
    }

    @Test
    void diskThatFailsItsRequestsAtOnceDrawsNoMoreFilesForThat() {
        sda.queue = sdb.queue = 50;
        pass(5);
        sda.queue = 1;
        sda.requestMillis = 0.01;
        pass(1);

        assertThat(share(DiskShares.FOR_TASKS, "b/local")).isOne();
    }

    @Test
    void eachChoiceCanBeLeftAlone() {
        sda.queue = 100;
        adviser.steer(List.of(Steered.VOLUMES));
        pass(1);

        assertThat(advice(DiskShares.FOR_TASKS).isEmpty()).isTrue();
        assertThat(share(DiskShares.FOR_VOLUMES, "a/dfs")).isLessThan(0.5);
    }

    @Test
    void adviceIsRenewedOnlyWhileItChangesSomethingAndTheDoorIsTheAgents() {
        writes = 0;
        pass(10);
        assertThat(writes).isLessThanOrEqualTo(4);

        sda.queue = 100;
        pass(1);
        writes = 0;
        pass(1);
        assertThat(writes).isBetween(40, 50);

        hasDoor = false;
        writes = 0;
        pass(10);
        assertThat(writes).isZero();
    }

    @Test
    void adviceThatCannotBeWrittenIsAProblemUntilItCan() throws IOException {
        Files.move(Door.in(home), home.resolve("away"));
        pass(6);
        assertThat(adviser.problem()).get().asString().contains("door");

        Files.move(home.resolve("away"), Door.in(home));
        pass(6);
        assertThat(adviser.problem()).isEmpty();
    }

    @Test
    void operatorsNameForADiskMeansAllOfItsDirectories() {
        for (String name : List.of("sda", "/dev/sda", home + "/a/", home + "/a/dfs", home + "/real")) {
            assertThat(monitor.directoriesOn(name)).containsExactly(home.resolve("a/local"), home.resolve("a/dfs"));
        }
        assertThat(monitor.directoriesOn("")).isEmpty();

        monitor.avoid(Set.of(home.resolve("a/dfs")));
        pass(1);

        assertThat(share(DiskShares.FOR_TASKS, "a/local")).isLessThan(1e-6);
    }

    @Test
    void directoryDoesNotNameAnotherDiskThatIsMountedInsideIt() {
        Path outer = home.resolve("outer");
        DiskMonitor nested = new DiskMonitor(
                List.of(outer, outer.resolve("inner")), List.of(), DiskCost.USUAL_SEEK_BYTES, timers, Runnable::run);
        nested.start(directory -> List.of(directory.equals(outer) ? sda : sdb));
        pass(1);

        assertThat(nested.directoriesOn(outer.toString())).containsExactly(outer);
    }

    /** Beside the other disk. */
    private double share(String file, String directory) {
        String other =
                (directory.startsWith("b/") ? "a/" : "b/") + (file.equals(DiskShares.FOR_TASKS) ? "local" : "dfs");
        return DiskPace.sharesAmong(Stream.of(directory, other)
                .map(path -> Objects.requireNonNull(
                        advice(file).paceOf(home.resolve(path).toString())))
                .toList())[0];
    }

    private DiskShares advice(String file) {
        AdviceFile<DiskShares> hook = new AdviceFile<>(home, file, DiskShares::decode);
        hook.look();
        return Objects.requireNonNull(hook.latest());
    }

    private void pass(int seconds) {
        for (int millis = 0; millis < 1000 * seconds; millis += STEP_MILLIS) {
            sda.step();
            sdb.step();
            timers.passMillis(STEP_MILLIS);
        }
    }
}
