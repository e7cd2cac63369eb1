package io.foreflow.lab.harness.storm;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.plan.SequenceTable;
import io.foreflow.wire.Destinations;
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
    private static final long ACKNOWLEDGED = 1 << 9;
    private static final long PLACED = 1 << 10;
    private static final long ONCE_PLACED = 1 << 11;

    private final Reports reports;
    private final Leaf leaf;
    private final SequenceTable rows = new SequenceTable(3);
    private @Nullable Plan plan;
    private long nextSequence;
    private int unacknowledged;
    private int unplaced;

    LiveTransfers(Reports reports, Leaf leaf) {
        this.reports = reports;
        this.leaf = leaf;
    }

    /** Announces a map output's blocks, which have no destinations. Returns the first one's number. */
    long announce(Transfers blocks) {
        long first = nextSequence;
        nextSequence += blocks.getSizeBytesCount();
        reports.announce(blocks.toBuilder().setFirstSequence(first).build());
        return first;
    }

    /** Makes transfers of announced blocks. Each keeps a tag for its owner. */
    void bind(Destinations destinations, IntUnaryOperator tagOfRow, long nowNanos) {
        for (int row = 0; row < destinations.getSequenceCount(); row++) {
            rows.add(
                    destinations.getSequence(row),
                    (long) tagOfRow.applyAsInt(row) << 32 | (long) destinations.getHost(row) << 16 | LIVE);
            unacknowledged++;
            unplaced++;
            tryPath(destinations.getSequence(row), nowNanos);
        }
        reports.bind(destinations);
    }

    void end(Endings endings) {
        for (int i = 0; i < endings.getSequenceCount(); i++) {
            long state = rows.remove(endings.getSequence(i));
            unacknowledged -= (state & (LIVE | ACKNOWLEDGED)) == LIVE ? 1 : 0;
            unplaced -= (state & (LIVE | PLACED)) == LIVE ? 1 : 0;
        }
        reports.ended(endings);
    }

    /** Its block and its destination are both durable. */
    void acknowledged(long sequence, long nowNanos) {
        if ((state(sequence) & (LIVE | ACKNOWLEDGED)) == LIVE) {
            rows.set(sequence, STATE, state(sequence) | ACKNOWLEDGED);
            rows.set(sequence, ACKNOWLEDGED_NANOS, nowNanos);
            unacknowledged--;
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
        if (unplaced > 0 && plan != null) {
            rows.forEach(sequence -> {
                if (!isPlaced(sequence)) {
                    tryPath(sequence, nowNanos);
                }
            });
        }
    }

    void lapsed() {
        plan = null;
        if (unplaced < rows.size()) {
            rows.forEach(sequence -> rows.set(sequence, STATE, state(sequence) & ~PLACED));
            unplaced = rows.size();
        }
    }

    boolean areAllPlaced() {
        return unplaced == 0;
    }

    boolean areAllAnswered() {
        return unplaced == 0 && unacknowledged == 0;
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
        return (state(sequence) & ACKNOWLEDGED) == 0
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
        unplaced--;
    }

    private long state(long sequence) {
        return rows.get(sequence, STATE);
    }
}
