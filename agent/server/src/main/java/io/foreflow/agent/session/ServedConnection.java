package io.foreflow.agent.session;

import io.foreflow.agent.measure.ConnectionMeter;
import io.foreflow.agent.scheduler.Connection;
import io.foreflow.agent.session.ServedFetch.Stage;
import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a shuffle server, which an executor's tasks may share, as its {@link Source} describes it. It tells the
 * scheduler of each request, and holds the request until that releases it or its last-resort deadline passes.
 */
public final class ServedConnection {
    final int clientHost;
    /** What the scheduler keeps of it. */
    final Connection scheduled = new Connection();

    final Source source;
    final OpenRequests open = new OpenRequests();

    private final Session session;
    private final ConnectionMeter meter;
    private final Answers answers;

    ServedConnection(Session session, int clientHost, Source source) {
        this.session = session;
        this.clientHost = clientHost;
        this.source = source;
        this.meter = session.meter().connected();
        this.answers = new Answers(this, session);
    }

    /** A request has come that the server will accept. */
    public void requested(OpenRequest request) {
        long nowNanos = session.nowNanos();
        request.arrivalNanos = nowNanos;
        request.fetches = new ArrayList<>(request.blocks.size());
        for (Block block : request.blocks) {
            if (session.trial().includes(block.output().shuffle())) {
                request.fetches.add(
                        new ServedFetch(block, this, request, meter.arrived(block, session.isActive(), nowNanos)));
            }
        }
        open.hold(request);
        if (request.fetches.isEmpty()) {
            open.release(request);
        }
        request.fetches.forEach(fetch -> session.scheduler().requested(fetch, nowNanos));
        session.wantsTurn(this);
    }

    /** If these blocks need no holding, returns what is to hear of them. They then make no requests. */
    public @Nullable UnheldFetches letPass(List<Block> blocks) {
        boolean passes = session.isActive()
                && session.scheduler().letPass(blocks, clientHost, session.heard(session.nowNanos()));
        return passes ? new UnheldFetches(session, meter, blocks) : null;
    }

    /** The server has the request though it was not released, and so has all that came before it in its stream. */
    public void went(OpenRequest request) {
        open.releaseUpTo(request);
        sendDue();
        wake();
    }

    public Answers answers() {
        return answers;
    }

    /** For what only a source can measure. */
    public ConnectionMeter meter() {
        return meter;
    }

    boolean awaitsAnswer() {
        return open.firstSent() != null;
    }

    /** Its source has given up every request first. */
    public void closed() {
        meter.closed();
    }

    /** Has {@link Source#flush} called after the present batch of events, and ticks begin. */
    void wake() {
        session.wantsTurn(this);
    }

    void release(ServedFetch fetch) {
        if (fetch.stage == Stage.REQUESTED && fetch == fetch.open.first()) {
            fetch.stage = Stage.RUNNING;
            open.release(fetch.open);
            session.wantsTurn(this);
        }
    }

    /** Sends what has been released. Unlike the scheduler's actions, it may call the scheduler. */
    void takeTurn() {
        if (!session.isActive()) {
            open.releaseAll();
        }
        sendDue();
        source.flush();
    }

    /** Returns whether it needs another. */
    boolean tick() {
        long nowNanos = session.nowNanos();
        for (OpenRequest request = open.oldestHeld();
                request != null && nowNanos - request.deadlineNanos() >= 0;
                request = open.oldestHeld()) {
            session.heldTooLong(request);
            open.release(request);
            request.fetches.stream().limit(1).forEach(fetch -> fetch.runUnreleased(session));
            session.wantsTurn(this);
        }
        return answers.tick() || open.count() > 0;
    }

    private void sendDue() {
        for (OpenRequest due = open.takeDue(); due != null; due = open.takeDue()) {
            due.send();
            if (!due.fetches.isEmpty()) {
                open.sent(due);
                for (ServedFetch fetch : due.fetches) {
                    fetch.timing.sent(session.nowNanos());
                }
            }
        }
    }
}
