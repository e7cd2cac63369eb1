package io.foreflow.controller.server;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.FromController;

/** One receiver's connection, as a {@link Peer} sees it. No method may call back. */
public interface PeerChannel {
    /** Whether the other end has proved that it is this node, or need not. */
    boolean isFrom(NodeId node);

    /** Whether it comes through a relay, where a renewal costs no packet of its own. */
    default boolean isRelayed() {
        return false;
    }

    /** May hold the message until {@link #flush}. */
    void send(FromController message);

    void flush();

    void close();
}
