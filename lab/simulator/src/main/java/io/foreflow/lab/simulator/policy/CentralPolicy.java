package io.foreflow.lab.simulator.policy;

import io.foreflow.common.model.NodeId;

/** A policy's central part, as faults affect it. */
public interface CentralPolicy {
    /** A new leader has become active, or the last one has ceased to be. */
    void setActive(boolean isActive);

    /** An agent or a switch is cut off from every controller, or is no longer. */
    default void setReachable(NodeId node, boolean reachable) {}
}
