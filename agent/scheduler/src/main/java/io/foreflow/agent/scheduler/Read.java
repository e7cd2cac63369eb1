package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.StandingPlans;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scheduler's state for one fetch, from its request to its end. */
final class Read extends DiskStream {
    static final long UNANNOUNCED = -1;

    /** Who has it. Only {@link Fetches} changes this. */
    enum Stage {
        /** A hit that waits for its turn on its connection. */
        QUEUED,
        /** A miss that waits for its turn on its connection. */
        BLOCKED,
        /** It waits for its blocks to arrive in the cache. */
        LOADING,
        /** It waits at its disk's gate. */
        WAITING,
        /** Released, and read from the disk. */
        RUNNING,
        /** Released, and sent from the cache. */
        CACHED,
        ENDED
    }

    static final Comparator<Read> BY_ARRIVAL = (one, other) -> Long.compare(one.serial, other.serial);

    final Fetch fetch;
    final Connection connection;
    /** Its block's, copied because queues are searched by them. */
    final int firstPartition;

    final int endPartition;
    final long arrivedNanos;
    /** How many fetches arrived before it. Only {@link Fetches} changes this. */
    long serial;

    Stage stage = Stage.QUEUED;
    /** Where it stands on its connection. Only {@link Connection} changes this. */
    int line = Connection.NO_LINE;

    long sentBytes;
    /** Present while {@link LongReads}, which alone changes it, reads its block. */
    LongReads.@Nullable Window window;

    long releasedNanos;
    /** When it arrived, or last made progress. */
    long activeNanos;

    // What Predictor knows.
    long sequence = UNANNOUNCED;
    /** It had been announced when it was requested. */
    boolean predicted;

    // What Guide has decided, besides its rank.
    Steering.Basis basis = Steering.Basis.DEFAULT;
    int label = Steering.HASHED;
    int priority;
    /** Its shuffle is getting too far ahead of its slowest disk, so it waits a while even at an idle one. */
    boolean braked;

    // What DiskQueue has decided.
    /** It has waited so long that it goes before everything else. */
    boolean overdue;

    /** Its connection is quiet, and it has been given a turn for that. */
    boolean keepsAlive;

    /** The rank by which {@link DiskQueue} has sorted it. */
    long queuedRank;

    /** What its turn at the disk takes, as of when it was found to be a miss. */
    long turnSeeks;

    /** Its class is at least this urgent, whatever its own. Only {@link Pacing} changes this. */
    int liftedPriority = Pacing.NOT_LIFTED;

    // Where Stalls last looked at it.
    long movedNanos;
    long movedBytes;

    /** What the caller was last told. */
    Steering steering = Steering.DEFAULT;

    Read(Fetch fetch, LocalOutput output, long largeBytes, long nowNanos) {
        super(output, fetch.block().sizeBytes(), fetch.block().sizeBytes() >= largeBytes);
        this.fetch = fetch;
        this.firstPartition = fetch.block().firstPartition();
        this.endPartition = fetch.block().endPartition();
        this.connection = Objects.requireNonNullElseGet(fetch.connection(), Connection::new);
        this.arrivedNanos = nowNanos;
        this.activeNanos = nowNanos;
    }

    boolean isHeld() {
        return stage != Stage.RUNNING && stage != Stage.CACHED && stage != Stage.ENDED;
    }

    /** Call it when it is found to be a miss. A block that is asked for together with a neighbour shares its seek. */
    void measureTurn() {
        turnSeeks = output.isAskedFor(endPartition) || (firstPartition > 0 && output.isAskedFor(firstPartition - 1))
                ? 0
                : 1;
    }

    /** Whether it is held, and its disk has yet to be asked for it. */
    boolean isMiss() {
        return stage == Stage.WAITING || stage == Stage.BLOCKED;
    }

    boolean isOlderThanOverdue(long nowNanos) {
        return nowNanos - arrivedNanos > Deadlines.OVERDUE_NANOS;
    }

    long remainingBytes() {
        return Math.max(0, sizeBytes - sentBytes);
    }

    long tier() {
        return basis == Steering.Basis.DEFAULT ? 0 : rank >>> StandingPlans.TIER_SHIFT;
    }

    Block block() {
        return fetch.block();
    }
}
