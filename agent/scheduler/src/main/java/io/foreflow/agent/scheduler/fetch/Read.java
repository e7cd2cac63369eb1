package io.foreflow.agent.scheduler.fetch;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.disk.DiskStream;
import io.foreflow.agent.scheduler.gate.DiskQueue;
import io.foreflow.agent.scheduler.gate.Pacing;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.readahead.LongReads;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.StandingPlans;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The scheduler's state for one fetch, from its request to its end. */
public final class Read extends DiskStream {
    public static final long UNANNOUNCED = -1;

    /** Who has it. Only {@link Fetches} changes this. */
    public enum Stage {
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

    public static final Comparator<Read> BY_ARRIVAL = (one, other) -> Long.compare(one.serial, other.serial);

    public final Fetch fetch;
    public final ConnectionQueue connection;
    final long stream;
    /** Its block's, copied because queues are searched by them. */
    public final int firstPartition;

    public final int endPartition;
    public final long arrivedNanos;
    /** How many fetches arrived before it. Only {@link Fetches} changes this. */
    public long serial;

    public Stage stage = Stage.QUEUED;
    /** Where it stands on its connection. Only {@link ConnectionQueue} changes this. */
    int line = ConnectionQueue.NO_LINE;

    public long sentBytes;
    /** Present while {@link LongReads}, which alone changes it, reads its block. */
    public LongReads.@Nullable Window window;

    public long releasedNanos;
    public boolean wasReadAhead;
    /** Its caller has let it go, though its disk had no place for it. */
    boolean reachedLastLimit;

    /** When it arrived, or last made progress. */
    public long activeNanos;

    // What Predictor knows.
    public long sequence = UNANNOUNCED;
    /** It had been announced when it was requested. */
    public boolean predicted;

    // What Guide has decided, besides its rank.
    public Steering.Basis basis = Steering.Basis.DEFAULT;
    public int label = Steering.HASHED;
    public int priority;
    /** Its shuffle is getting too far ahead of its slowest disk, so it waits a while even at an idle one. */
    public boolean braked;

    // What DiskQueue has decided.
    /** It has waited so long that it goes before everything else. */
    public boolean overdue;

    /** Its connection is quiet, and it has been given a turn for that. */
    public boolean keepsAlive;

    /** The rank by which {@link DiskQueue} has sorted it. */
    public long queuedRank;

    /** What its turn at the disk takes, as of when it was found to be a miss. */
    public long turnSeeks;

    /** Its class is at least this urgent, whatever its own. Only {@link Pacing} changes this. */
    public int liftedPriority = Pacing.NOT_LIFTED;

    // Where Stalls last looked at it.
    public long movedNanos;
    public long movedBytes;

    /** What the caller was last told. */
    public Steering steering = Steering.DEFAULT;

    public Read(
            Fetch fetch, ConnectionQueue connection, long stream, LocalOutput output, long largeBytes, long nowNanos) {
        super(output, fetch.block().sizeBytes(), fetch.block().sizeBytes() >= largeBytes);
        this.fetch = fetch;
        this.firstPartition = fetch.block().firstPartition();
        this.endPartition = fetch.block().endPartition();
        this.connection = connection;
        this.stream = stream;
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

    public boolean isOlderThanOverdue(long nowNanos) {
        return nowNanos - arrivedNanos > Deadlines.OVERDUE_NANOS;
    }

    public long remainingBytes() {
        return Math.max(0, sizeBytes - sentBytes);
    }

    public long tier() {
        return basis == Steering.Basis.DEFAULT ? 0 : rank >>> StandingPlans.TIER_SHIFT;
    }

    public Block block() {
        return fetch.block();
    }
}
