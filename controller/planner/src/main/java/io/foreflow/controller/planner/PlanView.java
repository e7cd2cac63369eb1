package io.foreflow.controller.planner;

import java.util.List;

/**
 * The planner's state at one moment, for people. Rates are in bytes a second.
 *
 * @param reassigned live transfers given a new path since the planner started, most of them before they ran
 * @param backlogS the work known to be left for the busiest disk or link
 * @param predictedShare of large fetches' bytes since the agents started
 * @param predictedPrecision of announced bytes that have been either fetched or called off
 * @param shuffles most urgent first
 * @param disks those with the most work left, a few for each rack
 * @param absentHosts those whose agents are not connected
 * @param absentSwitches those that are not connected, unless none ever has been
 */
public record PlanView(
        long liveTransfers,
        long reassigned,
        double backlogS,
        double predictedShare,
        double predictedPrecision,
        List<RackView> racks,
        List<ShuffleView> shuffles,
        List<DiskView> disks,
        List<Integer> absentHosts,
        List<String> absentSwitches) {

    /** One rack's links by spine, and its disks' reads added up. */
    public record RackView(int rules, int streams, int waiting, List<LinkView> up, List<LinkView> down) {}

    /**
     * One direction of an uplink, as estimated.
     *
     * @param unseen the part of the load that is not placed transfers
     * @param weight its share of its rack's spine weights
     */
    public record LinkView(boolean up, double nominal, double capacity, double load, double unseen, double weight) {}

    /**
     * One shuffle with work left.
     *
     * @param priority its link class
     * @param totalBytes the most that this planner has seen left of it
     * @param reducers those with large transfers ahead of them
     * @param liftedReducers those of them that go first because they would end the night late
     */
    public record ShuffleView(
            String name,
            String tenant,
            int priority,
            long totalBytes,
            long remainingBytes,
            int reducers,
            int liftedReducers) {}

    /**
     * One disk.
     *
     * @param rate 0 if its agent has not measured it
     * @param backlogS an estimate, which takes the cluster's typical rate for a disk that has not been measured
     */
    public record DiskView(int host, int disk, int streams, int waiting, double rate, double backlogS) {}
}
