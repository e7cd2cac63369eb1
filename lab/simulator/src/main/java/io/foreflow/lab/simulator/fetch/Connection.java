package io.foreflow.lab.simulator.fetch;

import java.util.ArrayList;
import java.util.List;

/**
 * One client's connection to one shuffle server, while it has requests open. The server answers one block at a time,
 * in the order in which the gate released them, so a block uses neither disk nor link until those before it are sent.
 */
public final class Connection {
    /** The present agent's state for it. */
    public io.foreflow.agent.scheduler.Connection scheduled = new io.foreflow.agent.scheduler.Connection();

    final Connections owner;
    final long client;
    /** In order of arrival. */
    final List<BlockFetch> open = new ArrayList<>(2);
    /** The first is being sent. */
    final List<BlockFetch> released = new ArrayList<>(2);
    /** When a request or a byte last crossed it. */
    long activeNanos;

    Connection(Connections owner, long client) {
        this.owner = owner;
        this.client = client;
    }

    /** Released or not, in order of arrival. */
    public List<BlockFetch> fetches() {
        return open;
    }

    /** Whether a block that was released now would have to wait for another. */
    public boolean isBusy() {
        return !released.isEmpty();
    }

    /** Ask only while it is {@linkplain #isBusy busy}. */
    public BlockFetch beingSent() {
        return released.get(0);
    }

    boolean isMoving() {
        return isBusy() && released.get(0).moving;
    }
}
