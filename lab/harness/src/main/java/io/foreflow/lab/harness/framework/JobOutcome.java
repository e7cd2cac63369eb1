package io.foreflow.lab.harness.framework;

/**
 * How one real job went, as its framework tells it. Bytes are real ones, after {@code scale}.
 *
 * @param problem why it failed or was wrong; empty if it was right
 */
public record JobOutcome(String name, double startS, double endS, String problem, Traffic traffic) {
    /**
     * The job's shuffles.
     *
     * @param localBytes read straight from files on the reducer's own host, and so past the emulated disk
     * @param tasksLost attempts that failed or were killed
     */
    public record Traffic(
            long writtenBytes,
            long remoteBytes,
            long localBytes,
            int mapsRerun,
            int fetchesFailed,
            int tasksLost,
            long fetchWaitMaxMillis) {}

    public boolean failed() {
        return !problem.isEmpty();
    }

    /** The answer covers every record, so a right one vouches for all that the job's reducers read. */
    long verifiedBytes() {
        return failed() ? 0 : Math.min(traffic.writtenBytes(), traffic.remoteBytes() + traffic.localBytes());
    }
}
