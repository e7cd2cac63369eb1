package io.foreflow.controller.server;

import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.Planner;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.Endings;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planning thread's work for one term: telling the planner what has happened, and sending out what it decides. No
 * announcement waits for any of it, so a plan may take as long as it needs, if it gives signs of life meanwhile.
 */
final class PlannerFeed {
    private static final Logger LOG = LoggerFactory.getLogger(PlannerFeed.class);

    /** How much is done between two looks at the clock, in rows. */
    private static final int SLICE_ROWS = 16_384;

    /** What a call costs the planner apart from its rows. */
    private static final int CALL_ROWS = 32;

    private static final long ADVICE_DELAY_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final long PULSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int ADVICE_BACKLOG_MAX = 200_000;

    final GuidedSessions guidedSessions;

    private final Term term;
    private final Supplier<Planner> planners;
    private final Meters meters;
    private final ObjIntConsumer<AgentReport> agentReports;
    private final BurstBackoff burstBackoff;
    private final PlanHold planHold;
    private final Queue<PeerEvent> inbox = new ConcurrentLinkedQueue<>();
    private final LongSupplier clockNanos;
    private final Progress progress;
    private volatile long aliveNanos;
    private long advancedNanos;
    private long releasedNanos;

    PlannerFeed(
            Term term,
            Roster roster,
            Supplier<Planner> planners,
            Meters meters,
            ObjIntConsumer<AgentReport> agentReports,
            LongSupplier clockNanos,
            Progress progress) {
        long nowNanos = clockNanos.getAsLong();
        this.clockNanos = clockNanos;
        this.progress = progress;
        this.term = term;
        this.guidedSessions = new GuidedSessions(roster, nowNanos);
        this.planners = planners;
        this.meters = meters;
        this.agentReports = agentReports;
        this.aliveNanos = nowNanos;
        this.advancedNanos = nowNanos;
        this.releasedNanos = nowNanos;
        term.strainedNanos = nowNanos - ADVICE_DELAY_MAX_NANOS;
        this.burstBackoff = new BurstBackoff(nowNanos);
        this.planHold = new PlanHold(nowNanos);
        term.planner.onProgress(this::pulse);
    }

    /** From the leader loop. */
    void add(PeerEvent request) {
        inbox.add(request);
    }

    /** The planning thread's last sign of life. Safe from any thread. */
    long aliveNanos() {
        return aliveNanos;
    }

    /** Returns whether more is ready. */
    boolean runSlice(long nowNanos) {
        pulse();
        if (burstBackoff.shouldWait(term.admission.isBusy(), nowNanos)) {
            return false;
        }
        int rows = 0;
        try {
            while (rows < SLICE_ROWS && !inbox.isEmpty()) {
                rows += CALL_ROWS + take(inbox.remove(), nowNanos);
                pulse();
            }
            advanceIfDue(nowNanos);
        } catch (RuntimeException e) {
            meters.plannerFailures.increment();
            LOG.error("The planner failed; every session starts again with a new one", e);
            guidedSessions.removeAll();
            term.planner = planners.get();
            term.planner.onProgress(this::pulse);
        }
        guidedSessions.outbox.flush();
        return !inbox.isEmpty();
    }

    PlanView view(long nowNanos) {
        return term.planner.view(nowNanos);
    }

    private void pulse() {
        long nowNanos = clockNanos.getAsLong();
        // Other threads read these, so they are written seldom.
        if (nowNanos - aliveNanos >= PULSE_NANOS) {
            aliveNanos = nowNanos;
            progress.step();
        }
    }

    private int take(PeerEvent request, long nowNanos) {
        Session session = request.session();
        if (request instanceof PeerEvent.Admitted admitted) {
            term.admission.planned(admitted.bytes());
            return guidedSessions.contains(session) ? tell(admitted, nowNanos) : 0;
        } else if (request instanceof PeerEvent.Resumed resumed) {
            return resume(session, resumed.replay(), nowNanos);
        } else if (request instanceof PeerEvent.GivenUp) {
            term.planner.gaveUpOn(session.slot, nowNanos);
        } else if (guidedSessions.contains(session)) {
            remove(session, nowNanos);
        }
        return 0;
    }

    private int tell(PeerEvent.Admitted request, long nowNanos) {
        Session session = request.session();
        Planner planner = term.planner;
        try {
            if (request instanceof PeerEvent.Reported report) {
                for (Endings endings : report.endings()) {
                    planner.ended(session.slot, endings, nowNanos);
                }
                for (int i = 0; i < report.batches().size(); i++) {
                    planHold.announced(report.batches().get(i).getSizeBytesCount(), nowNanos);
                    planner.announced(session.slot, report.batches().get(i), nowNanos);
                }
            } else if (request instanceof PeerEvent.Observed observed) {
                planner.observed(session.slot, observed.observation(), nowNanos);
                if (observed.observation().getReducersCount() > 0) {
                    guidedSessions.publish(planner.news(observed.observation()));
                }
                if (observed.observation().hasReport()) {
                    agentReports.accept(observed.observation().getReport(), session.slot);
                }
            } else if (request instanceof PeerEvent.Counted counted) {
                planner.counted(session.node, counted.counters(), nowNanos);
            }
        } catch (RuntimeException e) {
            meters.plannerFailures.increment();
            LOG.warn("Ending the session of {}, whose message the planner could not take", session.node, e);
            remove(session, nowNanos);
        }
        return request.bytes() / 8;
    }

    private int resume(Session session, Replay replay, long nowNanos) {
        if (session.ended) {
            return 0;
        }
        meters.sessionsResumed.increment();
        guidedSessions.add(session);
        term.planner.joined(session.node, nowNanos);
        replay.forEach((batch, chosen) -> {
            term.planner.announced(session.slot, batch, nowNanos);
            pulse();
        });
        return replay.live.size();
    }

    private void remove(Session session, long nowNanos) {
        guidedSessions.remove(session);
        term.planner.left(session.node, nowNanos);
    }

    /**
     * The planner is not asked for more advice while some is still to be sent, so that what piles up meanwhile leaves in
     * fewer messages.
     */
    private void advanceIfDue(long nowNanos) {
        int backlog = guidedSessions.adviceBacklog();
        if (backlog == 0 || (nowNanos - advancedNanos >= ADVICE_DELAY_MAX_NANOS && backlog < ADVICE_BACKLOG_MAX)) {
            term.planner.advance(nowNanos, guidedSessions);
            advancedNanos = nowNanos;
        }
        // After a failover there are hundreds of megabytes of it, which at full pace would cost every lease again.
        boolean strained = nowNanos - term.strainedNanos < 2 * Controller.ROUND_NANOS;
        if (!strained || nowNanos - releasedNanos >= ADVICE_DELAY_MAX_NANOS) {
            releasedNanos = nowNanos;
            guidedSessions.releaseAdvice(nowNanos, !planHold.holds(nowNanos));
        }
    }
}
