package io.foreflow.controller.roster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.RosterChange;

/** The roster's part of the replicated state. It changes only by committed entries, and may be read from any thread. */
public final class RosterLog {
    private volatile Roster current = Roster.EMPTY;

    public Roster current() {
        return current;
    }

    /** Takes an entry's encoded {@link RosterChange}, which most entries lack. */
    public void apply(ByteString change) throws InvalidProtocolBufferException {
        if (!change.isEmpty()) {
            current = current().with(RosterChange.parseFrom(change));
        }
    }

    public ByteString snapshot() {
        return current.since(0).toByteString();
    }

    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        current = Roster.EMPTY.with(RosterChange.parseFrom(snapshot));
    }
}
