package io.foreflow.agent.session;

import io.foreflow.agent.measure.FetchTiming;
import io.foreflow.agent.scheduler.Connection;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;

/** A fetch, with the request and the connection that it came on, and what the scheduler has said of it. */
final class ServedFetch extends Fetch {
    /** What the scheduler knows. It may skip stages, and never moves back. */
    enum Stage {
        REQUESTED,
        RUNNING,
        ENDED
    }

    final ServedConnection owner;
    final OpenRequest open;
    final FetchTiming timing;

    /** Kept, because asking the block goes through the index. */
    final long sizeBytes;

    Stage stage = Stage.REQUESTED;
    Steering steering = Steering.DEFAULT;
    boolean heldBack;
    private long receivedBytes;

    ServedFetch(Block block, ServedConnection owner, OpenRequest open, FetchTiming timing) {
        super(block, owner.clientHost);
        this.owner = owner;
        this.open = open;
        this.timing = timing;
        this.sizeBytes = block.sizeBytes();
    }

    /** It runs though the scheduler has not released it, as a request's later blocks do. */
    void runUnreleased(Session session) {
        if (stage == Stage.REQUESTED) {
            stage = Stage.RUNNING;
            session.scheduler().started(this, session.nowNanos());
        }
    }

    void progressed(long bytes, Session session) {
        // A job may have rewritten its index, so the server can send more than was expected.
        long expectedBytes = Math.max(0, Math.min(bytes, sizeBytes - receivedBytes));
        receivedBytes += bytes;
        session.scheduler().progressed(this, expectedBytes, session.nowNanos());
    }

    /** Only the first call counts. */
    void end(boolean complete, Session session) {
        if (stage != Stage.ENDED) {
            stage = Stage.ENDED;
            timing.ended(receivedBytes, wasReadAhead(), session.nowNanos());
            session.counts().ended(complete);
            session.scheduler().ended(this, complete, session.nowNanos());
        }
    }

    @Override
    protected Connection connection() {
        return owner.scheduled;
    }

    @Override
    protected long stream() {
        return open.stream;
    }
}
