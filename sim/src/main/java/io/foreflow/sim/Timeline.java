package io.foreflow.sim;

import io.foreflow.scenario.Cluster;
import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.fetch.Transport;
import io.foreflow.sim.flow.Link;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes a CSV row four times a simulated second: the moves made in that step, and each fabric link's load. */
final class Timeline {
    private static final long STEP_NANOS = 250_000_000;

    private final Clock clock;
    private final Transport transport;
    private final PrintWriter out;
    private final List<Link> links = new ArrayList<>();
    private final double[] lastBytes;
    private long lastMoves;

    Timeline(Clock clock, Transport transport, PrintWriter out) {
        this.clock = clock;
        this.transport = transport;
        this.out = out;
        Cluster cluster = transport.network().cluster();
        out.print("time_s,moves");
        for (int rack = 0; rack < cluster.racks(); rack++) {
            for (int spine = 0; spine < cluster.spines(); spine++) {
                links.add(transport.network().uplink(rack, spine));
                links.add(transport.network().downlink(rack, spine));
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
        out.print(clock.nowSeconds() + "," + (transport.moves() - lastMoves));
        lastMoves = transport.moves();
        for (int i = 0; i < lastBytes.length; i++) {
            double bytes = links.get(i).bytesCarried();
            double share = (bytes - lastBytes[i]) / links.get(i).nominalBytesPerSecond() / (STEP_NANOS / 1e9);
            out.print("," + (double) Math.round(1000 * share) / 1000);
            lastBytes[i] = bytes;
        }
        out.println();
    }
}
