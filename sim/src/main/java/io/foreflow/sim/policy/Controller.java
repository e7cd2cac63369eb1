package io.foreflow.sim.policy;

import io.foreflow.core.model.NodeId;

/** A policy's central part, as faults affect it. */
public interface Controller {
    /** A new leader has taken office, or the last one has lost it. */
    void setInOffice(boolean inOffice);

    /** An agent or a switch is cut off from every controller, or is no longer. */
    default void setReachable(NodeId node, boolean reachable) {}
}
