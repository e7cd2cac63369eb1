package io.foreflow.controller.server;

import io.foreflow.controller.planner.AdvicePacer;
import io.foreflow.controller.planner.Planner;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Rules;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The receivers that the planner knows and guides. The planning thread owns it; anyone may read the counts. */
final class GuidedSessions implements Planner.Output {
    final ShardOutbox outbox = new ShardOutbox();
    final AtomicInteger agents = new AtomicInteger();
    final AtomicInteger switches = new AtomicInteger();

    private final AdvicePacer pacer;
    private final int firstLeafSlot;
    private final @Nullable Session[] sessions;
    private @Nullable Advice plan;

    GuidedSessions(Roster roster, long nowNanos) {
        pacer = new AdvicePacer(nowNanos);
        firstLeafSlot = roster.hosts();
        sessions = new Session[roster.size()];
    }

    /** The receiver's earlier session must have been removed. */
    void add(Session session) {
        sessions[session.slot] = session;
        countOf(session).incrementAndGet();
        if (plan != null && session.isAgent()) {
            pacer.add(session.slot, plan);
        }
    }

    boolean contains(Session session) {
        return sessions[session.slot] == session;
    }

    /** Ends the session, if nothing else has. */
    void remove(Session session) {
        sessions[session.slot] = null;
        countOf(session).decrementAndGet();
        outbox.close(session);
    }

    void removeAll() {
        for (Session session : sessions) {
            if (session != null) {
                remove(session);
            }
        }
    }

    @Override
    public void publish(Advice advice) {
        plan = advice.hasPlan() ? advice : plan;
        for (int host = 0; host < firstLeafSlot; host++) {
            if (sessions[host] != null) {
                pacer.add(host, advice);
            }
        }
    }

    int adviceBacklog() {
        return pacer.backlog();
    }

    void releaseAdvice(long nowNanos, boolean withPlans) {
        pacer.release(
                nowNanos,
                withPlans,
                (host, advice) -> guide(host, FromController.newBuilder().setAdvice(advice)));
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        guide(host, FromController.newBuilder().setAssignments(assignments));
    }

    @Override
    public void install(int rack, Rules rules) {
        guide(firstLeafSlot + rack, FromController.newBuilder().setRules(rules));
    }

    private void guide(int slot, FromController.Builder message) {
        Session session = sessions[slot];
        if (session != null) {
            outbox.send(session, message);
        }
    }

    private AtomicInteger countOf(Session session) {
        return session.isAgent() ? agents : switches;
    }
}
