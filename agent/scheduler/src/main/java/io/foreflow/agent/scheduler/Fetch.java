package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import org.jspecify.annotations.Nullable;

/** One request for one block, as the serving host sees it. Callers extend it with state of their own. */
public class Fetch {
    public static final int UNKNOWN_HOST = -1;

    /** What a scheduler keeps of a fetch, from its request to its end. */
    public interface State {
        boolean wasReadAhead();

        boolean waitsOnLeadersWord();

        boolean isBraked();

        String explain();
    }

    private final Block block;
    private final int destination;

    private @Nullable State state;

    private boolean wasReadAhead;

    public Fetch(Block block, int destination) {
        this.block = block;
        this.destination = destination;
    }

    /** Only the scheduler calls this, {@link #state} and {@link #close}. */
    public final void open(State opened) {
        state = opened;
    }

    public final @Nullable State state() {
        return state;
    }

    public final void close() {
        wasReadAhead = wasReadAhead();
        state = null;
    }

    public final Block block() {
        return block;
    }

    /** The socket that it came on, or null if it has one to itself. */
    public @Nullable Connection connection() {
        return null;
    }

    /** Fetches of one stream on one connection are released in their order of arrival. */
    public long stream() {
        return 0;
    }

    /** Whether it was sent from the cache. That is known once it has been released. */
    public final boolean wasReadAhead() {
        return state == null ? wasReadAhead : state.wasReadAhead();
    }

    /** Whether it waits for its disk, in a place that a controller chose. */
    public final boolean waitsOnLeadersWord() {
        return state != null && state.waitsOnLeadersWord();
    }

    /** Whether a controller wants it held even at an idle disk. */
    public final boolean isBraked() {
        return state != null && state.isBraked();
    }

    /** What it waits for, as a sentence for the log. */
    public final String explain() {
        return state == null ? "It is not scheduled" : state.explain();
    }

    /** The reducer's host, or {@link #UNKNOWN_HOST} if the topology does not list it. */
    public final int destination() {
        return destination;
    }
}
