package io.foreflow.controller.planner.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Demand;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldBytesTest {
    @Test
    void keepsEachHostsLastReportAndFewBlanksHoweverDisksComeAndGo() {
        SplittableRandom random = new SplittableRandom(1);
        DiskReadings readings = new DiskReadings(1e9);
        HeldBytes held = new HeldBytes();
        Map<Integer, Long> model = new HashMap<>();
        long totalBytes = 0;
        for (int step = 0; step < 5000; step++) {
            int host = random.nextInt(20);
            int disks = random.nextInt(25);
            Demand.Builder demand = Demand.newBuilder();
            readings.numbersOf(host).forEach(disk -> model.remove(disk));
            for (int disk = 0; disk < disks; disk++) {
                long bytes = Math.max(0, random.nextLong(-500, 1000));
                demand.addBytesByDisk(bytes);
                if (bytes > 0) {
                    model.put(readings.numberOf(host, disk), bytes);
                }
            }

            totalBytes += held.set(host, demand.build(), readings);

            Map<Integer, Long> found = IntStream.range(0, held.partCount)
                    .filter(part -> held.disks[part] != DiskReadings.NO_DISK || held.diskBytes[part] != 0)
                    .boxed()
                    .collect(Collectors.toMap(part -> held.disks[part], part -> (long) held.diskBytes[part]));
            assertThat(found).isEqualTo(model);
            assertThat(totalBytes)
                    .isEqualTo(model.values().stream().mapToLong(bytes -> bytes).sum());
            assertThat(held.partCount).isLessThanOrEqualTo((model.size() + 20) * 4 / 3);
        }
    }
}
