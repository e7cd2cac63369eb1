package io.foreflow.controller.planner.paths;

/**
 * After the spine weights have changed, brings the ledger in line with the paths that agents now work out from the plan. It
 * goes through the hosts once, a bounded number of transfers in each call.
 */
final class Relabelling {
    private static final int VISITS_PER_CALL = 100_000;

    private final FlatTopology layout;
    private final TransferLoad ledger;
    private final Paths paths;
    private final FastFlows fastFlows;
    private int nextHost;
    private long moves;

    Relabelling(FlatTopology layout, TransferLoad ledger, Paths paths, FastFlows fastFlows) {
        this.layout = layout;
        this.ledger = ledger;
        this.paths = paths;
        this.fastFlows = fastFlows;
        nextHost = layout.hosts;
    }

    boolean isBusy() {
        return nextHost < layout.hosts;
    }

    /** Live transfers whose path has changed, most of which had not started. */
    long moves() {
        return moves;
    }

    void begin() {
        nextHost = 0;
    }

    void advance(Runnable pulse) {
        for (int visits = 0; isBusy() && visits < VISITS_PER_CALL; nextHost++) {
            int host = nextHost;
            visits += ledger.transfers(host);
            ledger.forEach(host, pulse, sequence -> relabel(host, sequence));
        }
    }

    private void relabel(int host, long sequence) {
        long row = ledger.row(host, sequence);
        if (TransferLoad.hasStarted(row)) {
            fastFlows.reconsider(host, sequence);
            return;
        }
        int label = paths.labelOf(host, sequence, ledger.reducerOf(row).host);
        if (label != TransferLoad.labelOf(row)) {
            ledger.relabel(host, sequence, label);
            moves++;
        }
    }
}
