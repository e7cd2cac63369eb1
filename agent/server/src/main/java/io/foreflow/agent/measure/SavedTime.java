package io.foreflow.agent.measure;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how much longer this host's work would have taken without long reads, from the seeks that they spared its disks.
 * journal/what-was-saved.md sets that against unmanaged runs. The event loop owns it.
 */
public final class SavedTime {
    public static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A hard disk's usual 150 a second. */
    private static final double SEEK_S = 1 / 150.0;

    private Devices.@Nullable Reading last;
    private long lastNanos;
    private long lastWastedBytes;
    private double periodSeeks;
    private long periodBytes;
    private long creditedBytes;
    private double seconds;

    /** The agent has had a disk read this in one run, for readers that take so much at a time. */
    public void readInOneRun(long bytes, long blockBytes) {
        if (last != null) {
            // Linux's own reads grow from one block to its read-ahead, as long as readers happen to follow each other.
            double limitBytes = (double) last.readAheadBytes();
            double plainReadBytes =
                    Math.sqrt(Math.min(limitBytes, (double) Math.max(Devices.PAGE_BYTES, blockBytes)) * limitBytes);
            periodSeeks += Math.max(0, (double) bytes / plainReadBytes - 1);
            periodBytes += bytes;
        }
    }

    /** {@code wastedBytes} is all that has ever been read ahead and given up unused, which saved nothing after all. */
    public void endPeriod(Devices.Reading now, long wastedBytes, long nowNanos) {
        if (last != null && periodSeeks > 0 && !now.byDevice().isEmpty()) {
            List<DeviceCounts> disks = now.since(last);
            // A part of a run may have been cached.
            double fromDiskShare = Math.min(
                    1, disks.stream().mapToDouble(DeviceCounts::readBytes).sum() / (double) periodBytes);
            double seekingS = periodSeeks * fromDiskShare * SEEK_S / disks.size();
            double idleS = (nowNanos - lastNanos) / 1e9
                    - disks.stream()
                            .mapToDouble(DeviceCounts::workingS)
                            .average()
                            .orElseThrow();
            // Seeks that fit into the disks' idle time delay little.
            seconds += seekingS * seekingS / (seekingS + Math.max(1e-3, idleS));
            creditedBytes += periodBytes;
        }
        long takenBackBytes = Math.min(creditedBytes, wastedBytes - lastWastedBytes);
        if (takenBackBytes > 0) {
            seconds -= seconds * (double) takenBackBytes / (double) creditedBytes;
            creditedBytes -= takenBackBytes;
        }
        last = now;
        lastNanos = nowNanos;
        lastWastedBytes = wastedBytes;
        periodSeeks = 0;
        periodBytes = 0;
    }

    /** Since the agent started. */
    public double seconds() {
        return seconds;
    }
}
