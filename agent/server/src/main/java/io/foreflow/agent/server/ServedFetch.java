package io.foreflow.agent.server;

import io.foreflow.agent.measure.FetchTiming;
import io.foreflow.agent.scheduler.Connection;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import java.util.List;

/** A fetch, with the request and the connection that it came on, and what the scheduler has said of it. */
final class ServedFetch extends Fetch {
    /** What the scheduler knows. It may skip stages, and never moves back. */
    enum Stage {
        UNREPORTED,
        REQUESTED,
        RUNNING,
        ENDED
    }

    final ServedConnection owner;
    final OpenRequest open;
    final FetchTiming timing;

    /** Kept, because asking the block goes through the index. */
    final long sizeBytes;

    Stage stage = Stage.UNREPORTED;
    Steering steering = Steering.DEFAULT;
    long receivedBytes;
    boolean heldBack;

    ServedFetch(Block block, int destination, ServedConnection owner, OpenRequest open, FetchTiming timing) {
        super(block, destination);
        this.owner = owner;
        this.open = open;
        this.timing = timing;
        this.sizeBytes = block.sizeBytes();
    }

    @Override
    protected Connection connection() {
        return owner.scheduled;
    }

    @Override
    protected long stream() {
        return open.request.stream();
    }

    @Override
    public List<ServedFetch> followers() {
        int count = open.fetches.size();
        return count > 1 && open.first() == this ? open.fetches.subList(1, count) : List.of();
    }
}
