package io.foreflow.agent.measure;

import java.util.concurrent.TimeUnit;

/** The longest of some kind of wait in about the last minute. */
public final class RecentLongest {
    /** A wait counts for one to two of these, so that no scrape misses it. */
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long sinceNanos;
    private long recentNanos;
    private long earlierNanos;

    public RecentLongest(long nowNanos) {
        sinceNanos = nowNanos;
    }

    /** Call it about once a second, or more often. */
    public void age(long nowNanos) {
        if (nowNanos - sinceNanos >= RECENT_NANOS) {
            sinceNanos = nowNanos;
            earlierNanos = recentNanos;
            recentNanos = 0;
        }
    }

    public void add(long waitNanos) {
        recentNanos = Math.max(recentNanos, waitNanos);
    }

    public long nanos() {
        return Math.max(recentNanos, earlierNanos);
    }
}
