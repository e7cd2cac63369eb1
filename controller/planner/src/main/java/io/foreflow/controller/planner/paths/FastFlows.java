package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Steering;

/**
 * Chooses a transfer's spine when its host says that it has started, by the transfers that are then on each link. Hosts say
 * so only of transfers so fast that a few of them fill a link, and which weights therefore spread badly. A move makes TCP
 * send bytes again, so the choice stands unless a link fails or is repaired. See journal/paths-of-fast-flows.md.
 */
public final class FastFlows {
    /** A path is as slow as its busier link, but a transfer also hinders those on its other one. */
    private static final double LESS_BUSY_WEIGHT = 0.3;

    private final FlatTopology layout;
    private final TransferLoad ledger;
    private Links links;
    private final Paths paths;
    private final Choices choices;
    private long moves;

    FastFlows(FlatTopology layout, TransferLoad ledger, Links links, Paths paths, Choices choices) {
        this.choices = choices;
        this.layout = layout;
        this.ledger = ledger;
        this.links = links;
        this.paths = paths;
    }

    void follow(Links next) {
        links = next;
    }

    long moves() {
        return moves;
    }

    /** May name a transfer that is not live, or that has started before. */
    public void started(int host, long sequence) {
        long row = ledger.row(host, sequence);
        if (TransferLoad.labelOf(row) != Steering.HASHED && !TransferLoad.hasStarted(row)) {
            // Even the label that it has is sent, or the transfer would go on following the weights.
            assign(host, sequence, leastBusy(host, row));
        }
    }

    /** For a transfer that has started, once the links' rates have changed. */
    void reconsider(int host, long sequence) {
        long row = ledger.row(host, sequence);
        int own = TransferLoad.labelOf(row);
        int best = leastBusy(host, row);
        int source = layout.rackOf(host);
        int destination = layout.rackOf(ledger.reducerOf(row).host);
        if (best != own
                && (links.hasJustFailed(source, destination, own - 1)
                        || links.isJustRepaired(source, destination, best - 1))) {
            assign(host, sequence, best);
        }
    }

    private void assign(int host, long sequence, int label) {
        moves += label != TransferLoad.labelOf(ledger.row(host, sequence)) ? 1 : 0;
        ledger.start(host, sequence, label);
        choices.add(host, sequence, label);
    }

    /** Of equals, the transfer's own label, or else the next after it. */
    private int leastBusy(int host, long row) {
        int source = layout.rackOf(host);
        int destination = layout.rackOf(ledger.reducerOf(row).host);
        int own = TransferLoad.labelOf(row);
        int best = own;
        double leastCost = Double.MAX_VALUE;
        for (int i = 0; i < layout.spines; i++) {
            int spine = (own - 1 + i) % layout.spines;
            if (paths.share(layout.pair(source, destination), spine) > 0) {
                int added = i == 0 && TransferLoad.hasStarted(row) ? 0 : 1;
                double cost = cost(layout.port(source, spine), layout.port(destination, spine), added);
                if (cost < leastCost) {
                    best = spine + 1;
                    leastCost = cost;
                }
            }
        }
        return best;
    }

    private double cost(int upPort, int downPort, int added) {
        double up = (ledger.up.started[upPort] + added) / links.upRate[upPort];
        double down = (ledger.down.started[downPort] + added) / links.downRate[downPort];
        return Math.max(up, down) + LESS_BUSY_WEIGHT * Math.min(up, down);
    }
}
