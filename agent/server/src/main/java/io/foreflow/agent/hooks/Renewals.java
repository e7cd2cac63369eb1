package io.foreflow.agent.hooks;

import io.foreflow.agent.session.Session;
import io.foreflow.hook.protocol.Orders;

/**
 * Renews one hook's lease. Each renewal wakes the hook, so one that may neither hold nor mark hears only of changes, and otherwise
 * just often enough to know that its agent lives. The event loop owns this.
 */
final class Renewals {
    private static final long SIGN_OF_LIFE_NANOS = 2 * Session.RESTING_TICK_NANOS;

    private final Orders orders;
    private final Paths paths;
    private boolean isLeased;
    private int gatherMillis = -1;
    private long sentNanos;

    Renewals(Orders orders, Paths paths) {
        this.orders = orders;
        this.paths = paths;
    }

    /** Whether the last renewal granted anything, which ends unless the next comes in time. */
    boolean isLeased() {
        return isLeased;
    }

    void renew(boolean holds, boolean marks, int nextGatherMillis, long nowNanos) {
        boolean grants = holds || marks;
        if (grants || isLeased || nextGatherMillis != gatherMillis || nowNanos - sentNanos >= SIGN_OF_LIFE_NANOS) {
            isLeased = grants;
            gatherMillis = nextGatherMillis;
            sentNanos = nowNanos;
            orders.date(nowNanos);
            orders.renew(holds, gatherMillis, grants ? paths.marksMillis(nowNanos) : 0);
        }
    }

    /** A hook with no lease would refuse the order. */
    void mark(long connection, int dscp, long nowNanos) {
        if (!isLeased && dscp != 0) {
            renew(false, true, gatherMillis, nowNanos);
        }
        orders.mark(connection, dscp);
    }
}
