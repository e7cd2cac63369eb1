package io.foreflow.controller;

import io.foreflow.control.Protocol;
import io.foreflow.core.history.History;
import io.foreflow.planner.PlanView;
import io.foreflow.wire.Answer;
import io.foreflow.wire.Change;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Transfers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A leader's work for one term, on the planning thread. A report goes to the log first and to the planner while it
 * commits. Its assignments leave at once, and its acknowledgement when both are done.
 */
final class Office {
    /** A lease, and a hundredth more for clocks that run at different rates. */
    private static final long HANDOVER_NANOS = Protocol.LEASE_NANOS * 101 / 100;

    private final Term term;
    private final Ledger ledger;
    private final Proposals proposals;
    private final LongSupplier clockNanos;
    private final History history;
    private final Meters meters;
    private final Members members;
    private final PlannerFeed feed;
    private final SilenceWatch silence;
    private final long electedNanos;

    private final Queue<Owed> owed = new ArrayDeque<>();
    private boolean inOffice;

    Office(Term term, Ledger ledger, Proposals proposals, Meters meters, Controller.Parts parts) {
        this.term = term;
        Roster roster = Roster.of(parts.topology());
        this.ledger = ledger;
        this.proposals = proposals;
        this.clockNanos = parts.clockNanos();
        this.history = parts.history();
        this.meters = meters;
        this.members = new Members(roster);
        this.electedNanos = clockNanos.getAsLong();
        this.silence = new SilenceWatch(roster.hosts(), electedNanos);
        this.feed = new PlannerFeed(parts.planners(), members, ledger, term.admission, meters, electedNanos);
    }

    /** Does a bounded piece of work, and returns whether more is ready. */
    boolean runCycle() {
        long nowNanos = clockNanos.getAsLong();
        proposals.runCommitted(nowNanos);
        for (Request request = term.inbox.poll(); request != null; request = term.inbox.poll()) {
            take(request, nowNanos);
        }
        silence.check(nowNanos, host -> members.at(host) != null, host -> giveUpOn(host, nowNanos));
        proposals.proposeIfIdle(nowNanos);
        if (!inOffice && (members.areAllFenced() || nowNanos - electedNanos >= HANDOVER_NANOS)) {
            inOffice = true;
            history.record("took_office", "term", term.number, "all_fenced", members.areAllFenced());
        }
        if (inOffice) {
            feed.runSlice(nowNanos);
        }
        acknowledge(clockNanos.getAsLong());
        members.flush();
        return inOffice && feed.hasWork();
    }

    /** How long the oldest unanswered report has waited. */
    long delayNanos(long nowNanos) {
        return owed.isEmpty() ? 0 : nowNanos - owed.element().takenNanos;
    }

    Controller.Leadership leadership() {
        return new Controller.Leadership(
                term.number, inOffice, members.agentsLeased(), members.switchesLeased(), term.admission.waitingBytes());
    }

    PlanView view() {
        return feed.view(clockNanos.getAsLong());
    }

    private void take(Request request, long nowNanos) {
        Session session = request.session();
        if (request instanceof Request.Joined joined) {
            join(joined, nowNanos);
        } else if (!(request instanceof Request.Admitted admitted)) {
            feed.dismiss(session, nowNanos);
        } else if (!members.isLeased(session)) {
            term.admission.release(admitted.bytes());
        } else if (admitted instanceof Request.Reported report) {
            Owed debt = new Owed(report, nowNanos);
            owed.add(debt);
            feed.add(debt);
            proposals.add(changeOf(session).setReport(report.encoded()), () -> debt.committed = true, nowNanos);
        } else {
            feed.addSoftState(admitted, nowNanos);
        }
    }

    /**
     * An agent's join goes through the log even if it changes nothing. Once it is applied, so is every report of the
     * agent's earlier sessions, and the book that is replayed for it is whole.
     */
    private void join(Request.Joined joined, long nowNanos) {
        Session session = joined.session();
        if (!members.isLatest(session, joined.join())) {
            feed.dismiss(session, nowNanos);
            return;
        }
        Session earlier = members.at(session.slot);
        if (earlier != null) {
            feed.dismiss(earlier, nowNanos);
        }
        members.seat(session, joined.join());
        if (session.isAgent()) {
            silence.heard(session.slot);
            proposals.add(changeOf(session).setJoined(true), () -> feed.addJoiner(session), nowNanos);
        } else {
            feed.addJoiner(session);
        }
    }

    private void giveUpOn(int host, long nowNanos) {
        Ledger.Book book = ledger.bookOf(host);
        if (book.transfers().size() > 0) {
            history.record("agent_silent", "term", term.number, "host", host, "incarnation", book.incarnation());
            Change.Builder change = Change.newBuilder().setHost(host).setIncarnation(book.incarnation());
            proposals.add(change.setSilent(true), () -> {}, nowNanos);
        }
    }

    /** Reports are committed in the order taken, and planned in that order too. */
    private void acknowledge(long nowNanos) {
        while (!owed.isEmpty() && owed.element().committed && owed.element().placed) {
            Owed paid = owed.remove();
            members.send(paid.report.session(), FromController.newBuilder().setAnswer(Answer.ACKNOWLEDGED));
            term.admission.release(paid.report.bytes());
            meters.answer.record(nowNanos - paid.takenNanos, TimeUnit.NANOSECONDS);
            for (Transfers batch : paid.report.batches()) {
                meters.transfersAcknowledged.increment(batch.getSizeBytesCount());
            }
        }
    }

    private Change.Builder changeOf(Session session) {
        return Change.newBuilder().setHost(session.slot).setIncarnation(members.incarnationOf(session));
    }
}
