package io.foreflow.controller;

import io.foreflow.planner.Planner;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Close;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Join;
import io.foreflow.wire.Rules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which session speaks for each receiver in this term, and what waits to be sent to it. The planning thread owns it. */
final class Members implements Planner.Output {
    private static final class Seat {
        @Nullable
        Session session;

        /** The epoch sequence that the latest join echoed; 0 if there has been none. */
        long joinedSequence;

        long incarnation;
        boolean leased;
    }

    private final Roster roster;
    private final Seat[] seats;
    private final Map<Lane, List<Lane.Outgoing>> outbox = new LinkedHashMap<>();
    private long sent;
    private int fenced;
    private int agentsLeased;
    private int switchesLeased;

    Members(Roster roster) {
        this.roster = roster;
        this.seats = new Seat[roster.size()];
        for (int slot = 0; slot < seats.length; slot++) {
            seats[slot] = new Seat();
        }
    }

    /** A join that was overtaken, by one from the same node's later session or incarnation, must not displace it. */
    boolean isLatest(Session session, Join join) {
        return join.getTerm() == session.term.number && join.getSequence() > seats[session.slot].joinedSequence;
    }

    /** The seat must be empty. */
    void seat(Session session, Join join) {
        Seat seat = seats[session.slot];
        fenced += seat.joinedSequence == 0 ? 1 : 0;
        seat.session = session;
        seat.joinedSequence = join.getSequence();
        seat.incarnation = join.getIncarnation();
    }

    void lease(Session session) {
        setLeased(session, true);
    }

    /** Closes a session and frees its seat, if it has one. Returns whether it held a lease. */
    boolean dismiss(Session session) {
        boolean wasLeased = isLeased(session);
        if (isSeated(session)) {
            setLeased(session, false);
            seats[session.slot].session = null;
        }
        send(session, FromController.newBuilder().setClose(Close.getDefaultInstance()));
        return wasLeased;
    }

    void dismissAll() {
        for (Seat seat : seats) {
            if (seat.session != null) {
                dismiss(seat.session);
            }
        }
    }

    @Nullable
    Session at(int slot) {
        return seats[slot].session;
    }

    boolean isSeated(Session session) {
        return seats[session.slot].session == session;
    }

    boolean isLeased(Session session) {
        return isSeated(session) && seats[session.slot].leased;
    }

    long incarnationOf(Session session) {
        return seats[session.slot].incarnation;
    }

    /** Whether every receiver has accepted an epoch of this term, and so will take nothing from an older leader. */
    boolean areAllFenced() {
        return fenced == seats.length;
    }

    /** How many messages have been queued in this term. */
    long sent() {
        return sent;
    }

    int agentsLeased() {
        return agentsLeased;
    }

    int switchesLeased() {
        return switchesLeased;
    }

    @Override
    public void advise(int host, Advice advice) {
        guide(host, FromController.newBuilder().setAdvice(advice));
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        guide(host, FromController.newBuilder().setAssignments(assignments));
    }

    @Override
    public void install(int rack, Rules rules) {
        guide(roster.hosts() + rack, FromController.newBuilder().setRules(rules));
    }

    void send(Session session, FromController.Builder message) {
        sent++;
        outbox.computeIfAbsent(session.peer.lane, lane -> new ArrayList<>()).add(new Lane.Outgoing(session, message));
    }

    /** One hand-over for each lane, because waking a thread costs more than a placement. */
    void flush() {
        outbox.forEach(Lane::deliver);
        outbox.clear();
    }

    private void guide(int slot, FromController.Builder message) {
        Seat seat = seats[slot];
        if (seat.session != null && seat.leased) {
            send(seat.session, message);
        }
    }

    private void setLeased(Session session, boolean leased) {
        Seat seat = seats[session.slot];
        int change = Boolean.compare(leased, seat.leased);
        seat.leased = leased;
        if (session.isAgent()) {
            agentsLeased += change;
        } else {
            switchesLeased += change;
        }
    }
}
