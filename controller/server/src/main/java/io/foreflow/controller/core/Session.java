package io.foreflow.controller.core;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.feed.Subscriber;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.Join;
import org.jspecify.annotations.Nullable;

/** One receiver's session in one term. Its plain fields are its shard's, unless they say otherwise. */
final class Session {
    final long id;
    final NodeId node;
    final Term term;
    final Peer peer;
    final Subscriber subscriber;

    /** The leader loop's: the join by which it speaks for its node, and null before that and once it has ended. */
    @Nullable
    Join join;

    /** The planning thread's: whether the planner takes its node's word from this session. */
    boolean planned;

    long received;
    boolean joined;
    boolean resumed;

    long lastNonceNanos;

    /** When a quorum last confirmed one of its nonces. */
    long renewedNanos;

    /** The longest unbroken lease that its nonces have told of since the last sweep, in nonces. */
    long leasedNonces;

    /** Whether its agent has said that the ledger holds all of its transfers. */
    boolean confirmedLedger;

    /** One past the last transfer that this session has been let announce. */
    long nextSequence;

    /** Whether its latest report was refused. The ledger would skip that one's transfers if it took a later one. */
    boolean refused;

    /** Whether the latest nonce since it was resumed says that it has no lease. */
    boolean suspended;

    Session(long id, NodeId node, Term term, Peer peer, Subscriber subscriber) {
        this.id = id;
        this.node = node;
        this.term = term;
        this.peer = peer;
        this.subscriber = subscriber;
    }

    boolean isAgent() {
        return node.role() == NodeId.Role.AGENT;
    }

    /** Of an agent's session. */
    int host() {
        return node.index();
    }

    /** As far as the leader can tell. */
    boolean isLeased(long nowNanos) {
        return resumed && !suspended && nowNanos - renewedNanos < Protocol.LEASE_NANOS;
    }
}
