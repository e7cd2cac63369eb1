package io.foreflow.lab.simulator.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.Cluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlatterTest {
    /** The rates are what fio measured of lab/spindle. */
    @ParameterizedTest
    @CsvSource({"1, 75", "4, 105", "16, 159", "32, 178"})
    void aDeeperQueueShortensSeeksAsOnASpindle(int depth, double readsPerSecond) {
        Cluster cluster = SettingsFile.parse("{disk: {seek: 8.2ms}, linux: {memory: 1GB, stroke: 1}}", Cluster.class);
        Platter platter = new Platter(cluster.disk(), cluster.linux().orElseThrow());
        List<DiskRequest> waiting = new ArrayList<>();
        double seconds = 0;
        int reads = 0;

        while (reads < 10_000) {
            while (waiting.size() < depth) {
                DiskRequest request = new DiskRequest(new CachedFile(0, 4096, reads++), 0, 4096);
                request.arrivedSeconds = seconds;
                waiting.add(request);
            }
            seconds += platter.moveTo(waiting.remove(platter.choose(waiting, seconds)), null, seconds);
        }

        assertThat(reads / seconds).isCloseTo(readsPerSecond, withinPercentage(10));
    }
}
