package io.foreflow.lab.emulator.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.scenario.DiskModel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A busy machine may make these slow but never fast, so they hold only upper limits. The benchmark holds both. */
@Timeout(60)
class RealSocketsTest {
    private static final int RATE = 1_000_000;

    @TempDir
    private Path lab;

    @Test
    void anUplinkKeepsToItsCapacityAfterItsSpineRestarts() throws Exception {
        FabricAdmin admin = new FabricAdmin(lab);
        admin.setLink(1, 0, 0.25, 0);
        Instant start = Instant.now();
        try (LinkRig rig = new LinkRig(Topology.uniform(2, 1, 1, new Rate(RATE), new Rate(RATE), 0), 1000, lab)) {
            rig.restartSpine(0);
            long startNanos = System.nanoTime();
            assertThat(rateUntil(100_000, startNanos, rig.send(0, 1, 0))).isLessThan(0.26 * RATE);
        }
        assertThat(admin.report(start, Instant.now()).tally().largeBytes()).isGreaterThanOrEqualTo(100_000);
    }

    @Test
    void streamsThatTheNetworkHoldsBackCollapseADisk() throws Exception {
        DiskModel model = SettingsFile.parse("{rate: 4MB/s, collapsed: 200kB/s, knee: 1}", DiskModel.class);
        try (DiskRig rig = new DiskRig(model, 2_000_000, 4000, lab)) {
            for (int held = 0; held < 3; held++) {
                rig.fetch(false);
            }
            AtomicLong client = rig.fetch(true);
            await().until(() -> client.get() > 50_000);
            long startNanos = System.nanoTime();
            assertThat(rateUntil(client.get() + 300_000, startNanos, client)).isLessThan(model.bytesPerSecond(2));
        }
    }

    private static double rateUntil(long bytes, long startNanos, AtomicLong counter) {
        await().atMost(Duration.ofSeconds(30)).until(() -> counter.get() >= bytes);
        return bytes * 1e9 / (System.nanoTime() - startNanos);
    }
}
