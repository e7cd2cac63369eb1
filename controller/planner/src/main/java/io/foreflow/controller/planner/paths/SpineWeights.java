package io.foreflow.controller.planner.paths;

import java.util.stream.IntStream;

/**
 * Splits each rack pair's traffic among the spines so that every rack's links fill alike. A spine's share is in
 * proportion to the source's up weight times the destination's down weight.
 *
 * <p>Weights in proportion to capacity are only the start: when one rack avoids a spine, the others' links to that spine
 * have room, and traffic among those racks should take it. Scaling the weights in turn, as Sinkhorn's method does,
 * finds that split.
 */
public final class SpineWeights {
    private static final int ROUNDS = 32;
    private static final double STEP = 0.3;

    public final double[] up;
    public final double[] down;
    private final FlatTopology layout;

    SpineWeights(FlatTopology layout, Links links, TransferLoad ledger, Runnable pulse) {
        this.layout = layout;
        up = new double[layout.ports()];
        down = new double[layout.ports()];
        for (int port = 0; port < layout.ports(); port++) {
            up[port] = links.upRate[port] / layout.uplinkBytesPerSecond;
            down[port] = links.downRate[port] / layout.uplinkBytesPerSecond;
        }
        if (!links.areEven()) {
            double[] demand = demand(ledger);
            for (int round = 0; round < ROUNDS; round++) {
                balance(demand, links);
                pulse.run();
            }
        }
    }

    /** Fills in each spine's share of a pair's traffic. All are 0 if no spine joins the racks. */
    void shares(int source, int destination, double[] shares) {
        double total = 0;
        for (int spine = 0; spine < layout.spines; spine++) {
            shares[spine] = up[layout.port(source, spine)] * down[layout.port(destination, spine)];
            total += shares[spine];
        }
        for (int spine = 0; total > 0 && spine < layout.spines; spine++) {
            shares[spine] /= total;
        }
    }

    /** Whether any weight is far enough from the other's to be worth moving transfers for. */
    boolean differsFrom(SpineWeights other) {
        return IntStream.range(0, layout.ports())
                .anyMatch(port ->
                        Links.areApart(up[port], other.up[port]) || Links.areApart(down[port], other.down[port]));
    }

    /** The ledger's bytes, on top of some for every pair, since the weights also serve transfers yet to come. */
    private double[] demand(TransferLoad ledger) {
        double[] demand = new double[layout.pairs()];
        double mean = 1;
        for (int pair = 0; pair < demand.length; pair++) {
            demand[pair] = (double) ledger.bytes(pair);
            mean += demand[pair] / demand.length;
        }
        for (int source : layout.usedRacks) {
            for (int destination : layout.usedRacks) {
                demand[layout.pair(source, destination)] += source == destination ? 0 : mean / 4;
            }
        }
        return demand;
    }

    private void balance(double[] demand, Links links) {
        double[] upSeconds = new double[layout.ports()];
        double[] downSeconds = new double[layout.ports()];
        double[] shares = new double[layout.spines];
        for (int source : layout.usedRacks) {
            for (int destination : layout.usedRacks) {
                double bytes = demand[layout.pair(source, destination)];
                shares(source, destination, shares);
                for (int spine = 0; spine < layout.spines; spine++) {
                    upSeconds[layout.port(source, spine)] += bytes * shares[spine];
                    downSeconds[layout.port(destination, spine)] += bytes * shares[spine];
                }
            }
        }
        double longest = Double.MIN_NORMAL;
        for (int port = 0; port < layout.ports(); port++) {
            upSeconds[port] /= Math.max(1, links.upRate[port]);
            downSeconds[port] /= Math.max(1, links.downRate[port]);
            longest = Math.max(longest, Math.max(upSeconds[port], downSeconds[port]));
        }
        for (int rack : layout.usedRacks) {
            relieve(up, upSeconds, longest, rack);
            relieve(down, downSeconds, longest, rack);
        }
    }

    /** Only links near the busiest count, so that evening out an idle rack never overloads a busy one. */
    private void relieve(double[] weights, double[] seconds, double longest, int rack) {
        double heaviest = Double.MIN_NORMAL;
        for (int port = layout.port(rack, 0); port < layout.port(rack + 1, 0); port++) {
            weights[port] *= Math.exp(-STEP * Math.pow(seconds[port] / longest, 3));
            heaviest = Math.max(heaviest, weights[port]);
        }
        for (int port = layout.port(rack, 0); port < layout.port(rack + 1, 0); port++) {
            weights[port] /= heaviest;
        }
    }
}
