package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request for one block, as the serving host sees it. Callers extend it with state of their own. */
public class Fetch {
    public static final int UNKNOWN_HOST = -1;

    private final Block block;
    private final int destination;

    /** The scheduler's state for it, from its request to its end. */
    @Nullable
    Read read;

    public Fetch(Block block, int destination) {
        this.block = block;
        this.destination = destination;
    }

    public final Block block() {
        return block;
    }

    /**
     * The fetches that the server goes on to unasked once this one is released, in order. They are requested with it and
     * are never ready, and a release of one of them means nothing.
     */
    protected List<? extends Fetch> followers() {
        return List.of();
    }

    /** The reducer's host, or {@link #UNKNOWN_HOST} if the topology does not list it. */
    public final int destination() {
        return destination;
    }
}
