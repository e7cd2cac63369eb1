package io.foreflow.lab.emulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.DiskModel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskArmTest {
    private static final long MB = 1_000_000;

    private final DiskArm disk = new DiskArm("disk", SettingsFile.parse("{}", DiskModel.class), 0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"1, 150", "4, 150", "5, 67.5", "6, 46.9", "7, 41.7", "8, 40.4"})
    void sharesTheModelsRateEqually(int streams, double megabytesPerSecond) {
        List<Read> reads =
                Stream.generate(() -> new Read(Long.MAX_VALUE)).limit(streams).toList();
        run(20_000);
        for (Read read : reads) {
            assertThat(read.readBytes / 20.0 / MB).isCloseTo(megabytesPerSecond / streams, withinPercentage(1));
        }
    }

    @Test
    void heldStreamsSlowTheDiskButLeaveItsRateToTheRest() {
        Stream.generate(() -> new Read(MB)).limit(4).forEach(read -> read.held = true);
        Read running = new Read(Long.MAX_VALUE);
        run(10_000);
        assertThat(running.readBytes).isCloseTo(675 * MB, withinPercentage(1));
    }

    @Test
    void handsOverNothingBeforeTheSeekAndTheTransferAreOver() {
        Read read = new Read(150_000);
        assertThat(disk.advance(0)).isEqualTo(9_000_000);
        run(8);
        assertThat(read.readBytes).isZero();
        run(1);
        assertThat(read.readBytes).isEqualTo(150_000);
        assertThat(disk.advance(nowNanos)).isEqualTo(DiskArm.NEVER);
    }

    @Test
    void followsItsCapacityDownToNothing() {
        disk.setCapacity(0);
        Read read = new Read(Long.MAX_VALUE);
        run(1000);
        assertThat(read.readBytes).isZero();
        disk.setCapacity(0.3);
        run(10_000);
        assertThat(read.readBytes).isCloseTo(450 * MB, withinPercentage(1));
        assertThat(disk.takeUsage().lostSeconds()).isZero();
    }

    @Test
    void blamesTheMachineForALateTimerButNotForASlowNetwork() {
        Read read = new Read(Long.MAX_VALUE);
        run(100);
        nowNanos += 1_000_000_000;
        run(0);
        assertThat(disk.takeUsage().lostSeconds()).isCloseTo(0.9, within(0.01));
        read.held = true;
        run(1000);
        assertThat(disk.takeUsage().lostSeconds()).isZero();
    }

    private void run(int millis) {
        disk.advance(nowNanos);
        for (int i = 0; i < millis; i++) {
            nowNanos += 1_000_000;
            disk.advance(nowNanos);
        }
    }

    private final class Read extends DiskArm.Stream {
        final long sizeBytes;
        long readBytes;
        boolean held;

        Read(long sizeBytes) {
            this.sizeBytes = sizeBytes;
            disk.open(this);
        }

        @Override
        boolean isHeld() {
            return held;
        }

        @Override
        long availableBytes() {
            return sizeBytes - readBytes;
        }

        @Override
        void deliver(long bytes) {
            readBytes += bytes;
            if (readBytes == sizeBytes) {
                disk.close(this);
            }
        }
    }
}
