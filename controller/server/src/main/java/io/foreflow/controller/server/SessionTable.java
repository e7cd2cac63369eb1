package io.foreflow.controller.server;

import io.foreflow.wire.Join;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Which session speaks for each receiver in this term. The leader loop owns it. */
final class SessionTable {
    private final @Nullable Session[] sessions;
    private final long[] incarnations;

    /** The epoch sequence that each receiver's latest join echoed; 0 if there has been none. */
    private final long[] joinedSequences;

    private int fenced;

    SessionTable(Roster roster) {
        sessions = new Session[roster.size()];
        incarnations = new long[roster.size()];
        joinedSequences = new long[roster.size()];
    }

    /** A join that was overtaken, by one from the same node's later session or incarnation, must not displace it. */
    boolean isLatest(Session session, Join join) {
        return join.getTerm() == session.term.number && join.getSequence() > joinedSequences[session.slot];
    }

    void enter(Session session, Join join) {
        fenced += joinedSequences[session.slot] == 0 ? 1 : 0;
        sessions[session.slot] = session;
        incarnations[session.slot] = join.getIncarnation();
        joinedSequences[session.slot] = join.getSequence();
    }

    /** Whether or not it has ended. */
    Optional<Session> latestAt(int slot) {
        return Optional.ofNullable(sessions[slot]);
    }

    @Nullable
    Session at(int slot) {
        Session latest = sessions[slot];
        return latest == null || latest.ended ? null : latest;
    }

    boolean isCurrent(Session session) {
        return sessions[session.slot] == session && !session.ended;
    }

    long incarnationOf(Session session) {
        return incarnations[session.slot];
    }

    /** Whether every receiver has accepted an epoch of this term, and so will take nothing from an older leader. */
    boolean areAllFenced() {
        return fenced == sessions.length;
    }
}
