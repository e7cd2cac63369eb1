package io.foreflow.common.plan;

import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;

/** What an agent hears from the controller, after the epoch and the lease have been checked. */
public interface Guidance {
    /**
     * A lease has begun, under a leader that knows this agent's live transfers and none of its observations. Fresh
     * assignments for those transfers follow.
     */
    void resumed(long nowNanos);

    void advised(Advice advice, long nowNanos);

    /** May name transfers that have ended meanwhile. A later assignment replaces an earlier one. */
    void assigned(Assignments assignments, long nowNanos);

    /** The lease is over: every assignment and all advice are void, for running fetches too. */
    void lapsed(long nowNanos);
}
