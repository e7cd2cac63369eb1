package io.foreflow.agent.hooks;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices an agent that is short of cores. Its renewals are cheap and stay on time, while requests wait for seconds for the rest
 * of its work. The event loop owns this.
 */
final class Starvation {
    private static final long PERIOD_NANOS = 500_000_000;

    /** A new agent's first seconds on a busy host stay under this, and it is then that holds gain most. */
    private static final long DEBT_NANOS_MAX = 750_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Starvation.class);

    private final LongSupplier coreWaitNanos;
    private long lookedNanos;
    private long waitedNanos;

    /** What the loop has waited beyond half of its time, and not made up for since. */
    private long debtNanos;

    private boolean isStarved;

    /** @param coreWaitNanos for how long the loop has ever waited for a core */
    Starvation(LongSupplier coreWaitNanos, long nowNanos) {
        this.coreWaitNanos = coreWaitNanos;
        this.lookedNanos = nowNanos;
    }

    boolean isStarved(long nowNanos) {
        if (nowNanos - lookedNanos >= PERIOD_NANOS) {
            long totalNanos = coreWaitNanos.getAsLong();
            debtNanos += totalNanos - waitedNanos - (nowNanos - lookedNanos) / 2;
            debtNanos = Math.max(0, Math.min(DEBT_NANOS_MAX, debtNanos));
            waitedNanos = totalNanos;
            lookedNanos = nowNanos;
            if (!isStarved && debtNanos == DEBT_NANOS_MAX) {
                isStarved = true;
                LOG.warn("The agent is short of cores, and holds no request while that lasts");
            } else if (isStarved && debtNanos == 0) {
                isStarved = false;
                LOG.info("The agent has enough cores again");
            }
        }
        return isStarved;
    }
}
