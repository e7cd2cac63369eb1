package io.foreflow.controller;

import io.foreflow.core.model.NodeId;

/** One receiver's session in one term. The planning thread reads only the final fields; the rest are its lane's. */
final class Session {
    final long id;
    final NodeId node;
    final int slot;
    final Term term;
    final Peer peer;

    long sent;
    long received;
    long confirmedNonce;
    int unconfirmedNonces;
    long lastNonceNanos;
    boolean joined;

    /** One past the last transfer that this session has been let announce. */
    long nextSequence;

    Session(long id, NodeId node, int slot, Term term, Peer peer) {
        this.id = id;
        this.node = node;
        this.slot = slot;
        this.term = term;
        this.peer = peer;
    }

    boolean isAgent() {
        return node.role() == NodeId.Role.AGENT;
    }
}
