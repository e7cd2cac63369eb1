package io.foreflow.controller.planner.jobs;

import java.util.List;

/**
 * What lies beyond the shuffles that the planner can see, for one round. Times are in seconds from now.
 *
 * @param byShuffle one for each shuffle that was asked about, in that order
 * @param isInformed false if there is no history, or tonight contradicts it
 * @param chainSeconds the least time in which the known jobs can all end
 * @param comingBytes of the shuffles that have not begun
 * @param secondsPerByte what the whole cluster has needed on earlier nights, or infinity
 */
public record Outlook(
        List<Prospect> byShuffle, boolean isInformed, double chainSeconds, long comingBytes, double secondsPerByte) {
    /**
     * What follows from one shuffle.
     *
     * @param tailSeconds the longest chain of work that waits for the shuffle's last fetch
     * @param dueSeconds when that fetch must be over to meet every time of day, or infinity
     * @param isOfBatch its job is running, and is no server or stream, so the night's end waits for it
     */
    public record Prospect(JobRule rule, double tailSeconds, double dueSeconds, boolean isOfBatch) {}
}
