package io.foreflow.agent.measure;

import io.foreflow.agent.scheduler.disk.DiskProfile;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how much longer this host's work would have taken without long reads, from the seeks that they spared its disks.
 * journal/what-was-saved.md sets that against unmanaged runs. The event loop owns it.
 */
public final class SavedTime {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double SEEK_S = 1.0 / DiskProfile.USUAL_SEEKS_PER_SECOND;
    /** No disk that seeks gives this much. */
    private static final double FLASH_BYTES_PER_SECOND = 400e6;

    /** Null while nothing is being loaded, when the disks are not looked at. */
    private Devices.@Nullable Reading last;

    private double readAheadBytes = Double.POSITIVE_INFINITY;
    private long lastNanos;
    private long lastBusyNanos;
    private long lastWastedBytes;
    private double periodSeeks;
    private long periodBytes;
    private long creditedBytes;
    private double seconds;
    private boolean hasLooked;
    private boolean hasUncountedDisks;

    /** The agent has had a disk read so much in one run, for readers that take {@code blockBytes} at a time. */
    public void readInOneRun(long bytes, long blockBytes) {
        if (bytes > 0) {
            // Linux's own reads grow from one block to its read-ahead, as long as readers happen to follow each other.
            double leastBytes = Math.min(readAheadBytes, (double) Math.max(Devices.PAGE_BYTES, blockBytes));
            periodSeeks += Math.max(0, (double) bytes / Math.sqrt(leastBytes * readAheadBytes) - 1);
            periodBytes += bytes;
        }
    }

    boolean wantsReading(long nowNanos) {
        boolean isDue = nowNanos - lastNanos >= PERIOD_NANOS;
        // A directory may yet get another mount.
        return last == null ? periodBytes > 0 || !hasLooked || (hasUncountedDisks && isDue) : isDue;
    }

    /** @param busyNanos for how long loads have ever waited, summed over the disks */
    void endPeriod(Devices.Reading now, long busyNanos, long nowNanos) {
        if (last != null && periodSeeks > 0 && !now.byDevice().isEmpty()) {
            List<DeviceCounts> disks = now.since(last);
            double workingS = disks.stream().mapToDouble(DeviceCounts::workingS).sum();
            // Linux can count a throttled disk as idle while reads wait for it.
            double busyS = Math.max(workingS, (busyNanos - lastBusyNanos) / 1e9);
            boolean isThrottled = busyS - workingS
                    > SEEK_S
                            / 2
                            * disks.stream().mapToDouble(DeviceCounts::reads).sum();
            // Tables may lie on other disks, of whose idle time nothing is known.
            double soughtBytes = disks.stream()
                    .filter(disk -> isThrottled || maySeek(disk))
                    .mapToDouble(DeviceCounts::readBytes)
                    .sum();
            double seekingS = periodSeeks * Math.min(1, soughtBytes / (double) periodBytes) * SEEK_S / disks.size();
            double idleS = (nowNanos - lastNanos) / 1e9 - busyS / disks.size();
            // Seeks that fit into the disks' idle time delay little.
            seconds += seekingS * seekingS / (seekingS + Math.max(1e-3, idleS));
            creditedBytes += periodBytes;
        }
        last = periodBytes > 0 ? now : null;
        hasLooked = true;
        hasUncountedDisks = !now.uncounted().isEmpty();
        lastNanos = nowNanos;
        lastBusyNanos = busyNanos;
        readAheadBytes = (double) now.readAheadBytes();
        periodSeeks = 0;
        periodBytes = 0;
    }

    private static boolean maySeek(DeviceCounts disk) {
        return (double) (disk.readBytes() + disk.writtenBytes()) < FLASH_BYTES_PER_SECOND * disk.workingS();
    }

    /** {@code wastedBytes} is all that has ever been read ahead and given up unused, which saved nothing after all. */
    public void takeBack(long wastedBytes) {
        long takenBackBytes = Math.min(creditedBytes, wastedBytes - lastWastedBytes);
        if (takenBackBytes > 0) {
            seconds -= seconds * (double) takenBackBytes / (double) creditedBytes;
            creditedBytes -= takenBackBytes;
        }
        lastWastedBytes = wastedBytes;
    }

    /** Whether {@link #seconds} leaves out directories whose reads no device counts. */
    public boolean hasUncountedDisks() {
        return hasUncountedDisks;
    }

    /** Since the agent started. */
    public double seconds() {
        return seconds;
    }
}
