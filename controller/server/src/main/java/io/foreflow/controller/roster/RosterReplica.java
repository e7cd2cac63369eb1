package io.foreflow.controller.roster;

import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.RosterChange;

/** What a {@link Registrar} needs of its replica. */
public interface RosterReplica {
    /** 0 unless it leads. */
    long term();

    /** Whether it has all that a leader has lately committed. */
    boolean isCaughtUp();

    /** With every entry that has been applied. It may block for that. */
    Roster newestRoster();

    /** As of a few milliseconds ago, or of the last {@link #commit}. */
    Roster roster();

    /** Blocks until {@link #roster} has the change, and throws a {@code CompletionException} if the term is over. */
    void commit(long term, RosterChange change);
}
