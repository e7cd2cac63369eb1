package io.foreflow.controller.node;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.core.Controller;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.roster.RosterReplica;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.roster.RosterChange;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Puts changes to the roster in entries of their own. */
record RosterWriter(Controller controller, ReplicatedLog log) implements RosterReplica {
    /** Every release reads it. Those that keep no roster skip the field. */
    private static final int FORMAT = 1;

    @Override
    public long term() {
        return controller.leadership().term();
    }

    @Override
    public boolean isCaughtUpFollower() {
        // The log calls a leader caught up once a quorum answers it, which after a restart is before it has applied
        // anything.
        ReplicaStatus status = log.status();
        return status.caughtUp() && status.role() != ReplicaStatus.Role.LEADER;
    }

    @Override
    public Roster newestRoster() {
        controller.ledger().catchUp();
        return roster();
    }

    @Override
    public Roster roster() {
        return controller.ledger().roster().current();
    }

    @Override
    public CompletableFuture<Void> confirm(long term) {
        return log.confirmLeadership(term);
    }

    @Override
    public boolean leaveBehind(long term, NodeId witness, long forgottenTerm) {
        return forgottenTerm >= term && controller.termAudit().claimed(witness, forgottenTerm, term, System.nanoTime());
    }

    @Override
    public void recordLoss(long term) {
        append(term, LedgerEntry.newBuilder().setWentBackSeconds(Instant.now().getEpochSecond()));
    }

    @Override
    public void commit(long term, RosterChange change) {
        append(term, LedgerEntry.newBuilder().setRoster(change.toByteString()));
    }

    private void append(long term, LedgerEntry.Builder entry) {
        log.append(term, entry.setFormat(FORMAT).build().toByteArray()).join();
        controller.ledger().catchUp();
    }
}
