package io.foreflow.controller.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The positions of all entries of changes that the log has ever had. An agent remembers the last that it was told is committed,
 * so one that is missing here shows that the ledger has gone back.
 */
public final class Positions {
    /** An agent that is away for more terms than this raises a false alarm. */
    private static final int TERMS_MAX = 16_384;

    /** Each leader's first and last, oldest first. */
    private final LongArrayList ranges = new LongArrayList();

    /** Where a new leader starts. The range is so wide that no two leaders' positions come near each other. */
    public static long drawStart() {
        return ThreadLocalRandom.current().nextLong(1L << 32, 1L << 62);
    }

    public void apply(long position) {
        if (!ranges.isEmpty() && ranges.topLong() == position - 1) {
            ranges.popLong();
        } else {
            ranges.removeElements(0, ranges.size() < 2 * TERMS_MAX ? 0 : 2);
            ranges.add(position);
        }
        ranges.add(position);
    }

    public boolean has(long position) {
        for (int first = ranges.size() - 2; first >= 0; first -= 2) {
            if (ranges.getLong(first) <= position && position <= ranges.getLong(first + 1)) {
                return true;
            }
        }
        return false;
    }

    public List<Long> snapshot() {
        return ranges.clone();
    }

    public void restore(List<Long> snapshot) {
        ranges.clear();
        ranges.addAll(snapshot);
    }
}
