package io.foreflow.lab.simulator;

import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import io.foreflow.lab.simulator.clock.World;
import java.time.Duration;

/**
 * The simulator's two approximations. docs/lab/simulator.md describes them.
 *
 * @param tolerance how far a link with one flow may run ahead of the exact model, or behind it
 * @param zones groups of racks that run side by side; with more than one, news between them waits for a window's end
 */
public record Precision(Duration tolerance, int zones) {
    static final Duration TOLERANCE = Duration.ofMillis(1);

    private static final int ZONES_MAX = 10;
    private static final int HOSTS_PER_ZONE_MIN = 100;
    /** One thread gets through fewer in a minute or two. */
    private static final long BLOCKS_WORTH_ZONES = 4_000_000;

    private static final int WINDOWS_PER_BLOCK_MIN = 20;

    /** Uses zones only for a night that needs them, and whose blocks take far longer than a window to read. */
    public static Precision of(Scenario scenario) {
        Workload workload = Workload.of(scenario);
        double blockBytes = (double) workload.bytes() / (double) workload.blocks();
        double blockNanos = 1e9 * blockBytes / scenario.cluster().disk().bytesPerSecond(1);
        int zones = Math.min(
                ZONES_MAX,
                Math.min(scenario.cluster().racks(), scenario.cluster().hosts() / HOSTS_PER_ZONE_MIN));
        boolean worthIt = workload.blocks() >= BLOCKS_WORTH_ZONES
                && blockNanos >= (double) (WINDOWS_PER_BLOCK_MIN * World.WINDOW_NANOS);
        return new Precision(TOLERANCE, worthIt ? Math.max(1, zones) : 1);
    }
}
