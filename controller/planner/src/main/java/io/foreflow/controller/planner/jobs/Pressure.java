package io.foreflow.controller.planner.jobs;

/**
 * What the bytes that tonight has left, seen and unseen, ask of the cluster.
 *
 * @param leastSeconds what the batch's need, whatever their order
 * @param busyShare the part of the night's remainder for which they would fill every disk or every uplink
 */
public record Pressure(double leastSeconds, double busyShare) {
    static final Pressure NONE = new Pressure(0, 0);
}
