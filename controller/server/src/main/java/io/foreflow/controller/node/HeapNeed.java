package io.foreflow.controller.node;

import java.util.Arrays;

/**
 * How large a controller's heap should be. It never shrinks, and what a collection leaves includes the garbage that was made
 * meanwhile. So more than the hosts can explain counts only once it has lasted.
 */
final class HeapNeed {
    private static final long BYTES_PER_HOST = 1200 << 10;
    private static final int TIMES_LIVE = 3;
    private static final int LASTING_LOOKS = 20;

    private final long firstBytes;
    private final long[] recentBytes = new long[LASTING_LOOKS];
    private int latest;

    HeapNeed(long firstBytes) {
        this.firstBytes = firstBytes;
    }

    /** Call it once a second. */
    long look(int hosts, long afterCollectionBytes) {
        latest = (latest + 1) % LASTING_LOOKS;
        recentBytes[latest] = TIMES_LIVE * afterCollectionBytes;
        long explainedBytes = Math.min(recentBytes[latest], firstBytes + TIMES_LIVE * BYTES_PER_HOST * hosts);
        long lastingBytes = Arrays.stream(recentBytes).min().orElseThrow();
        return Math.max(firstBytes + hosts * BYTES_PER_HOST, Math.max(explainedBytes, lastingBytes));
    }

    /** Whether the last look would ask for more than this, if it lasted. */
    boolean mayExceed(long bytes) {
        return recentBytes[latest] > bytes;
    }
}
