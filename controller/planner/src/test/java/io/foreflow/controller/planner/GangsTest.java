package io.foreflow.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Demand;
import io.foreflow.wire.DiskState;
import java.util.List;
import org.junit.jupiter.api.Test;

class GangsTest {
    @Test
    void theWidthIsTheMedianOfTheProposalsAndChangesOnlyWhenFarOff() {
        GangWidth width = new GangWidth();
        assertThat(width.choose()).isZero();

        width.proposed(0, 4);
        width.proposed(1, 10);
        width.proposed(2, 100);
        assertThat(width.choose()).isEqualTo(10);

        width.proposed(1, 12);
        assertThat(width.choose()).isEqualTo(10);
        width.proposed(1, 5);
        assertThat(width.choose()).isEqualTo(5);
    }

    @Test
    void onlyAShuffleThatNeedsABackloggedDiskIsPutOff() {
        DiskReadings disks = new DiskReadings(1_250_000_000);
        DiskState.Builder disk = DiskState.newBuilder().setBytesPerSecond(100_000_000);
        disks.observed(0, List.of(disk.build(), disk.setRunBytes(800_000_000).build()));
        ShuffleState free = new ShuffleState(1, 0);
        free.held.set(
                0, Demand.newBuilder().addBytesByDisk(1000).addBytesByDisk(0).build(), disks);
        ShuffleState behind = new ShuffleState(2, 1);
        behind.held.set(
                0, Demand.newBuilder().addBytesByDisk(1000).addBytesByDisk(1000).build(), disks);

        RunOrder.update(List.of(free, behind), disks);

        assertThat(free.runDelayMillis).isZero();
        assertThat(behind.runDelayMillis).isEqualTo(4000);
    }
}
