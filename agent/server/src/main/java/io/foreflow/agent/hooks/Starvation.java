package io.foreflow.agent.hooks;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices an agent that is short of cores, or behind with its work. Its renewals are cheap and stay on time, while requests wait
 * for seconds for the rest. The event loop owns this.
 */
final class Starvation {
    private static final long PERIOD_NANOS = 500_000_000;

    /** A new agent's first seconds on a busy host stay under this, and it is then that holds gain most. */
    private static final long DEBT_NANOS_MAX = 750_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Starvation.class);

    private final LongSupplier delayNanos;
    private long lookedNanos;
    private long waitedNanos;

    /** The delay beyond half of the time, that has not been made up for since. */
    private long debtNanos;

    private boolean isStarved;

    /** @param delayNanos for how long the loop has ever waited for a core, or been behind */
    Starvation(LongSupplier delayNanos, long nowNanos) {
        this.delayNanos = delayNanos;
        this.lookedNanos = nowNanos;
    }

    boolean isStarved(long nowNanos) {
        if (nowNanos - lookedNanos >= PERIOD_NANOS) {
            long totalNanos = delayNanos.getAsLong();
            debtNanos += totalNanos - waitedNanos - (nowNanos - lookedNanos) / 2;
            debtNanos = Math.max(0, Math.min(DEBT_NANOS_MAX, debtNanos));
            waitedNanos = totalNanos;
            lookedNanos = nowNanos;
            if (!isStarved && debtNanos == DEBT_NANOS_MAX) {
                isStarved = true;
                LOG.warn("The agent is short of cores or behind with its work, and holds no request while that lasts");
            } else if (isStarved && debtNanos == 0) {
                isStarved = false;
                LOG.info("The agent has caught up");
            }
        }
        return isStarved;
    }
}
