package io.foreflow.controller.roster;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.core.Controller;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.roster.RosterChange;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** What a {@link Registrar} needs of its replica. Changes to the roster go in entries of their own. */
public record RosterReplica(Controller controller, ReplicatedLog log) {
    /** Every release reads it. Those that keep no roster skip the field. */
    private static final int FORMAT = 1;

    /** 0 unless it leads. */
    long term() {
        return controller.leadership().term();
    }

    /** Whether it follows a leader, and has all that this has lately committed. */
    boolean isCaughtUpFollower() {
        // The log calls a leader caught up once a quorum answers it, which after a restart is before it has applied
        // anything.
        ReplicaStatus status = log.status();
        return status.caughtUp() && status.role() != ReplicaStatus.Role.LEADER;
    }

    /** With every entry that has been applied. It may block for that. */
    Roster newestRoster() {
        controller.ledger().catchUp();
        return roster();
    }

    /** As of a few milliseconds ago, or of the last {@link #commit}. */
    Roster roster() {
        return controller.ledger().roster();
    }

    /** Completes once a quorum, asked after this call, has confirmed that it leads the term. It fails if the term is over. */
    CompletableFuture<Void> confirm(long term) {
        return log.confirmLeadership(term);
    }

    /** Has the cluster elect beyond a term that it has forgotten. Returns whether that will end the term that it leads. */
    boolean leaveBehind(long term, NodeId witness, long forgottenTerm) {
        return forgottenTerm >= term && controller.termAudit().claimed(witness, forgottenTerm, term, System.nanoTime());
    }

    /** Stores that the log has gone back. It blocks and throws as {@link #commit} does. */
    void recordLoss(long term) {
        append(term, LedgerEntry.newBuilder().setWentBackSeconds(Instant.now().getEpochSecond()));
    }

    /** Blocks until {@link #roster} has the change, and throws a {@code CompletionException} if the term is over. */
    void commit(long term, RosterChange change) {
        append(term, LedgerEntry.newBuilder().setRoster(change.toByteString()));
    }

    private void append(long term, LedgerEntry.Builder entry) {
        log.append(term, entry.setFormat(FORMAT).build().toByteArray()).join();
        controller.ledger().catchUp();
    }
}
