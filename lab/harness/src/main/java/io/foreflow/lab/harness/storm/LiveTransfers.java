package io.foreflow.lab.harness.storm;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.plan.SequenceTable;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Transfers;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One played host's live transfers, of storms and of the night alike, and when each was first placed and acknowledged. A
 * transfer is placed while a plan applies, and gives it a path that its leaf had a rule for.
 */
final class LiveTransfers {
    /** Whether this host's leaf would send a packet with a label along a chosen path. */
    interface Leaf {
        boolean routes(int destination, int label);
    }

    /** The paths of the plan that applies. */
    interface Plan {
        int labelOf(int destination, long sequence);
    }

    // A row's words. The first is: tag (32 bits), destination (16), flags (8), label (8).
    private static final int STATE = 0;
    private static final int PLACED_NANOS = 1;
    private static final int ACKNOWLEDGED_NANOS = 2;

    private static final long LABEL = 0xff;
    private static final long LIVE = 1 << 8;
    private static final long PLACED = 1 << 10;
    private static final long ONCE_PLACED = 1 << 11;

    private final Reports reports;
    private final Leaf leaf;
    private final SequenceTable rows = new SequenceTable(3);
    private @Nullable Plan plan;
    private long nextSequence;
    private long acknowledgedEnd;
    /** Every live transfer below this is placed. */
    private long placedEnd;

    LiveTransfers(Reports reports, Leaf leaf) {
        this.reports = reports;
        this.leaf = leaf;
    }

    /** Numbers the batch's rows and returns the first number. Each row keeps a tag for its owner. */
    long announce(Transfers batch, IntUnaryOperator tagOfRow, long nowNanos) {
        long first = nextSequence;
        for (int row = 0; row < batch.getSizeBytesCount(); row++) {
            rows.add(
                    nextSequence,
                    (long) tagOfRow.applyAsInt(row) << 32 | (long) batch.getDestination(row) << 16 | LIVE);
            tryPath(nextSequence++, nowNanos);
        }
        reports.announce(batch.toBuilder().setFirstSequence(first).build());
        return first;
    }

    void end(Endings endings) {
        for (int i = 0; i < endings.getSequenceCount(); i++) {
            rows.remove(endings.getSequence(i));
        }
        reports.ended(endings);
    }

    void acknowledgedBelow(long sequence, long nowNanos) {
        for (; acknowledgedEnd < Math.min(sequence, nextSequence); acknowledgedEnd++) {
            if (state(acknowledgedEnd) != 0) {
                rows.set(acknowledgedEnd, ACKNOWLEDGED_NANOS, nowNanos);
            }
        }
    }

    /** Gives every live transfer its path anew. */
    void follow(Plan next, long nowNanos) {
        lapsed();
        plan = next;
        rulesInstalled(nowNanos);
    }

    /** Paths that were known before their rules count from now. */
    void rulesInstalled(long nowNanos) {
        for (long sequence = placedEnd; sequence < nextSequence; sequence++) {
            if ((state(sequence) & (LIVE | PLACED)) == LIVE) {
                tryPath(sequence, nowNanos);
            }
        }
    }

    void lapsed() {
        plan = null;
        rows.forEach(sequence -> {
            rows.set(sequence, STATE, state(sequence) & ~PLACED);
            placedEnd = Math.min(placedEnd, sequence);
        });
    }

    long nextSequence() {
        return nextSequence;
    }

    boolean arePlacedBelow(long sequence) {
        while (placedEnd < sequence && (state(placedEnd) & (LIVE | PLACED)) != LIVE) {
            placedEnd++;
        }
        return placedEnd >= sequence;
    }

    boolean areAnsweredBelow(long sequence) {
        return acknowledgedEnd >= sequence && arePlacedBelow(sequence);
    }

    boolean isPlaced(long sequence) {
        return (state(sequence) & PLACED) != 0;
    }

    /** When it was first placed, if it has been. */
    OptionalLong placedNanos(long sequence) {
        return (state(sequence) & ONCE_PLACED) == 0
                ? OptionalLong.empty()
                : OptionalLong.of(rows.get(sequence, PLACED_NANOS));
    }

    OptionalLong acknowledgedNanos(long sequence) {
        return sequence >= acknowledgedEnd
                ? OptionalLong.empty()
                : OptionalLong.of(rows.get(sequence, ACKNOWLEDGED_NANOS));
    }

    int tag(long sequence) {
        return (int) (state(sequence) >>> 32);
    }

    int destination(long sequence) {
        return (int) state(sequence) >>> 16;
    }

    int label(long sequence) {
        return (int) (state(sequence) & LABEL);
    }

    private void tryPath(long sequence, long nowNanos) {
        int label = plan == null ? Steering.HASHED : plan.labelOf(destination(sequence), sequence);
        if (plan == null || !leaf.routes(destination(sequence), label)) {
            return;
        }
        if ((state(sequence) & ONCE_PLACED) == 0) {
            rows.set(sequence, PLACED_NANOS, nowNanos);
        }
        rows.set(sequence, STATE, (state(sequence) & ~LABEL) | label | PLACED | ONCE_PLACED);
    }

    private long state(long sequence) {
        return rows.get(sequence, STATE);
    }
}
