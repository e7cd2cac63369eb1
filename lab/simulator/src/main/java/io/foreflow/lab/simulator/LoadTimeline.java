package io.foreflow.lab.simulator;

import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.lab.simulator.flow.Link;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes a CSV row four times a simulated second: the moves made in that step, and each fabric link's load. */
final class LoadTimeline {
    private static final long STEP_NANOS = 250_000_000;

    private final Clock clock;
    private final Racks racks;
    private final PrintWriter out;
    private final List<Link> links = new ArrayList<>();
    private final double[] lastBytes;
    private long lastMoves;

    LoadTimeline(Clock clock, Racks racks, PrintWriter out) {
        this.clock = clock;
        this.racks = racks;
        this.out = out;
        Cluster cluster = racks.cluster();
        out.print("time_s,moves");
        for (int rack = 0; rack < cluster.racks(); rack++) {
            for (int spine = 0; spine < cluster.spines(); spine++) {
                links.add(racks.network().uplink(rack, spine));
                links.add(racks.network().downlink(rack, spine));
                out.print(",rack" + rack + "/spine" + spine + "/up,rack" + rack + "/spine" + spine + "/down");
            }
        }
        out.println();
        lastBytes = new double[links.size()];
    }

    void start() {
        clock.every(STEP_NANOS, this::writeRow);
    }

    private void writeRow() {
        out.print(clock.nowSeconds() + "," + (racks.moves() - lastMoves));
        lastMoves = racks.moves();
        for (int i = 0; i < lastBytes.length; i++) {
            double bytes = links.get(i).bytesCarried();
            double share = (bytes - lastBytes[i]) / links.get(i).nominalBytesPerSecond() / (STEP_NANOS / 1e9);
            out.print("," + (double) Math.round(1000 * share) / 1000);
            lastBytes[i] = bytes;
        }
        out.println();
    }
}
