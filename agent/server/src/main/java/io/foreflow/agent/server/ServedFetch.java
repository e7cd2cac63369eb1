package io.foreflow.agent.server;

import io.foreflow.agent.measure.FetchTiming;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import java.util.List;

/** A fetch, with the connection that it came on and what the scheduler has said of it. */
final class ServedFetch extends Fetch {
    /** It may skip stages, and moves back only when a ready fetch gives way to another. */
    enum Stage {
        QUEUED,
        READY,
        RUNNING,
        ENDED
    }

    final ServedConnection connection;
    /** Kept, because asking the block goes through the index. */
    final long sizeBytes;

    final FetchTiming timing;

    Stage stage = Stage.QUEUED;
    Steering steering = Steering.DEFAULT;
    long receivedBytes;
    boolean heldBack;
    List<ServedFetch> followers = List.of();

    ServedFetch(Block block, int destination, ServedConnection connection, FetchTiming timing) {
        super(block, destination);
        this.connection = connection;
        this.timing = timing;
        this.sizeBytes = block.sizeBytes();
    }

    @Override
    protected List<ServedFetch> followers() {
        return followers;
    }
}
