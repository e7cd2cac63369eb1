package io.foreflow.controller.raft.logic;

import io.foreflow.controller.raft.ReplicatedLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Whom a replica has heard from lately, and whether it keeps up with its leader. It counts ticks. Owned by the loop,
 * except where noted.
 */
final class Contact {
    /** A follower has caught up if it has applied all that its leader had committed this long ago. */
    private static final int LAG_MAX_TICKS = 10 * RaftTiming.TICKS_PER_TIMEOUT;

    private static final int UNREACHABLE_TICKS = 6 * RaftTiming.TICKS_PER_TIMEOUT;

    /** The leader's commit index, and when it was heard. */
    private record Mark(long index, long tick) {}

    private final ReplicaIncarnations incarnations;
    private final AtomicLongArray heardTicks;
    private final AtomicIntegerArray entryFormats;
    private final AtomicLong ticks = new AtomicLong();
    private @Nullable Mark awaited;
    private @Nullable Mark reached;

    Contact(ReplicaIncarnations incarnations) {
        this.incarnations = incarnations;
        heardTicks = new AtomicLongArray(incarnations.count());
        entryFormats = new AtomicIntegerArray(incarnations.count());
    }

    /** Safe from any thread. */
    void heard(int replica, int entryFormat) {
        heardTicks.set(replica, ticks.get());
        entryFormats.set(replica, entryFormat);
    }

    /** Safe from any thread. */
    int entryFormat() {
        return Math.max(1, incarnations.others().map(entryFormats::get).reduce(ReplicatedLog.ENTRY_FORMAT, Math::min));
    }

    void leaderHasCommitted(long index) {
        if (awaited == null) {
            awaited = new Mark(index, ticks.get());
        }
    }

    void tick(long appliedIndex) {
        ticks.incrementAndGet();
        if (awaited != null && appliedIndex >= awaited.index()) {
            reached = awaited;
            awaited = null;
        }
    }

    boolean hasCaughtUp() {
        return reached != null && ticks.get() - reached.tick() <= LAG_MAX_TICKS;
    }

    /** Only a leader can tell, since followers do not speak to each other. */
    List<Integer> unreachable() {
        return incarnations
                .others()
                .filter(peer -> ticks.get() - heardTicks.get(peer) > UNREACHABLE_TICKS)
                .boxed()
                .toList();
    }
}
