package io.foreflow.controller.roster;

import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.RosterChange;
import java.util.concurrent.CompletableFuture;

/** What a {@link RosterService} needs of the replicated log. */
interface RosterLog {
    /** 0 unless this replica leads. */
    long term();

    /** As of a few milliseconds ago, or of the last {@link #commit}. */
    Roster roster();

    /** Completes once a quorum, asked after this call, has confirmed that it leads the term. It fails if the term is over. */
    CompletableFuture<Void> confirm(long term);

    /** Has the cluster elect beyond a term that it has forgotten. Returns whether that will end the term that it leads. */
    boolean leaveBehind(long term, NodeId witness, long forgottenTerm);

    /** Whether a loss of the log has ever been stored. */
    boolean hasRecordedLoss();

    /** Stores that the log has gone back. It blocks and throws as {@link #commit} does. */
    void recordLoss(long term);

    /** Blocks until {@link #roster} has the change, and throws a {@code CompletionException} if the term is over. */
    void commit(long term, RosterChange change);
}
