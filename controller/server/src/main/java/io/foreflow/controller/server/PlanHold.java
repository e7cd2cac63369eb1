package io.foreflow.controller.server;

import java.util.concurrent.TimeUnit;

/**
 * Holds standing plans back while a storm is being announced. A plan goes to every host, which in a large cluster is many
 * times the storm's own bytes, and it would be out of date by the storm's end. The storm's assignments carry their own
 * order meanwhile. One thread owns it.
 */
final class PlanHold {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** In one window: an eighth of the rate of 400,000 a second. */
    private static final int STORM_TRANSFERS = 5000;

    /** After this, plans go for as long again, so that a storm with no end cannot starve them. */
    private static final long HOLD_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private long windowNanos;
    private int transfers;
    private long stormBeganNanos;
    private long stormEndsNanos;

    PlanHold(long nowNanos) {
        windowNanos = nowNanos;
        stormEndsNanos = nowNanos;
    }

    void announced(int count, long nowNanos) {
        if (nowNanos - windowNanos >= WINDOW_NANOS) {
            windowNanos = nowNanos;
            transfers = 0;
        }
        transfers += count;
        if (transfers >= STORM_TRANSFERS) {
            stormBeganNanos = isStorming(nowNanos) ? stormBeganNanos : nowNanos;
            stormEndsNanos = nowNanos + WINDOW_NANOS;
        }
    }

    boolean holds(long nowNanos) {
        return isStorming(nowNanos) && (nowNanos - stormBeganNanos) / HOLD_MAX_NANOS % 2 == 0;
    }

    private boolean isStorming(long nowNanos) {
        return nowNanos - stormEndsNanos < 0;
    }
}
