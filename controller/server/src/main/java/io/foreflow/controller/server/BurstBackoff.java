package io.foreflow.controller.server;

import java.util.concurrent.TimeUnit;

/** Keeps work that nobody waits for off the processors during the start of a storm. One thread owns it. */
final class BurstBackoff {
    /** A storm of one instant is over by then, and a longer one must not starve the work. */
    private static final long WAIT_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** From one wait's start to the next, so that many short storms cannot starve it either. */
    private static final long PERIOD_MIN_NANOS = 5 * WAIT_MAX_NANOS;

    private long waitBeganNanos;

    BurstBackoff(long nowNanos) {
        waitBeganNanos = nowNanos - PERIOD_MIN_NANOS;
    }

    boolean shouldWait(boolean storming, long nowNanos) {
        if (storming && nowNanos - waitBeganNanos >= PERIOD_MIN_NANOS) {
            waitBeganNanos = nowNanos;
        }
        return storming && nowNanos - waitBeganNanos < WAIT_MAX_NANOS;
    }
}
