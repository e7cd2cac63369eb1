package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.PeerMessage;

/** Carries messages to the other replicas. It may lose, delay, repeat or reorder them. */
@FunctionalInterface
public interface Peers {
    /** Safe from any thread, and never blocks. */
    void send(int replica, PeerMessage message);
}
