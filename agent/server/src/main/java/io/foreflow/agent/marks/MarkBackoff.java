package io.foreflow.agent.marks;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps connections from the marks under which they have stalled, for twice as long each time, until something gets through with
 * them. A path may be dead where no reporter sees it, and the controller then goes on choosing it.
 */
final class MarkBackoff {
    /** Short, because most stalls are a low class waiting its turn, and an unmarked connection is in the top one. */
    static final long FIRST_WAIT_NANOS = 250_000_000;

    /** A try costs one retransmission timeout, which is about 1% of this. */
    private static final long WAIT_MAX_NANOS = 16_000_000_000L;

    private record Stall(long nanos, long waitNanos) {}

    private final Map<Integer, Stall> byDscp = new HashMap<>();

    void stalled(int dscp, long nowNanos) {
        Stall last = byDscp.get(dscp);
        if (!allows(dscp, nowNanos)) {
            // Connections that stall together have made one try.
            return;
        }
        byDscp.put(
                dscp,
                new Stall(nowNanos, last == null ? FIRST_WAIT_NANOS : Math.min(WAIT_MAX_NANOS, 2 * last.waitNanos)));
    }

    void delivered(int dscp, long atNanos) {
        byDscp.computeIfPresent(dscp, (same, last) -> atNanos - last.nanos > 0 ? null : last);
    }

    boolean allows(int dscp, long nowNanos) {
        Stall last = byDscp.get(dscp);
        return last == null || nowNanos - last.nanos >= last.waitNanos;
    }
}
