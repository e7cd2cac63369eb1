package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.disk.DiskProfile;
import io.foreflow.agent.scheduler.fetch.Deadlines;
import io.foreflow.agent.scheduler.fetch.Read;

/**
 * Tells whether a disk has a reason to keep a fetch for over a minute: it has had over a minute's work, or it hangs. A slow
 * or stopped reader is none. journal/holds-of-a-minute.md has the figures.
 */
public final class Overload {
    /** Even a disk that collapses is soon through this much work. */
    private static final long LITTLE_NANOS = 5_000_000_000L;

    /** Over a minute, however the measurements have erred. */
    private static final double SWAMPED_NANOS = (1 + DiskProfile.NOISE) * Deadlines.HOLD_NANOS;

    /** A disk that had nothing to do may give nothing to a new read for so many looks. */
    private static final int WAKING_LOOKS = 2;

    /** A disk that has been slow for fewer may yet have had the time for its oldest fetches. */
    private static final int SLOW_LOOKS = 55;

    /** A disk that has given nothing for this long is not at work. */
    private static final long STILL_NANOS = 3_000_000_000L;

    private final DiskGate gate;
    private final long seekBytes;
    private final Arrears arrears = new Arrears();
    private double bestBytesPerSecond;
    private double workNanos;
    private boolean wasSwamped;
    private long swampedNanos;

    /** How many looks in a row have found something waiting for the disk. */
    private long awaitedLooks;

    /** How many have found it slow, though not overfull, since it last gave its best. */
    private int slowLooks;

    Overload(DiskGate gate, long seekBytes) {
        this.gate = gate;
        this.seekBytes = seekBytes;
    }

    /**
     * Call it about once a second.
     *
     * @param isOverfull more streams are open than it can bear, so a poor rate is not the disk's own
     */
    void look(boolean isOverfull, boolean isAwaited, long nowNanos) {
        double bytesPerSecond = gate.profile.uncrowdedBytesPerSecond();
        if ((1 + DiskProfile.NOISE) * bytesPerSecond >= bestBytesPerSecond) {
            bestBytesPerSecond = Math.max(bestBytesPerSecond, bytesPerSecond);
            slowLooks = 0;
        } else if (!isOverfull && ++slowLooks >= SLOW_LOOKS) {
            bestBytesPerSecond = bytesPerSecond;
        }
        workNanos = gate.queue.misses.nanos(this::leastNanosFor) + leastNanosFor(gate.queue.flowingBytes, 0);
        awaitedLooks = isAwaited ? awaitedLooks + 1 : 0;
        if (workNanos >= SWAMPED_NANOS) {
            wasSwamped = true;
            swampedNanos = nowNanos;
        }
        arrears.look(
                gate.queue.misses.bytes(seekBytes) + gate.queue.flowingBytes,
                gate.queue.misses.goneBytes(seekBytes) - gate.queue.flowingBytes,
                isAwaited && !isOverfull && !gate.hasGivenNothing(STILL_NANOS, nowNanos),
                nowNanos);
    }

    public boolean keeps(Read read, long nowNanos) {
        if (gate.hasGivenNothing(Deadlines.SILENT_NANOS, nowNanos) && awaitedLooks > WAKING_LOOKS) {
            // It would stop the server's thread, which other fetches share.
            return true;
        }
        boolean isSwamped = workNanos >= LITTLE_NANOS && wasSwamped && swampedNanos - read.arrivedNanos >= 0;
        return !read.connection.isStuck(nowNanos) && (isSwamped || arrears.isBehind(read.arrivedNanos, LITTLE_NANOS));
    }

    private double leastNanosFor(long bytes, long seeks) {
        return Math.min(
                gate.profile.nanosFor(bytes, seeks),
                1e9 * (double) (bytes + seeks * seekBytes) / Math.max(1, bestBytesPerSecond));
    }
}
