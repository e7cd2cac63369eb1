package io.foreflow.agent.measure;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * For how long a host's disks and network kept some reducer waiting while its agent only observed. It is the clock's time,
 * however many reducers waited at once, so it can be set against how long the jobs took.
 */
public final class ObservedWaits {
    /** A longer time with no fetch is taken to lie between jobs. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /**
     * What {@code /api/observed} answers.
     *
     * @param disks how many were waited for at once during {@code diskWaitS}: the average, rounded up. Older agents give
     *     the number that the host has
     * @param inUseS from the first fetch to the last, without the gaps of over a minute
     */
    public record Summary(
            long observedBytes, long encryptedBytes, int disks, double inUseS, double diskWaitS, double networkWaitS) {}

    private final int[] waiting = new int[Wait.values().length];
    private final long[] waitedNanos = new long[waiting.length];
    private final Int2IntOpenHashMap readersByDisk = new Int2IntOpenHashMap();
    private int awaitedDisks;
    /** The sum over the disks of the time that each was waited for. */
    private long awaitedDiskNanos;

    private boolean observing;
    private boolean everUsed;
    private long observedBytes;
    private long inUseNanos;
    private long changedNanos;

    public void setObserving(boolean now, long nowNanos) {
        advance(nowNanos);
        observing = now;
    }

    public Summary summarise(long encryptedBytes, int disks, long nowNanos) {
        if (isWaitedFor()) {
            advance(nowNanos);
        }
        long readingNanos = waitedNanos[Wait.READING.ordinal()];
        int atOnce = readingNanos == 0 ? 1 : (int) ((awaitedDiskNanos + readingNanos - 1) / readingNanos);
        return new Summary(
                observedBytes,
                encryptedBytes,
                Math.min(disks, atOnce),
                inUseNanos / 1e9,
                readingNanos / 1e9,
                waitedNanos[Wait.SENDING.ordinal()] / 1e9);
    }

    /** Bytes count only while their time does. */
    void fetched(long bytes) {
        observedBytes += observing ? bytes : 0;
    }

    /** One more reducer, or one fewer, waits for that, with its next block on that disk. */
    void change(Wait wait, int disk, int reducers, long nowNanos) {
        advance(nowNanos);
        everUsed = true;
        waiting[wait.ordinal()] += reducers;
        if (wait == Wait.READING) {
            int before = readersByDisk.addTo(disk, reducers);
            awaitedDisks += Integer.signum(before + reducers) - Integer.signum(before);
        }
    }

    private void advance(long nowNanos) {
        long passedNanos = nowNanos - changedNanos;
        changedNanos = nowNanos;
        if (observing && everUsed && passedNanos > 0) {
            inUseNanos += isWaitedFor() || passedNanos < IDLE_NANOS ? passedNanos : 0;
            awaitedDiskNanos += awaitedDisks * passedNanos;
            for (int wait = 0; wait < waiting.length; wait++) {
                waitedNanos[wait] += waiting[wait] > 0 ? passedNanos : 0;
            }
        }
    }

    private boolean isWaitedFor() {
        for (int reducers : waiting) {
            if (reducers > 0) {
                return true;
            }
        }
        return false;
    }
}
