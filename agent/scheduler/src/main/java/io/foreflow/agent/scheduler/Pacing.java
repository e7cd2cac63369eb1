package io.foreflow.agent.scheduler;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives each of a disk's open fetches its rank and class, which may be those of a fetch that it keeps waiting. */
final class Pacing {
    private static final long OVERDUE_RANK = -1;

    private static final Comparator<DiskStream> BY_EFFECTIVE_RANK =
            (one, other) -> Long.compare(one.effectiveRank, other.effectiveRank);

    private final List<DiskStream> running;
    private final Stalls stalls;
    private final DiskGate.Valve valve;

    /** @param running the gate's own list, which this keeps in order of urgency */
    Pacing(List<DiskStream> running, Stalls stalls, DiskGate.Valve valve) {
        this.running = running;
        this.stalls = stalls;
        this.valve = valve;
    }

    /** @param blocked the waiter that is next, if the disk has no place for it */
    void update(@Nullable Read blocked, long nowNanos) {
        for (int i = 0; i < running.size(); i++) {
            running.get(i).effectiveRank = rankOf(running.get(i));
            if (running.get(i) instanceof Read read) {
                read.effectivePriority = stalls.isSuspect(read) ? 0 : priorityOf(read, nowNanos);
            }
        }
        if (blocked != null) {
            makeWayFor(blocked, nowNanos);
        }
        // Stable, so that of equals the one that is flowing keeps the disk.
        running.sort(BY_EFFECTIVE_RANK);
        for (int i = 0; i < running.size(); i++) {
            if (running.get(i) instanceof Read read) {
                valve.adjust(read);
            }
        }
    }

    /** Lends a waiter's urgency to the fetch in its way that is nearest its end. Starved streams would lock the disk. */
    private void makeWayFor(Read blocked, long nowNanos) {
        Read nearest = null;
        for (int i = 0; i < running.size(); i++) {
            if (running.get(i) instanceof Read read
                    && read.effectiveRank > rankOf(blocked)
                    && (nearest == null || read.remainingBytes() < nearest.remainingBytes())) {
                nearest = read;
            }
        }
        if (nearest != null) {
            nearest.effectiveRank = rankOf(blocked);
            nearest.effectivePriority = Math.min(nearest.effectivePriority, priorityOf(blocked, nowNanos));
        }
    }

    static long rankOf(DiskStream stream) {
        return stream instanceof Read read && read.overdue ? OVERDUE_RANK : stream.rank;
    }

    /** Whatever has gone without payload for too long rises to the top class, as does what is in its way. */
    static int priorityOf(Read read, long nowNanos) {
        read.silent =
                read.connection.quietNanos(nowNanos) > Deadlines.SILENT_NANOS || read.connection.holdsOverdue(nowNanos);
        return read.overdue || read.silent ? 0 : read.priority;
    }
}
