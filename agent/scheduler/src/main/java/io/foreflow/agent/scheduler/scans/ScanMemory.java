package io.foreflow.agent.scheduler.scans;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.function.LongSupplier;

/** Decides how much of a host's page cache its tables may take: ahead of their readers, and behind them. */
public final class ScanMemory {
    private static final double AHEAD_SHARE = 0.25;

    /** Shuffles that fill this much of the cache would be pushed out by the tables that stream through it. */
    private static final double CROWDED_SHARE = 0.25;

    /** Footers, narrow columns and small tables take little room, and are what is read again most. */
    private static final long DROPPED_BYTES_MIN = 4 << 20;

    private static final int DROPS_MAX = 16_384;

    private final LongSupplier spareBytes;
    private final LongSupplier unsentShuffleBytes;

    /** The sizes of the latest drops, by the hash of their scan's file and start, as far back as the cache would have held them. */
    private final Int2LongLinkedOpenHashMap drops = new Int2LongLinkedOpenHashMap();

    private long droppedBytes;

    /** Of the runs that have been begun, and that their readers have yet to pass. */
    long aheadBytes;

    public ScanMemory(LongSupplier spareBytes, LongSupplier unsentShuffleBytes) {
        this.spareBytes = spareBytes;
        this.unsentShuffleBytes = unsentShuffleBytes;
    }

    /** Whether so much of a table, which has just been read or written, should make room for shuffles. Those are sure to be read. */
    public boolean mustMakeRoom(long bytes) {
        return bytes >= DROPPED_BYTES_MIN
                && (double) unsentShuffleBytes.getAsLong() > CROWDED_SHARE * (double) spareBytes.getAsLong();
    }

    long freeBytes() {
        return (long) (AHEAD_SHARE * (double) spareBytes.getAsLong()) - aheadBytes;
    }

    /** Whether this scan would have found its pages, had they not been dropped. */
    boolean wasDroppedInVain(Scan scan) {
        return drops.containsKey(keyOf(scan));
    }

    void dropped(Run run) {
        drops.addTo(keyOf(run.scan), run.sizeBytes());
        droppedBytes += run.sizeBytes();
        while (!drops.isEmpty() && (droppedBytes > spareBytes.getAsLong() || drops.size() > DROPS_MAX)) {
            droppedBytes -= drops.removeFirstLong();
        }
    }

    private static int keyOf(Scan scan) {
        return 31 * Long.hashCode(scan.start / DROPPED_BYTES_MIN) + 8191 * scan.file.hashCode();
    }
}
