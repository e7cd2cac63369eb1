package io.foreflow.hook.gate;

import org.jspecify.annotations.Nullable;

/** Notices that the whole JVM has stood still, as it does to collect garbage, from a gap in one thread's beats. Any thread may ask. */
final class Pauses {
    private final long periodNanos;
    private volatile @Nullable Long beatNanos;
    private volatile @Nullable Long wokeNanos;

    Pauses(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    void beat(long nowNanos) {
        if (hasMissedABeat(nowNanos)) {
            wokeNanos = nowNanos;
        }
        beatNanos = nowNanos;
    }

    /** Whether a pause has ended within the last period. The thread that asks may have woken before the one that beats. */
    boolean isWaking(long nowNanos) {
        if (hasMissedABeat(nowNanos)) {
            return true;
        }
        Long woke = wokeNanos;
        return woke != null && nowNanos - woke < periodNanos;
    }

    private boolean hasMissedABeat(long nowNanos) {
        Long beat = beatNanos;
        return beat != null && nowNanos - beat > 2 * periodNanos;
    }
}
