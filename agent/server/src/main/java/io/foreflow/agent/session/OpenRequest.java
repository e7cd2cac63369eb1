package io.foreflow.agent.session;

import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.common.model.Block;
import java.util.List;

/** A request from its arrival to its answer. A {@link Source} extends it with its way of passing it on. Identity is equality. */
public abstract class OpenRequest {
    final long stream;
    final List<Block> blocks;

    /** One for each block, once it has arrived. */
    List<ServedFetch> fetches = List.of();

    long arrivalNanos;

    /** It goes to the server as soon as those before it in its stream have. */
    boolean released;

    /**
     * @param stream requests of one stream reach the server in the order they came, while streams may overtake each other
     * @param blocks what the server will send, in order. A request with none only keeps its place in its stream
     */
    protected OpenRequest(long stream, List<Block> blocks) {
        this.stream = stream;
        this.blocks = blocks;
    }

    /** Lets the server have it. It must not call the session. */
    protected abstract void send();

    /** When it is sent, whatever the scheduler says. */
    final long deadlineNanos() {
        return arrivalNanos + (fetches.isEmpty() ? HoldLimit.NANOS : HoldLimit.nanosFor(first()));
    }

    ServedFetch first() {
        return fetches.get(0);
    }
}
