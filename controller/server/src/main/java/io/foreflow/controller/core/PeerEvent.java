package io.foreflow.controller.core;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.transfers.TransferTable;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Join;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Report;
import io.foreflow.wire.Transfers;
import java.util.List;

/** What a shard hands to the leader loop, decoded and checked, and the leader loop to the planner. */
sealed interface PeerEvent {
    Session session();

    /** A request that {@code Admission} has counted, and must be told the end of. */
    sealed interface Admitted extends PeerEvent {
        int bytes();
    }

    record Joined(Session session, Join join) implements PeerEvent {}

    /** From the ledger's thread: the transfers that a session which has joined starts with. */
    record Resumed(Session session, TransferTable live, boolean goneBack) implements PeerEvent {}

    /** The agent has found all of its acknowledged transfers in the ledger, or has put them back. */
    record ConfirmedLedger(Session session) implements PeerEvent {}

    /** The agent's process is ending. {@link Left} follows. */
    record Departed(Session session, boolean isRenamed) implements PeerEvent {}

    record Left(Session session) implements PeerEvent {}

    /** A report that was admitted. Its count of transfers leaves out its batches' holes. */
    record Reported(Session session, ByteString encoded, int transfers, List<Transfers> batches, Report report)
            implements Admitted {
        @Override
        public int bytes() {
            return encoded.size();
        }
    }

    record Observed(Session session, Observation observation, int bytes) implements Admitted {}

    record Counted(Session session, Counters counters, int bytes) implements Admitted {}
}
