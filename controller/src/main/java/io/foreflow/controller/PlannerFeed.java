package io.foreflow.controller;

import io.foreflow.planner.PlanView;
import io.foreflow.planner.Planner;
import io.foreflow.wire.Endings;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Resume;
import io.foreflow.wire.Transfers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what the planner works on next. Agents are waiting for placements, so in a storm those go first, and what
 * nobody waits for goes after: observations, endings, advice, and the replay of the ledger for agents that join.
 */
final class PlannerFeed {
    private static final Logger LOG = LoggerFactory.getLogger(PlannerFeed.class);

    /** How much is done before commits and new requests are looked at again, in rows. */
    private static final int SLICE_ROWS = 8192;

    /** What a call costs the planner apart from its rows. */
    private static final int CALL_ROWS = 32;

    /** Up to this many waiting placements are no storm, and get the benefit of the latest observations. */
    private static final int CALM_PLACEMENTS = 16;

    /** How long placements may hold other work back. With a round's idling, still the 50 ms that the planner asks. */
    private static final long DEFER_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long FAN_OUT_NANOS_PER_MESSAGE = 10_000;

    /** An observation, counters, or a report for the sake of its endings. */
    private record Note(Request.Admitted request, long takenNanos) {}

    private final Supplier<Planner> planners;
    private final Members members;
    private final Ledger ledger;
    private final Admission admission;
    private final Meters meters;
    private final Queue<Owed> placements = new ArrayDeque<>();
    private final Queue<Note> notes = new ArrayDeque<>();
    private final Queue<Session> resuming = new ArrayDeque<>();

    private Planner planner;
    private long advancedNanos;
    private long fanOut;

    PlannerFeed(
            Supplier<Planner> planners,
            Members members,
            Ledger ledger,
            Admission admission,
            Meters meters,
            long nowNanos) {
        this.planners = planners;
        this.members = members;
        this.ledger = ledger;
        this.admission = admission;
        this.meters = meters;
        this.planner = planners.get();
        this.advancedNanos = nowNanos;
    }

    /** An ending never overtakes its transfer, whose report was answered before the ending's was sent. */
    void add(Owed owed) {
        placements.add(owed);
        if (!owed.report.endings().isEmpty()) {
            notes.add(new Note(owed.report, owed.takenNanos));
        }
    }

    void addSoftState(Request.Admitted request, long nowNanos) {
        notes.add(new Note(request, nowNanos));
    }

    /** The ledger must hold all that the agent's earlier sessions reported. */
    void addJoiner(Session session) {
        resuming.add(session);
    }

    void dismiss(Session session, long nowNanos) {
        if (members.dismiss(session)) {
            planner.left(session.node, nowNanos);
        }
    }

    boolean hasWork() {
        return !placements.isEmpty() || !notes.isEmpty() || !resuming.isEmpty();
    }

    void runSlice(long nowNanos) {
        int rows = 0;
        boolean calm = placements.size() <= CALM_PLACEMENTS;
        while (rows < SLICE_ROWS / 2
                && !notes.isEmpty()
                && (calm || nowNanos - notes.element().takenNanos() > DEFER_MAX_NANOS)) {
            rows += CALL_ROWS + tell(notes.remove().request(), nowNanos);
        }
        while (rows < SLICE_ROWS && !placements.isEmpty()) {
            rows += CALL_ROWS + place(placements.remove(), nowNanos);
        }
        try {
            // Replaying a whole ledger takes longer than a lease. One receiver a slice keeps a storm from starving it.
            for (boolean first = true; !resuming.isEmpty() && (first || rows < SLICE_ROWS); first = false) {
                rows += CALL_ROWS + resume(resuming.remove(), nowNanos);
            }
            advanceIfDue(nowNanos);
        } catch (RuntimeException e) {
            meters.plannerFailures.increment();
            LOG.error("The planner failed; every session starts again with a new one", e);
            members.dismissAll();
            planner = planners.get();
        }
    }

    PlanView view(long nowNanos) {
        return planner.view(nowNanos);
    }

    private int tell(Request.Admitted request, long nowNanos) {
        Session session = request.session();
        if (!(request instanceof Request.Reported)) {
            admission.release(request.bytes());
        }
        try {
            if (!members.isLeased(session)) {
                return 0;
            } else if (request instanceof Request.Reported report) {
                report.endings().forEach(endings -> planner.ended(session.slot, endings, nowNanos));
                return report.endings().stream()
                        .mapToInt(Endings::getSequenceCount)
                        .sum();
            } else if (request instanceof Request.Observed observed) {
                planner.observed(session.slot, observed.observation(), nowNanos);
            } else if (request instanceof Request.Counted counted) {
                planner.counted(session.node, counted.counters(), nowNanos);
            }
        } catch (RuntimeException e) {
            blame(session, e, nowNanos);
        }
        return request.bytes() / 4;
    }

    private int place(Owed owed, long nowNanos) {
        Session session = owed.report.session();
        owed.placed = true;
        try {
            return members.isLeased(session) ? place(session, owed.report.batches(), nowNanos) : 0;
        } catch (RuntimeException e) {
            blame(session, e, nowNanos);
            return 0;
        }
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

    /**
     * One new reducer can mean a message to every host. So after a large fan-out, advice waits until the lanes have had
     * time to send it. What piles up meanwhile leaves in fewer messages.
     */
    private void advanceIfDue(long nowNanos) {
        long sinceNanos = nowNanos - advancedNanos;
        boolean idle = placements.isEmpty() && notes.isEmpty();
        if (sinceNanos >= DEFER_MAX_NANOS || (idle && sinceNanos >= fanOut * FAN_OUT_NANOS_PER_MESSAGE)) {
            long before = members.sent();
            planner.advance(nowNanos, members);
            fanOut = members.sent() - before;
            advancedNanos = nowNanos;
        }
    }

    private void blame(Session session, RuntimeException cause, long nowNanos) {
        meters.plannerFailures.increment();
        LOG.warn("Ending the session of {}, whose message the planner could not take", session.node, cause);
        dismiss(session, nowNanos);
    }
}
