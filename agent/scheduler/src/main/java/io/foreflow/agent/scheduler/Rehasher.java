package io.foreflow.agent.scheduler;

/**
 * What a host can do about a bad path with no controller: give a fetch a new hash when the network has held it far below
 * the rate that the host's other cross-rack fetches get.
 */
final class Rehasher {
    static final long WINDOW_NANOS = 250_000_000;

    private static final double SLOW_SHARE = 0.5;
    private static final double SMOOTHING = 0.05;

    private double usualBytesPerSecond;

    /** Takes a running cross-rack read's rate into account, and says whether to rehash it. */
    boolean isSlow(Read read, long nowNanos) {
        if (nowNanos - read.markNanos < WINDOW_NANOS) {
            return false;
        }
        if (read.remainingBytes == read.markRemainingBytes && nowNanos - read.markNanos < 4 * WINDOW_NANOS) {
            // Its progress may only be late in coming.
            return false;
        }
        return measure(read, nowNanos) < SLOW_SHARE * usualBytesPerSecond && read.held;
    }

    double measure(Read read, long nowNanos) {
        double rate = (double) (read.markRemainingBytes - read.remainingBytes)
                * 1e9
                / (double) Math.max(1, nowNanos - read.markNanos);
        double weight = SMOOTHING * Math.min(1, (double) (nowNanos - read.markNanos) / WINDOW_NANOS);
        usualBytesPerSecond += weight * (rate - usualBytesPerSecond);
        read.markNanos = nowNanos;
        read.markRemainingBytes = read.remainingBytes;
        return rate;
    }
}
