package io.foreflow.agent.session;

import io.foreflow.agent.measure.ConnectionMeter;
import io.foreflow.agent.measure.FetchTiming;
import io.foreflow.common.model.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts a client's fetches of a list of blocks that the scheduler has let pass. It keeps nothing for each fetch, which is what
 * makes them cheap. See journal/short-path.md.
 */
public final class UnheldFetches {
    private final Session session;
    private final ConnectionMeter meter;
    private final List<Block> blocks;
    private int unanswered;

    /** From a request that finds none unanswered, until none is again. */
    private @Nullable FetchTiming timing;

    UnheldFetches(Session session, ConnectionMeter meter, List<Block> blocks) {
        this.session = session;
        this.meter = meter;
        this.blocks = blocks;
    }

    /** The client has asked for the next block. */
    public void asked() {
        if (unanswered++ == 0) {
            timing = meter.arrived(blocks.get(0), true, session.nowNanos());
            timing.sent(session.nowNanos());
        }
    }

    /** The server has sent the whole of the block at this place in the list, or refused. */
    public void ended(int block, long payloadBytes, boolean complete) {
        if (timing == null) {
            return;
        }
        session.counts().servedBytes += payloadBytes;
        session.counts().ended(complete);
        if (--unanswered > 0) {
            timing.companionEnded(payloadBytes, session.nowNanos());
        } else {
            timing.ended(payloadBytes, false, session.nowNanos());
            timing = null;
        }
        if (complete) {
            session.scheduler().passed(blocks.get(block), payloadBytes, session.nowNanos());
        }
    }
}
