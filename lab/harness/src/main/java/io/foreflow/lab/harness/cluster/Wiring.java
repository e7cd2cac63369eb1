package io.foreflow.lab.harness.cluster;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;

/** How nodes reach the controllers, and controllers each other: straight, or by way of something that can cut them. */
@FunctionalInterface
public interface Wiring {
    Wiring DIRECT = (from, to, target) -> target;

    /** The address that {@code from} should dial to reach {@code to}, which listens on {@code target}. */
    Address route(NodeId from, NodeId to, Address target);
}
