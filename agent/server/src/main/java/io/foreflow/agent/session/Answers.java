package io.foreflow.agent.session;

import io.foreflow.agent.session.ServedFetch.Stage;
import io.foreflow.common.model.Steering;
import org.jspecify.annotations.Nullable;

/** Follows the server's answers on one connection: tells the scheduler how each goes, and steers it as told. */
public final class Answers {
    /**
     * A fetch ends when its last byte has been written, and from then on nobody revises its class. Later jobs may take
     * the classes above it and starve those bytes, and with them their reducer. So they keep it only for this long.
     */
    private static final long LAST_BYTES_STEERED_NANOS = 500_000_000;

    private final ServedConnection connection;
    private final Session session;
    private final OpenRequests open;
    private final Source source;

    private @Nullable ServedFetch streaming;
    /** The fetch that has ended last, while the connection still has its steering. */
    private @Nullable ServedFetch written;

    private long writtenNanos;
    private boolean heldBack;
    private boolean wasHeldBack;

    Answers(ServedConnection connection, Session session) {
        this.connection = connection;
        this.session = session;
        this.open = connection.open;
        this.source = connection.source;
    }

    /** The server has begun one of a request's blocks, and so has finished the request's block before it. */
    public void blockStarted(OpenRequest request, int block) {
        if (!open.isSent(request) || streaming == request.fetches.get(block)) {
            return;
        } else if (streaming != null && streaming.open == request) {
            end(streaming, true);
        }
        streaming = request.fetches.get(block);
        written = null;
        streaming.runUnreleased(session);
        applySteering();
        session.wantsTurn(connection);
    }

    /** For a source that does not see blocks begin. A server answers in order, so it is at the oldest request that it has. */
    public void startOldest() {
        OpenRequest oldest = open.firstSent();
        if (streaming == null && oldest != null) {
            blockStarted(oldest, 0);
        }
    }

    /** More of the block that was last started has gone to the client. */
    public void progressed(long bytes) {
        session.counts().servedBytes += bytes;
        if (streaming != null) {
            streaming.progressed(bytes, session);
            session.wantsTurn(connection);
        }
    }

    /** The server has sent the whole answer, or refused. */
    public void answered(OpenRequest request, boolean complete) {
        if (open.answered(request)) {
            request.fetches.forEach(fetch -> end(fetch, complete));
        }
    }

    /** Whether the answers go only as fast as the client takes them. Smooth it over about 30 ms. */
    public void heldBack(boolean held) {
        heldBack = held;
    }

    void steer(ServedFetch fetch, Steering steering) {
        fetch.steering = steering;
        if (fetch == streaming) {
            applySteering();
        }
    }

    /** Voids the steering of running and waiting fetches alike. */
    void unsteer() {
        open.fetches().forEach(fetch -> steer(fetch, Steering.DEFAULT));
    }

    /** Puts into effect what the scheduler last said of the running fetch, if the mode allows. */
    void applySteering() {
        if (streaming != null) {
            source.steer(session.isActive() ? streaming.steering : Steering.DEFAULT);
        }
    }

    /** Returns whether the connection has steering left that a later tick must end. */
    boolean tick() {
        long nowNanos = session.nowNanos();
        if (heldBack || wasHeldBack) {
            // Answers come in order, so a client with no room holds back every fetch that the server has.
            open.sentFetches()
                    .filter(fetch -> fetch.stage == Stage.RUNNING && fetch.heldBack != heldBack)
                    .forEach(fetch -> {
                        fetch.heldBack = heldBack;
                        session.scheduler().heldBack(fetch, heldBack, nowNanos);
                    });
        }
        wasHeldBack = heldBack;
        if (written != null && nowNanos - writtenNanos >= LAST_BYTES_STEERED_NANOS) {
            source.steer(Steering.DEFAULT);
            written = null;
        }
        return written != null;
    }

    private void end(ServedFetch fetch, boolean complete) {
        if (fetch == streaming) {
            streaming = null;
            written = fetch;
            writtenNanos = session.nowNanos();
        }
        fetch.end(complete, session);
        session.wantsTurn(connection);
    }
}
