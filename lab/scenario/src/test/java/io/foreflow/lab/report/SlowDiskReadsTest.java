package io.foreflow.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskReadsTest {
    @Test
    void givesTheBytesThatTheSlowDiskReadDuringEachJob(@TempDir Path directory) throws IOException {
        Scenario scenario = Scenario.read(Files.writeString(directory.resolve("night.yaml"), """
                cluster: {racks: 2, hosts_per_rack: 2, disks_per_host: 2}
                jobs: [{name: first, maps: 1, reducers: 1, shuffle: 1MB}]
                events: [{at: 0s, disk: rack1/host0/disk1, capacity: 25%}]
                """));
        RunReport run = new RunReport(
                "foreflow",
                null,
                List.of(
                        new JobSpan("first", 0, 1.5, false),
                        new JobSpan("second", 1.5, 3, false),
                        new JobSpan("idle", 3, 4, false)),
                new RunReport.Delivery(1, 1, 0, 0),
                RunReport.Prediction.NONE,
                RunReport.Placement.NONE,
                List.of(),
                true,
                Map.of(),
                new RunReport.Loads(
                        1,
                        List.of(
                                load(Part.disk(2, 0), 0.5f, 0, 0.9f, 0),
                                load(Part.disk(2, 1), 0.25f, 0.25f, 0.1f, 0),
                                load(Part.disk(0, 1), 1, 1, 1, 1),
                                load(Part.hostLink(2, false), 1, 1, 1, 1))));

        assertThat(new SlowDiskReads(scenario, new Rounds(List.of(run))).tables())
                .contains("rack1/host0/disk1 to 25% of its speed")
                .containsPattern("first +75(.0)? MB\nsecond +15(.0)? MB\nidle +0 B\n");
    }

    private static Load load(Part part, float... shares) {
        return new Load(part, shares, shares);
    }
}
