package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.fetch.ConnectionQueue;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.Block;
import org.jspecify.annotations.Nullable;

/** One request for one block, as the serving host sees it. Callers extend it with state of their own. */
public class Fetch {
    public static final int UNKNOWN_HOST = -1;

    private final Block block;
    private final int destination;

    /** The scheduler's state for it, from its request to its end. */
    @Nullable
    Read read;

    private boolean wasReadAhead;

    public Fetch(Block block, int destination) {
        this.block = block;
        this.destination = destination;
    }

    final Read open(LocalOutput output, long largeBytes, long nowNanos) {
        Connection shared = connection();
        read = new Read(
                this, shared == null ? new ConnectionQueue() : shared.queue, stream(), output, largeBytes, nowNanos);
        return read;
    }

    final void close() {
        wasReadAhead = wasReadAhead();
        read = null;
    }

    public final Block block() {
        return block;
    }

    /** The socket that it came on, or null if it has one to itself. */
    protected @Nullable Connection connection() {
        return null;
    }

    /** Fetches of one stream on one connection are released in their order of arrival. */
    protected long stream() {
        return 0;
    }

    /** Whether it was sent from the cache. That is known once it has been released. */
    public final boolean wasReadAhead() {
        return read == null ? wasReadAhead : read.wasReadAhead();
    }

    /** Whether it waits at a gate, in a place that a controller chose. */
    public final boolean waitsOnLeadersWord() {
        return read != null
                && read.stage() == Read.Stage.WAITING
                && (read.course.isGuided() || read.course.priority() > 0 || read.course.isBraked());
    }

    /** Whether a controller wants it held even at an idle disk. */
    public final boolean isBraked() {
        return read != null && read.course.isBraked();
    }

    /** The reducer's host, or {@link #UNKNOWN_HOST} if the topology does not list it. */
    public final int destination() {
        return destination;
    }
}
