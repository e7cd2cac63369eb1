package io.foreflow.controller.planner.jobs;

import java.util.List;

/**
 * How much later than usual a chain of jobs ended, and why. {@link LatenessAccount} works it out.
 *
 * @param usualEndMillis when its last job usually ends, since 1970
 * @param seconds negative if it was early
 * @param causes the largest first and {@link Kind#REST} last, which add up to {@code seconds}. None unless it was notably late
 */
public record Lateness(long usualEndMillis, double seconds, List<Cause> causes) {
    public enum Kind {
        /** A job was submitted later than the clock and the jobs before it would have let it, as when its input is late. */
        LATE_START,
        QUEUEING,
        /** From a failed attempt's submission to that of the last attempt. */
        RETRY,
        MORE_DATA,
        DISK,
        UPLINK,
        /** All that is small or has no known cause, less the time that jobs made up. It may be negative. */
        REST
    }

    /**
     * The time lost to one cause, over the whole chain.
     *
     * @param hardware the disk's or the uplink's name, or empty
     * @param job the one that lost the most to it, with the application's {@code id}
     */
    public record Cause(Kind kind, String hardware, double seconds, String job, String id) {}
}
