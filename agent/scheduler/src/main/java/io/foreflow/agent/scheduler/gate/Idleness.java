package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.disk.DiskProfile;
import java.util.function.LongSupplier;

/** Tells whether a disk has really had little to do, whatever has taken its places. Such a disk keeps no fetch waiting. */
final class Idleness {
    private static final long IDLE_NANOS = 2_000_000_000L;

    /** Even a disk with too many streams gives this part of its rate, so one that does less loses nothing by more. */
    static final double COLLAPSED_SHARE = 0.25;

    /** At its slowest, a disk that works seeks for each page. */
    private static final double SLOWEST_NANOS_PER_BYTE = 16e6 / 4096;

    private final DiskProfile profile;
    private final LongSupplier deviceBytes;
    private final boolean readsAhead;
    private long lookedNanos;
    private long lookedDeviceBytes;
    private long idleNanos;
    private boolean isAwaited;
    private long awaitedSinceNanos;

    // Since the last look.
    private long awaitedNanos;
    private long sentBytes;

    /**
     * @param deviceBytes how much the device has ever moved, for any program, or 0 if that is not known
     * @param readsAhead if not, nothing could save the disk from slow readers that all speed up, so it is idle only if it reads nothing
     */
    Idleness(DiskProfile profile, LongSupplier deviceBytes, boolean readsAhead) {
        this.readsAhead = readsAhead;
        this.profile = profile;
        this.deviceBytes = deviceBytes;
    }

    /** From now on some load or stream seems to wait for the disk, or none does. */
    void awaited(boolean awaited, long nowNanos) {
        awaitedNanos += isAwaited ? nowNanos - awaitedSinceNanos : 0;
        awaitedSinceNanos = nowNanos;
        isAwaited = awaited;
    }

    void sent(long bytes) {
        sentBytes += bytes;
    }

    /** Call it about once a second. Only time in which fetches wait counts, so a new crowd finds the gate as it should be. */
    void look(boolean haveFetchesWaited, boolean isLoading, long nowNanos) {
        awaited(isAwaited, nowNanos);
        long allBytes = haveFetchesWaited ? deviceBytes.getAsLong() : 0;
        boolean isCounted = lookedDeviceBytes > 0 && allBytes >= lookedDeviceBytes;
        long bytes = isCounted ? allBytes - lookedDeviceBytes : sentBytes;
        // Streams that move while the device does not are cached. If none moves, it may be hung.
        double mostNanos =
                sentBytes > 0 && !isLoading ? SLOWEST_NANOS_PER_BYTE * (double) bytes : Double.POSITIVE_INFINITY;
        double busyNanos = Math.max(Math.min((double) awaitedNanos, mostNanos), profile.nanosFor(bytes, 0));
        long nanos = nowNanos - lookedNanos;
        idleNanos = haveFetchesWaited
                        && (readsAhead || (isCounted && bytes == 0))
                        && busyNanos < COLLAPSED_SHARE * (double) nanos
                ? idleNanos + Math.min(nanos, IDLE_NANOS / 2)
                : 0;
        lookedNanos = nowNanos;
        lookedDeviceBytes = allBytes;
        awaitedNanos = 0;
        sentBytes = 0;
    }

    boolean isIdle() {
        return idleNanos >= IDLE_NANOS;
    }
}
