package io.foreflow.controller.server;

import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.roster.RosterReplica;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.roster.RosterChange;

/** Puts changes to the roster in entries of their own. */
record RosterWriter(Controller controller, ReplicatedLog log) implements RosterReplica {
    /** Every release reads it. Those that keep no roster skip the field. */
    private static final int FORMAT = 1;

    @Override
    public long term() {
        return controller.leadership().term();
    }

    @Override
    public boolean isCaughtUp() {
        return log.status().caughtUp();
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
    public void commit(long term, RosterChange change) {
        log.append(
                        term,
                        LedgerEntry.newBuilder()
                                .setFormat(FORMAT)
                                .setRoster(change.toByteString())
                                .build()
                                .toByteArray())
                .join();
        controller.ledger().catchUp();
    }
}
