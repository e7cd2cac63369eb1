package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Steering;

/**
 * Evens out the bytes on a rack's links. The plan deals transfers by their numbers, so sizes and destinations fall on the
 * spines by chance. Choosing the spines of a few large ones makes up for that. See journal/levelling-the-links.md.
 */
final class Levelling {
    /** About so many transfers are placed for each that is looked at, which bounds the messages. */
    private static final int ONE_IN = 64;
    /** The share of a link's even load by which it may be over. */
    private static final double TOLERANCE = 0.005;
    /** On a link with fewer, most are running, so a move costs more than so few choices gain. */
    private static final int TRANSFERS_MIN = 4 * ONE_IN;
    /** The usual size is a mean over about so many transfers. */
    private static final int MEMORY = 4096;

    private final FlatTopology layout;
    private final TransferLoad ledger;
    private final Paths paths;
    private final Choices choices;
    private int seen;
    private double usualSquare;
    private double passedSquares;

    Levelling(FlatTopology layout, TransferLoad ledger, Paths paths, Choices choices) {
        this.layout = layout;
        this.ledger = ledger;
        this.paths = paths;
        this.choices = choices;
    }

    /** For a transfer that is about to be placed. Hosts drop these choices when a plan has weights. */
    int labelOf(int host, long sequence, int destinationHost, long sizeBytes) {
        int dealt = paths.labelOf(host, sequence, destinationHost);
        if (dealt == Steering.HASHED || paths.plan().getUpWeightCount() > 0 || !isPicked(sizeBytes)) {
            return dealt;
        }
        int source = layout.rackOf(host);
        int destination = layout.rackOf(destinationHost);
        if (!isOver(ledger.up, source, dealt - 1, sizeBytes)
                && !isOver(ledger.down, destination, dealt - 1, sizeBytes)) {
            return dealt;
        }
        int best = dealt;
        for (int label = 1; label <= layout.spines; label++) {
            if (bytesOn(source, destination, label - 1) < bytesOn(source, destination, best - 1)) {
                best = label;
            }
        }
        if (best != dealt) {
            choices.add(host, sequence, best);
        }
        return best;
    }

    /** A transfer adds to the links' unevenness with the square of its size, and is picked in that proportion. */
    private boolean isPicked(long sizeBytes) {
        double square = (double) sizeBytes * (double) sizeBytes;
        seen = Math.min(MEMORY, seen + 1);
        usualSquare += (square - usualSquare) / seen;
        passedSquares += square;
        if (passedSquares < ONE_IN * usualSquare) {
            return false;
        }
        passedSquares = 0;
        return true;
    }

    private boolean isOver(LinkLoad load, int rack, int spine, long sizeBytes) {
        if (load.placed[layout.port(rack, spine)] < TRANSFERS_MIN) {
            return false;
        }
        long all = sizeBytes;
        for (int other = 0; other < layout.spines; other++) {
            all += load.placedBytes[layout.port(rack, other)];
        }
        return (double) (load.placedBytes[layout.port(rack, spine)] + sizeBytes) * layout.spines
                > (1 + TOLERANCE) * (double) all;
    }

    private long bytesOn(int source, int destination, int spine) {
        return ledger.up.placedBytes[layout.port(source, spine)]
                + ledger.down.placedBytes[layout.port(destination, spine)];
    }
}
