package io.foreflow.agent.scheduler.disk;

import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.readahead.Runs;
import io.foreflow.common.model.Block;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how fast one disk gets through the reads that are queued with the kernel, and says how many may be. Nothing
 * can overtake those, so they are bounded in seconds, and the rest wait in the agent. journal/queue-in-seconds.md has the
 * figures.
 */
public final class KernelQueue {
    /** With less, tasks that read their own host's files get ahead of the runs, and pay a seek for each miss. */
    private static final double DEPTH_SECONDS = 1;

    private static final double RUN_SECONDS = 0.25;

    /** A load is made of whole blocks, so a block that would take longer is not loaded. */
    private static final double BLOCK_SECONDS = 2;

    /** So many seeks' worth of bytes keep any disk busy. */
    private static final int DEPTH_SEEKS_MAX = 256;

    /** A measurement fades to a third in this much of the disk's busy time. */
    private static final double MEMORY_SECONDS = 1;

    /** Until it is measured, a disk is taken to be slow. That costs a fast one a seek or two. */
    private static final int FIRST_SEEKS_PER_SECOND = 8;

    private final long seekBytes;

    /** How much the device has ever moved, for any program. */
    private final LongSupplier deviceBytes;

    private int inFlight;
    private long countedNanos;

    /** When the first of the latest reads ended, if none of those has needed the disk. */
    private long cachedSinceNanos;

    private boolean isCached;
    private long countedDeviceBytes;

    // Fading sums over the time in which reads were in flight.
    private double seconds;
    private double bytes;

    public KernelQueue(long seekBytes, LongSupplier deviceBytes) {
        this.seekBytes = Math.max(seekBytes, Runs.KERNEL_BYTES);
        this.deviceBytes = deviceBytes;
    }

    public void begun(long nowNanos) {
        if (inFlight++ == 0) {
            countedNanos = nowNanos;
            countedDeviceBytes = deviceBytes.getAsLong();
        }
    }

    /**
     * The disk is credited with what it has moved for other programs meanwhile. Judged by the agent's share alone, a busy
     * disk would seem slow, get a shorter queue, and give the agent a smaller share still.
     */
    public void ended(long sizeBytes, Load.Outcome outcome, long nowNanos) {
        inFlight--;
        cachedSinceNanos = isCached ? cachedSinceNanos : nowNanos;
        isCached = outcome != Load.Outcome.FROM_DISK;
        if (outcome == Load.Outcome.FROM_DISK) {
            double moreSeconds = (double) (nowNanos - countedNanos) / 1e9;
            double kept = Math.exp(-moreSeconds / MEMORY_SECONDS);
            long allBytes = deviceBytes.getAsLong();
            seconds = kept * seconds + moreSeconds;
            boolean isCounted = countedDeviceBytes > 0 && allBytes >= countedDeviceBytes;
            bytes = kept * bytes + (double) (isCounted ? allBytes - countedDeviceBytes : sizeBytes);
            countedNanos = nowNanos;
            countedDeviceBytes = allBytes;
        }
    }

    /** Whether the disk has given nothing to the reads that have ended in so long. */
    public boolean hasBeenCachedFor(long nanos, long nowNanos) {
        return isCached && nowNanos - cachedSinceNanos >= nanos;
    }

    public double bytesPerSecond() {
        return seconds > 0 ? bytes / seconds : (double) FIRST_SEEKS_PER_SECOND * seekBytes;
    }

    /** Whether another read may join so many. A short one takes a seek all the same. */
    public boolean hasRoom(int queuedReads, long queuedBytes) {
        return queuedReads == 0
                || Math.max(queuedBytes, (queuedReads - 1) * seekBytes)
                        < Math.min((double) DEPTH_SEEKS_MAX * seekBytes, DEPTH_SECONDS * bytesPerSecond());
    }

    public long runBytes() {
        return Math.max(Runs.KERNEL_BYTES, (long) (RUN_SECONDS * bytesPerSecond()));
    }

    public long blockMaxBytes() {
        return Math.max(seekBytes, (long) (BLOCK_SECONDS * bytesPerSecond()));
    }

    /** As much of the range's beginning as makes a run, or null if even its first block is too long. */
    public @Nullable Block cut(Block range) {
        int first = range.firstPartition();
        long runBytes = runBytes();
        int end = range.sizeBytes() <= runBytes ? range.endPartition() : first + 1;
        for (int step = Integer.highestOneBit(range.endPartition() - end); step > 0; step /= 2) {
            if (end + step < range.endPartition() && range.output().sizeBytes(first, end + step) <= runBytes) {
                end += step;
            }
        }
        Block run = new Block(range.output(), first, end);
        return run.sizeBytes() <= blockMaxBytes() ? run : null;
    }
}
