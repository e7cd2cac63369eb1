package io.foreflow.controller.planner.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.demand.DiskReadings;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.wire.Demand;
import io.foreflow.wire.DiskState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunOrderTest {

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
