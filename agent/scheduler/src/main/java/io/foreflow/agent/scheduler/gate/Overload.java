package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.disk.DiskStream;
import io.foreflow.agent.scheduler.fetch.Deadlines;
import io.foreflow.agent.scheduler.fetch.Read;
import java.util.List;

/**
 * Tells whether a disk has a reason to keep a fetch for over a minute. A slow or stopped reader is none. But a fetch that goes
 * without a turn may collapse the disk, and so make all others wait longer. journal/holds-of-a-minute.md has the figures.
 */
public final class Overload {
    /** Even a disk that collapses is soon through this much work. */
    private static final long LITTLE_NANOS = 5_000_000_000L;

    private final DiskGate gate;
    private final List<DiskStream> running;
    private double workNanos;
    private boolean isAnyHeldBack;
    private boolean wasSwamped;
    private long swampedNanos;

    /** @param running the gate's own list */
    Overload(DiskGate gate, List<DiskStream> running) {
        this.gate = gate;
        this.running = running;
    }

    /** Call it about once a second. */
    void look(long nowNanos) {
        workNanos = gate.queue.misses.nanos(gate.profile::nanosFor) + gate.profile.nanosFor(gate.queue.flowingBytes, 0);
        isAnyHeldBack = false;
        gate.forEachReleased(read -> isAnyHeldBack |= read.heldBack);
        if (workNanos >= Deadlines.HOLD_NANOS) {
            wasSwamped = true;
            swampedNanos = nowNanos;
        }
    }

    public boolean keeps(Read read, long nowNanos) {
        if (seemsHung(nowNanos)) {
            // It would stop the server's thread, which other fetches share.
            return true;
        } else if (read.connection.isStuck(nowNanos)) {
            return false;
        }
        return workNanos >= LITTLE_NANOS
                && ((wasSwamped && swampedNanos - read.arrivedNanos >= 0)
                        || otherReaders(read, nowNanos) >= gate.profile.limit());
    }

    private boolean seemsHung(long nowNanos) {
        return gate.hasGivenNothing(Deadlines.SILENT_NANOS, nowNanos)
                && (gate.loadingBytes() > 0 || (gate.isBusy() && !isAnyHeldBack));
    }

    /** The server reads one block at a time for each. */
    private long otherReaders(Read read, long nowNanos) {
        return running.stream()
                .filter(Read.class::isInstance)
                .map(stream -> ((Read) stream).connection)
                .filter(connection -> connection != read.connection && !connection.isStuck(nowNanos))
                .distinct()
                .count();
    }
}
