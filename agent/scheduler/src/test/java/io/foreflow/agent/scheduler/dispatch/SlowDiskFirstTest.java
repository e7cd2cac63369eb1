package io.foreflow.agent.scheduler.dispatch;

import static io.foreflow.agent.scheduler.RunningHost.FAST;
import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.RunningHost;
import io.foreflow.agent.scheduler.RunningHost.Reader;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first of a host's three disks takes ten times as long as the others. */
class SlowDiskFirstTest {
    private static final int PARTITIONS = 200;

    private final RunningHost host = new RunningHost();

    /** One shuffle's reducers, of which sixteen run at a time. */
    private final class Stage {
        final List<MapOutput> outputs;
        final List<Reader> slots =
                IntStream.range(0, 16).mapToObj(slot -> host.new Reader(FAST)).toList();
        int started;

        Stage(List<MapOutput> outputs) {
            this.outputs = outputs;
        }

        /** Starts reducers in the free slots, and returns whether all have ended. */
        boolean hasEnded() {
            for (Reader slot : slots) {
                if (slot.isDone() && started < PARTITIONS) {
                    int partition = started++;
                    outputs.forEach(output -> slot.ask(new Block(output, partition, partition + 1), partition));
                }
            }
            return slots.stream().allMatch(Reader::isDone);
        }
    }

    @BeforeEach
    void measureTheDisks() {
        host.memoryBytes = 320 * MB;
        host.disks.of(0).bytesPerSecond = 15 * MB;
        host.disks.of(0).seekNanos = 80_000_000;
        List<MapOutput> outputs = IntStream.range(0, 3)
                .mapToObj(disk -> host.write(9, disk, 1, at -> 60 * MB))
                .toList();
        outputs.forEach(output -> host.new Reader(FAST).ask(output, 0));
        host.run(6);
        outputs.forEach(output -> host.scheduler.outputRemoved(output, host.nowNanos));
    }

    @Test
    void aSlowDisksNewFilesStayCachedWhileThoseOfOtherDisksAreCut() {
        write(0, 0, 27);
        host.run(1);

        assertThat(host.dropped).isNotEmpty().noneMatch(range -> range.output().disk() == 0 && range.sizeBytes() > MB);
    }

    @Test
    void aSlowDiskReadsEachFileInFewRuns() {
        Stage stage = new Stage(write(0, 0, 27));
        long readsBefore = host.scheduler.disks().get(0).reads();

        assertThat(host.runUntil(stage::hasEnded, 16)).isTrue();
        assertThat(host.scheduler.disks().get(0).reads() - readsBefore).isLessThanOrEqualTo(9 * 4);
    }

    @Test
    void aLoneReducerHasNoMoreReadOfASlowDiskThanTheKernelWouldRead() {
        long bytesBefore = host.deviceBytes(0);
        Reader lone = host.new Reader(FAST);

        write(0, 0, 27).forEach(output -> lone.ask(output, 0));
        host.run(5);

        assertThat(host.deviceBytes(0) - bytesBefore).isLessThanOrEqualTo(9 * (128 << 10));
    }

    /** It has 180 MB on each of the other disks, which the first job hardly uses. */
    @Test
    void aJobWithNothingOnTheSlowDiskDoesNotWaitForOneThatHas() {
        Stage stuck = new Stage(write(0, 0, 90));
        host.runUntil(stuck::hasEnded, 5);
        Stage other = new Stage(write(1, 1, 18));

        assertThat(host.runUntil(() -> !stuck.hasEnded() && other.hasEnded(), 3))
                .isTrue();
    }

    /** Files of 20 MB, dealt to the disks from this one on. */
    private List<MapOutput> write(int shuffle, int firstDisk, int files) {
        return IntStream.range(0, files)
                .mapToObj(map -> host.write(shuffle, firstDisk + map % (3 - firstDisk), PARTITIONS, at -> 100_000))
                .toList();
    }
}
