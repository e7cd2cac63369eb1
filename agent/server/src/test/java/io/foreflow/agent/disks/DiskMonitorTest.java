package io.foreflow.agent.disks;

import static io.foreflow.agent.disks.FakeDisk.STEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.common.status.DiskState;
import io.foreflow.wire.DiskVerdict;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
    private static final Path FIRST = Path.of("/data/0");
    private static final Path SECOND = Path.of("/data/1");
    private static final Path TABLES = Path.of("/data/2");

    private final FakeTimers timers = new FakeTimers();
    private final FakeDisk sda = new FakeDisk("sda");
    private final FakeDisk sdb = new FakeDisk("sdb");
    private final FakeDisk sdc = new FakeDisk("sdc");
    private final Map<Path, List<FakeDisk>> mounts =
            new HashMap<>(Map.of(FIRST, List.of(sda), SECOND, List.of(sdb), TABLES, List.of(sda)));
    private final Map<Path, IOException> errors = new HashMap<>();
    private final DiskMonitor monitor =
            new DiskMonitor(List.of(FIRST, SECOND), List.of(TABLES), DiskCost.USUAL_SEEK_BYTES, timers, Runnable::run);

    DiskMonitorTest() {
        monitor.start(directory -> {
            if (errors.containsKey(directory)) {
                throw errors.get(directory);
            }
            return mounts.getOrDefault(directory, List.of());
        });
    }

    @Test
    void writesThatOnlyReachADisksCacheDoNotMakeItLookFast() {
        pass(10);
        long rate = monitor.health().get(1).bytesPerSecond();
        sdb.queue = 0;

        for (int second = 0; second < 5; second++) {
            sdb.cacheWrites(8);
            pass(1);
        }

        assertThat(monitor.health().get(1).bytesPerSecond()).isCloseTo(rate, withinPercentage(10));
        assertThat(monitor.health().get(1).mayBeFailing()).isFalse();
    }

    @Test
    void busyDiskHasALongQueueAndIsSound() {
        sdb.queue = 200;
        pass(60);

        assertThat(monitor.problem()).isEmpty();
        assertThat(monitor.health().get(1).queueS()).isCloseTo(1.6, withinPercentage(10));
        assertThat(monitor.costOf(1).secondsFor(1 << 16)).isCloseTo(0.008, withinPercentage(10));
    }

    @Test
    void allDisksOfAHostAreNamedIfAllHaveBeenSlowFromTheStart() {
        sda.requestMillis = sdb.requestMillis = 40;
        pass(15);

        assertThat(monitor.problem().orElseThrow()).containsSubsequence("/data/0 (sda) is at about", "/data/1 (sdb)");
    }

    @Test
    void idleDiskIsLookedAtHalfAsOftenAndIsStillNamedTenSecondsAfterItHangs() {
        sdb.queue = 0;
        pass(10);
        sdb.looks = 0;
        pass(10);
        assertThat(sdb.looks).isEqualTo(20);

        sdb.queue = 1;
        sdb.requestMillis = Double.POSITIVE_INFINITY;
        pass(10);
        assertThat(monitor.health().get(1).state()).isEqualTo(DiskState.HUNG);
    }

    @Test
    void hostIsTakenForFlashOnlyWhileAllOfItsDisksAreKnownAndNoneSeeks() {
        FakeDisk flash = new FakeDisk("nvme0n1");
        flash.rotates = false;
        flash.queue = 0;
        DiskMonitor other =
                new DiskMonitor(List.of(FIRST, SECOND), List.of(), DiskCost.USUAL_SEEK_BYTES, timers, Runnable::run);
        Map<Path, List<FakeDisk>> found = new HashMap<>(Map.of(FIRST, List.of(flash)));
        other.start(directory -> found.getOrDefault(directory, List.of()));
        pass(6);
        assertThat(other.mayAnySeek()).as("with an unknown disk").isTrue();

        found.put(SECOND, List.of(flash));
        pass(6);
        assertThat(other.mayAnySeek()).isFalse();

        found.put(SECOND, List.of(sdb));
        pass(6);
        assertThat(other.mayAnySeek()).isTrue();
    }

    @Test
    void flashMakesNoSpinningDiskLookSlow() {
        sda.requestMillis = 0.1;
        pass(60);

        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void trickleOfWorkKeepsASlowDiskNamedAndClearsItOnceItHasRecovered() {
        sdb.requestMillis = 40;
        pass(15);
        sdb.queue = 0;
        trickle(300, 60);
        assertThat(monitor.faults().changes()).isOne();

        trickle(60, 12);
        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void diskThatFallsIdleJustAfterAHangIsClearedWithinAMinute() {
        sdb.requestMillis = Double.POSITIVE_INFINITY;
        pass(30);
        sdb.requestMillis = 8;
        pass(1);
        sdb.queue = 0;
        pass(59);

        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void briefStallsRaiseNoAlarm() {
        for (int stall = 0; stall < 10; stall++) {
            sdb.requestMillis = Double.POSITIVE_INFINITY;
            pass(5);
            sdb.requestMillis = 8;
            pass(10);
        }

        assertThat(monitor.faults().changes()).isZero();
    }

    @Test
    void hungDiskIsNamedAndIsRememberedAsHung() {
        pass(5);
        sdb.requestMillis = Double.POSITIVE_INFINITY;
        pass(12);
        assertThat(monitor.problem()).contains("/data/1 (sdb) is hung");
        assertThat(monitor.health().get(1).queueS()).isGreaterThan(10);
        assertThat(monitor.costOf(1).secondsFor(1 << 20)).isGreaterThan(2);

        pass(30);
        sdb.requestMillis = 8;
        pass(20);
        assertThat(monitor.problem()).isEmpty();
        assertThat(monitor.faults().report(timers.nanoTime())).singleElement().satisfies(fault -> {
            assertThat(fault.getVerdict()).isEqualTo(DiskVerdict.DISK_HUNG);
            assertThat(fault.hasEndedAgeMillis()).isTrue();
        });
    }

    @Test
    void diskThatIsGoneIsDeadUntilAnotherIsMountedInItsPlace() {
        pass(1);
        sdb.isGone = true;
        mounts.remove(SECOND);
        pass(30);
        assertThat(monitor.problem()).contains("/data/1 (sdb) is dead");
        assertThat(monitor.costOf(1).secondsFor(1 << 20)).isGreaterThan(10);

        mounts.put(SECOND, List.of(sdc));
        pass(6);
        assertThat(monitor.health()).extracting(DiskHealth::device).containsExactly("sda", "sdc");
        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void idleDiskIsDeadWhileItsFileSystemGivesErrorsButNotWhileItsDirectoryIsMissing() {
        pass(10);
        sdb.queue = 0;
        errors.put(SECOND, new FileSystemException(SECOND.toString(), null, "Input/output error"));
        pass(6);
        assertThat(monitor.problem()).contains("/data/1 (sdb) is dead");

        errors.put(SECOND, new NoSuchFileException(SECOND.toString()));
        pass(6);
        assertThat(monitor.problem()).isEmpty();
    }

    @Test
    void dataDirectoriesAreTakenUpAndDroppedAsTheSettingsChange() {
        Path added = Path.of("/data/3");
        List<Path> settings = new ArrayList<>(List.of(TABLES, added));
        mounts.put(added, List.of(sdc));
        monitor.follow(() -> List.copyOf(settings));
        sdc.requestMillis = 40;
        pass(25);
        assertThat(monitor.problem().orElseThrow()).startsWith("/data/3 (sdc) is at about");
        assertThat(monitor.directoriesOn("sdc")).containsExactly(added);

        settings.clear();
        pass(6);
        assertThat(monitor.healthOfTables())
                .as("while the settings cannot be read")
                .hasSize(2);

        settings.add(TABLES);
        pass(6);
        assertThat(monitor.problem()).isEmpty();
        assertThat(monitor.health()).extracting(DiskHealth::device).containsExactly("sda", "sdb");
    }

    @Test
    void diskWhoseCountersBeginAgainIsStillJudged() {
        pass(600);
        sdb.reads = sdb.bytes = 0;
        sdb.busyMillis = sdb.readMillis = 0;
        sdb.requestMillis = 40;
        pass(15);

        assertThat(monitor.health().get(1).state()).isEqualTo(DiskState.SLOW);
    }

    @Test
    void volumeOfSeveralDisksNamesTheSlowOne() {
        mounts.put(TABLES, List.of(sdb, sdc));
        sdc.requestMillis = 40;
        pass(20);

        assertThat(monitor.problem().orElseThrow()).startsWith("/data/2 (sdc) is at about");
        assertThat(monitor.health()).extracting(DiskHealth::tablesOnly).containsExactly(false, false, true);
    }

    @Test
    void diskThatDeniesRotatingSeeksOnceItsReadsShowIt() {
        sdc.rotates = false;
        sdc.requestMillis = 0.2;
        assertThat(monitor.seeks(List.of(sdc))).isFalse();
        pass(30);
        assertThat(monitor.seeks(List.of(sdc))).isFalse();

        sdc.requestMillis = 8;
        pass(5);
        assertThat(monitor.seeks(List.of(sdc))).isTrue();
        sdc.requestMillis = 0.5;
        pass(30);
        assertThat(monitor.seeks(List.of(sdc))).isTrue();
    }

    /** One read every ten seconds. */
    private void trickle(int seconds, long readMillis) {
        for (int second = 0; second < seconds; second += 10) {
            sdb.reads++;
            sdb.busyMillis += readMillis;
            sdb.readMillis += readMillis;
            pass(10);
        }
    }

    private void pass(int seconds) {
        for (int millis = 0; millis < 1000 * seconds; millis += STEP_MILLIS) {
            List.of(sda, sdb, sdc).forEach(FakeDisk::step);
            timers.passMillis(STEP_MILLIS);
        }
    }
}
