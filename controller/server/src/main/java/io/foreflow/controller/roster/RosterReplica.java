package io.foreflow.controller.roster;

import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.RosterChange;
import java.util.concurrent.CompletableFuture;

/** What a {@link Registrar} needs of its replica. */
public interface RosterReplica {
    /** 0 unless it leads. */
    long term();

    /** Completes once a quorum, asked after this call, has confirmed that it leads the term. It fails if the term is over. */
    CompletableFuture<Void> confirm(long term);

    /** Has the cluster elect beyond a term that it has forgotten. Returns whether that will end the term that it leads. */
    boolean leaveBehind(long term, NodeId witness, long forgottenTerm);

    /** Stores that the log has gone back. It blocks and throws as {@link #commit} does. */
    void recordLoss(long term);

    /** Whether it follows a leader, and has all that this has lately committed. */
    boolean isCaughtUpFollower();

    /** With every entry that has been applied. It may block for that. */
    Roster newestRoster();

    /** As of a few milliseconds ago, or of the last {@link #commit}. */
    Roster roster();

    /** Blocks until {@link #roster} has the change, and throws a {@code CompletionException} if the term is over. */
    void commit(long term, RosterChange change);
}
