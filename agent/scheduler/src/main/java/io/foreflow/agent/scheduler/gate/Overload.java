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

    /** A disk that had nothing to do may give nothing to a new read for so many looks. */
    private static final int WAKING_LOOKS = 2;

    /** What each look leaves of the best rate. Stopped readers and faults spoil measurements for a minute or more. */
    private static final double FADING = 0.995;

    /** A disk that has given nothing for this long is not at work. */
    private static final long STILL_NANOS = 3_000_000_000L;

    private final DiskGate gate;
    private final long seekBytes;
    private final Arrears arrears = new Arrears();

    /** The most that it has lately given to few streams, or was guessed to. */
    private double bestBytesPerSecond;

    /** The most that it has lately given to any number. */
    private double peakBytesPerSecond;

    /** How many looks in a row have found something waiting for the disk. */
    private long awaitedLooks;

    /** How much more it has lately given to loads than to streams. */
    private long loadsLeadBytes;

    Overload(DiskGate gate, long seekBytes) {
        this.gate = gate;
        this.seekBytes = seekBytes;
    }

    void loaded(long bytes) {
        loadsLeadBytes += bytes;
    }

    void streamed(long bytes) {
        loadsLeadBytes -= bytes;
    }

    /**
     * Call it about once a second.
     *
     * @param isOverfull more streams are open than it can bear
     */
    void look(boolean isOverfull, boolean isAwaited, long nowNanos) {
        // A crowd's poor rate is not the disk's own. But one that gets less than the loads seldom slows it by much.
        boolean isCrowded =
                isOverfull && (loadsLeadBytes <= 0 || 2 * gate.profile.bytesPerSecond() < peakBytesPerSecond);
        loadsLeadBytes /= 2;
        awaitedLooks = isAwaited ? awaitedLooks + 1 : 0;
        double kept = isCrowded ? 1 : FADING;
        bestBytesPerSecond = Math.max(kept * bestBytesPerSecond, gate.profile.uncrowdedBytesPerSecond());
        peakBytesPerSecond = Math.max(kept * peakBytesPerSecond, gate.profile.bytesPerSecond());
        long queuedBytes = gate.queue.misses.bytes(seekBytes) + gate.queue.flowingBytes;
        arrears.look(
                queuedBytes,
                gate.queue.servedBytes - gate.queue.flowingBytes,
                isAwaited && !isCrowded && !gate.hasGivenNothing(STILL_NANOS, nowNanos),
                mostBytesPerNano(queuedBytes),
                nowNanos);
    }

    public boolean keeps(Read read, long nowNanos) {
        if (gate.hasGivenNothing(Deadlines.SILENT_NANOS, nowNanos) && awaitedLooks > WAKING_LOOKS) {
            // It would stop the server's thread, which other fetches share.
            return true;
        }
        return !read.connection.isStuck(nowNanos) && arrears.isBehind(read.arrivedNanos, LITTLE_NANOS);
    }

    /** How fast it could get through its queue by its profile, however that has erred. Its seeks may be quicker than its reads. */
    private double mostBytesPerNano(long queuedBytes) {
        double nanos =
                gate.queue.misses.nanos(gate.profile::nanosFor) + gate.profile.nanosFor(gate.queue.flowingBytes, 0);
        return (1 + DiskProfile.NOISE) * Math.max(bestBytesPerSecond / 1e9, (double) queuedBytes / Math.max(1, nanos));
    }
}
