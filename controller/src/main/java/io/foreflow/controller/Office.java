package io.foreflow.controller;

import io.foreflow.control.Protocol;
import io.foreflow.core.history.History;
import io.foreflow.planner.PlanView;
import io.foreflow.planner.Planner;
import io.foreflow.wire.Answer;
import io.foreflow.wire.Change;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Resume;
import io.foreflow.wire.Transfers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's work for one term, on the planning thread. A report goes to the log first and to the planner while it
 * commits. Its assignments leave at once, and its acknowledgement when both are done.
 */
final class Office {
    private static final Logger LOG = LoggerFactory.getLogger(Office.class);

    /** A lease, and a hundredth more for clocks that run at different rates. */
    private static final long HANDOVER_NANOS = Protocol.LEASE_NANOS * 101 / 100;

    /** How much planning is done before commits and new requests are looked at again, in rows. */
    private static final int SLICE_ROWS = 8192;

    /** What a call costs the planner apart from its rows. */
    private static final int CALL_ROWS = 32;

    /** With a round's idling on top, still within the 50 ms that the planner asks for. */
    private static final long ADVANCE_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long FAN_OUT_NANOS_PER_MESSAGE = 10_000;

    /** A report that has not been acknowledged. */
    private static final class Owed {
        final Request.Reported report;
        final long takenNanos;
        boolean committed;
        boolean planned;

        Owed(Request.Reported report, long takenNanos) {
            this.report = report;
            this.takenNanos = takenNanos;
        }
    }

    /** A request that awaits the planner. */
    private record Task(Request.Admitted request, @Nullable Owed owed) {}

    private final Term term;
    private final Roster roster;
    private final Ledger ledger;
    private final Proposals proposals;
    private final Supplier<Planner> planners;
    private final LongSupplier clockNanos;
    private final History history;
    private final Meters meters;
    private final Members members;
    private final SilenceWatch silence;
    private final long electedNanos;

    private final Queue<Task> tasks = new ArrayDeque<>();
    private final Queue<Owed> owed = new ArrayDeque<>();
    private final Queue<Session> resuming = new ArrayDeque<>();
    private Planner planner;
    private boolean inOffice;
    private @Nullable PlanView view;
    private long viewedNanos;
    private long advancedNanos;
    private long fanOut;

    Office(Term term, Ledger ledger, Proposals proposals, Meters meters, Controller.Parts parts) {
        this.term = term;
        this.roster = Roster.of(parts.topology());
        this.ledger = ledger;
        this.proposals = proposals;
        this.planners = parts.planners();
        this.clockNanos = parts.clockNanos();
        this.history = parts.history();
        this.meters = meters;
        this.members = new Members(roster);
        this.electedNanos = clockNanos.getAsLong();
        this.silence = new SilenceWatch(roster.hosts(), electedNanos);
        this.planner = planners.get();
        this.advancedNanos = electedNanos;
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
            plan(nowNanos);
        }
        acknowledge(clockNanos.getAsLong());
        members.flush();
        return inOffice && !(tasks.isEmpty() && resuming.isEmpty());
    }

    /** How long the oldest unanswered report has waited. */
    long delayNanos(long nowNanos) {
        return owed.isEmpty() ? 0 : nowNanos - owed.element().takenNanos;
    }

    Controller.Leadership leadership() {
        return new Controller.Leadership(
                term.number, inOffice, members.agentsLeased(), members.switchesLeased(), term.admission.waitingBytes());
    }

    /** At most a second old, so that any number of status pages cost the planner what one does. */
    PlanView view() {
        long nowNanos = clockNanos.getAsLong();
        if (view == null || nowNanos - viewedNanos >= TimeUnit.SECONDS.toNanos(1)) {
            view = planner.view(nowNanos);
            viewedNanos = nowNanos;
        }
        return view;
    }

    private void take(Request request, long nowNanos) {
        Session session = request.session();
        if (request instanceof Request.Joined joined) {
            join(joined, nowNanos);
        } else if (!(request instanceof Request.Admitted admitted)) {
            dismiss(session, nowNanos);
        } else if (!members.isLeased(session)) {
            term.admission.release(admitted.bytes());
        } else if (admitted instanceof Request.Reported report) {
            Owed debt = new Owed(report, nowNanos);
            owed.add(debt);
            tasks.add(new Task(report, debt));
            proposals.add(changeOf(session).setReport(report.encoded()), () -> debt.committed = true, nowNanos);
        } else {
            tasks.add(new Task(admitted, null));
        }
    }

    /**
     * An agent's join goes through the log even if it changes nothing. Once it is applied, so is every report of the
     * agent's earlier sessions, and the book that {@link #resume} reads is whole.
     */
    private void join(Request.Joined joined, long nowNanos) {
        Session session = joined.session();
        if (!members.isLatest(session, joined.join())) {
            dismiss(session, nowNanos);
            return;
        }
        Session earlier = members.at(session.slot);
        if (earlier != null) {
            dismiss(earlier, nowNanos);
        }
        members.seat(session, joined.join());
        if (session.isAgent()) {
            silence.heard(session.slot);
            proposals.add(changeOf(session).setJoined(true), () -> resuming.add(session), nowNanos);
        } else {
            resuming.add(session);
        }
    }

    private void dismiss(Session session, long nowNanos) {
        if (members.dismiss(session)) {
            planner.left(session.node, nowNanos);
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

    /**
     * Replaying a whole ledger takes longer than a lease, so it yields to the agents that already hold one. Each cycle
     * still resumes one receiver, so that a long storm starves nobody.
     */
    private void plan(long nowNanos) {
        int rows = 0;
        while (rows < SLICE_ROWS && !tasks.isEmpty()) {
            rows += CALL_ROWS + perform(tasks.remove(), nowNanos);
        }
        try {
            for (boolean first = true; !resuming.isEmpty() && (first || rows < SLICE_ROWS); first = false) {
                rows += CALL_ROWS + resume(resuming.remove(), nowNanos);
            }
            advanceIfDue(nowNanos);
        } catch (RuntimeException e) {
            replacePlanner(e);
        }
    }

    /**
     * One new reducer can mean a message to every host. So advice waits while reports do, and after a large fan-out
     * until the lanes have had time to send it. What piles up meanwhile leaves in fewer messages.
     */
    private void advanceIfDue(long nowNanos) {
        long sinceNanos = nowNanos - advancedNanos;
        if (sinceNanos >= ADVANCE_MAX_NANOS || (tasks.isEmpty() && sinceNanos >= fanOut * FAN_OUT_NANOS_PER_MESSAGE)) {
            long before = members.sent();
            planner.advance(nowNanos, members);
            fanOut = members.sent() - before;
            advancedNanos = nowNanos;
        }
    }

    private int perform(Task task, long nowNanos) {
        Session session = task.request().session();
        try {
            return members.isLeased(session) ? tellPlanner(task.request(), nowNanos) : 0;
        } catch (RuntimeException e) {
            meters.plannerFailures.increment();
            LOG.warn("Ending the session of {}, whose message the planner could not take", session.node, e);
            dismiss(session, nowNanos);
            return 0;
        } finally {
            if (task.owed() == null) {
                term.admission.release(task.request().bytes());
            } else {
                task.owed().planned = true;
            }
        }
    }

    private int tellPlanner(Request.Admitted request, long nowNanos) {
        Session session = request.session();
        if (request instanceof Request.Reported report) {
            report.endings().forEach(endings -> planner.ended(session.slot, endings, nowNanos));
            return place(session, report.batches(), nowNanos);
        } else if (request instanceof Request.Observed observed) {
            planner.observed(session.slot, observed.observation(), nowNanos);
        } else if (request instanceof Request.Counted counted) {
            planner.counted(session.node, counted.counters(), nowNanos);
        }
        return 0;
    }

    private int resume(Session session, long nowNanos) {
        if (!members.isSeated(session)) {
            return 0;
        }
        members.lease(session);
        meters.sessionsResumed.increment();
        Resume.Builder resume = Resume.newBuilder();
        List<Transfers> live = List.of();
        if (session.isAgent()) {
            Ledger.Book book = ledger.bookOf(session.slot);
            resume.setNextSequence(book.transfers().nextSequence());
            live = book.transfers().all();
        }
        members.send(session, FromController.newBuilder().setResume(resume));
        planner.joined(session.node, nowNanos);
        return place(session, live, nowNanos);
    }

    private int place(Session session, List<Transfers> batches, long nowNanos) {
        int rows = 0;
        for (Transfers batch : batches) {
            members.reassign(session.slot, planner.place(session.slot, batch, nowNanos));
            rows += batch.getSizeBytesCount();
        }
        return rows;
    }

    /** Reports are committed in the order taken, and planned in that order too. */
    private void acknowledge(long nowNanos) {
        while (!owed.isEmpty() && owed.element().committed && owed.element().planned) {
            Owed paid = owed.remove();
            members.send(paid.report.session(), FromController.newBuilder().setAnswer(Answer.ACKNOWLEDGED));
            term.admission.release(paid.report.bytes());
            meters.answer.record(nowNanos - paid.takenNanos, TimeUnit.NANOSECONDS);
            for (Transfers batch : paid.report.batches()) {
                meters.transfersAcknowledged.increment(batch.getSizeBytesCount());
            }
        }
    }

    /** The planner holds nothing durable, so a broken one costs what a failover costs, and no more. */
    private void replacePlanner(RuntimeException cause) {
        meters.plannerFailures.increment();
        LOG.error("The planner failed; every session starts again with a new one", cause);
        for (int slot = 0; slot < roster.size(); slot++) {
            Session session = members.at(slot);
            if (session != null) {
                members.dismiss(session);
            }
        }
        planner = planners.get();
    }

    private Change.Builder changeOf(Session session) {
        return Change.newBuilder().setHost(session.slot).setIncarnation(members.incarnationOf(session));
    }
}
