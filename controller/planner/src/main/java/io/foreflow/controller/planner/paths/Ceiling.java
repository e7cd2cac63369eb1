package io.foreflow.controller.planner.paths;

/**
 * The rate that one direction of a link has been seen not to get past. Bursts of TCP leave queues and drops on a sound link that is half
 * idle, and so pass for lost capacity. But its rate then varies from reading to reading, where a weak link's stands still.
 * journal/around-weak-uplinks.md has the trials.
 */
final class Ceiling {
    private static final long STEADY_NANOS = 2_000_000_000;
    private static final int STEADY_READINGS = 3;

    /** A link that carries this many times its ceiling has been repaired. */
    private static final double REPAIRED_FACTOR = 1.5;

    private double bytesPerSecond = Double.POSITIVE_INFINITY;

    private boolean hasReading;
    private long lastNanos;
    private long lastBytes;

    /** Of the latest readings in a row that had a queue, and about one rate. */
    private int steadyReadings;

    /** Of the latest in a row that each covered {@link #STEADY_NANOS} or more. */
    private long longReadings;

    private long steadySinceNanos;
    private double lowestRate;
    private double highestRate;

    /** Infinite unless one has been seen. */
    double bytesPerSecond() {
        return bytesPerSecond;
    }

    /** Whether it has had a queue and one rate for long enough, up to now. One reading will do only where all are long. */
    boolean isReachedNow() {
        return steadyReadings > (longReadings > 1 ? 0 : 1) && lastNanos - steadySinceNanos >= STEADY_NANOS;
    }

    void forget() {
        bytesPerSecond = Double.POSITIVE_INFINITY;
    }

    /** A switch repeats its last reading until it has another, and counts from 0 on another clock once it has started again. */
    void counted(long bytes, boolean isQueued, long sampledNanos) {
        long nanos = sampledNanos - lastNanos;
        if (!hasReading || nanos < 0 || bytes < lastBytes) {
            steadyReadings = 0;
        } else if (nanos > 0) {
            longReadings = nanos >= STEADY_NANOS ? longReadings + 1 : 0;
            carried((double) (bytes - lastBytes) * 1e9 / (double) nanos, isQueued, sampledNanos);
        }
        hasReading = true;
        lastNanos = sampledNanos;
        lastBytes = bytes;
    }

    private void carried(double rate, boolean isQueued, long sampledNanos) {
        if (rate > REPAIRED_FACTOR * bytesPerSecond) {
            forget();
        }
        if (steadyReadings == 0 || Links.areApart(rate, lowestRate) || Links.areApart(rate, highestRate)) {
            steadyReadings = 0;
            steadySinceNanos = lastNanos;
            lowestRate = highestRate = rate;
        }
        steadyReadings = isQueued ? steadyReadings + 1 : 0;
        lowestRate = Math.min(lowestRate, rate);
        highestRate = Math.max(highestRate, rate);
        if (steadyReadings >= STEADY_READINGS
                && sampledNanos - steadySinceNanos >= STEADY_NANOS
                && Links.areApart(highestRate, bytesPerSecond)) {
            bytesPerSecond = highestRate;
        }
    }
}
