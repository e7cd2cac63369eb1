package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.fetch.Deadlines;

/**
 * When whoever runs a {@link HostScheduler} sends a request on, released or not. The scheduler has shorter {@link Deadlines}, so
 * these matter only if it errs or is swamped.
 */
public final class HoldLimit {

    /** How long a connection that waits may hear nothing, since a server cannot see its job's timeout. */
    public static final long QUIET_NANOS = Deadlines.QUIET_NANOS;

    private HoldLimit() {}

    /** From the arrival of the request that begins with this fetch. */
    public static long nanosFor(Fetch first) {
        return Deadlines.lastNanos(first.block().output());
    }
}
