package io.foreflow.scheduler;

import java.util.Optional;

/**
 * Learns how one disk's throughput depends on its number of streams. Only time in which some stream was waiting for the
 * disk counts as a sample, so streams that the network holds back cannot pass for a slow disk.
 *
 * <p>Two numbers come out. The {@link #width} is how many flowing streams it takes to get the whole rate. The {@link
 * #limit} is how many may be open before the rate falls. A higher limit is tried only while every open stream is held
 * back and others wait, which is when the disk has time to spare for an experiment.
 */
final class DiskProfile {
    private static final int LIMIT_MAX = 64;
    /** A first guess that suits most spinning disks. Measurement moves it either way. */
    private static final int FIRST_LIMIT = 4;

    private static final long SAMPLE_NANOS = 250_000_000;
    private static final double SMOOTHING = 0.3;
    /** A sample this many times off its level's rate means that the disk has changed, not the knee. */
    private static final double CHANGE_FACTOR = 1.5;

    private static final double WIDENING_GAIN = 1.3;
    /** Of the best rate with fewer streams. Block sizes alone move the rate, so the first guess needs more to fall. */
    private static final double COLLAPSE_SHARE = 0.87;

    private static final double FIRST_LIMIT_COLLAPSE_SHARE = 0.7;
    private static final long UNMEASURED_PATIENCE_NANOS = 2_000_000_000L;
    private static final long FIRST_RETRY_NANOS = 5_000_000_000L;
    private static final long RETRY_MAX_NANOS = 3_600_000_000_000L;
    /** No disk that seeks ends small reads this often. */
    private static final long SEEKLESS_READ_NANOS = 500_000;

    private static final int SMALL_READS_PER_SAMPLE = 64;
    private static final int SEEKLESS_LIMIT = 32;

    private final boolean told;
    /** Bytes a second by number of streams; 0 where unknown. */
    private final double[] rates = new double[LIMIT_MAX + 1];

    private final long[] sampleBytes = new long[LIMIT_MAX + 1];
    private final long[] sampleNanos = new long[LIMIT_MAX + 1];
    private double bestRate;
    private int limit;
    private int width = 1;
    private boolean widthKnown;
    private long starvedNanos;
    private long retryNanos = FIRST_RETRY_NANOS;
    /** Time spent with spare capacity that must still pass before a higher limit is tried again. */
    private long penaltyNanos;

    private int smallReads;
    private long smallNanos;
    private boolean seekless;

    DiskProfile(Optional<Integer> toldLimit) {
        told = toldLimit.isPresent();
        limit = toldLimit.orElse(FIRST_LIMIT);
    }

    int limit(boolean forLargeRead) {
        return seekless && !forLargeRead && !told ? Math.max(limit, SEEKLESS_LIMIT) : limit;
    }

    int width() {
        return width;
    }

    /** Until it is, streams must share the disk freely, or there is nothing to compare. */
    boolean isWidthKnown() {
        return widthKnown;
    }

    /** How many flowing streams to keep open: one more than it takes, so that the disk never waits for a request. */
    int flowingTarget() {
        return widthKnown || rates[width] > 0 ? width + 1 : width;
    }

    /** 0 until measured. */
    double bytesPerSecond() {
        return bestRate;
    }

    /** The disk gave all that it could to this many large streams. */
    void saturated(int streams, long bytes, long nanos) {
        if (streams > LIMIT_MAX) {
            return;
        }
        sampleBytes[streams] += bytes;
        sampleNanos[streams] += nanos;
        if (sampleNanos[streams] >= SAMPLE_NANOS) {
            double rate = sampleBytes[streams] * 1e9 / (double) sampleNanos[streams];
            sampleBytes[streams] = 0;
            sampleNanos[streams] = 0;
            if (rate > 0) {
                learn(streams, rate);
            }
        }
    }

    /** The gate was full and reads were waiting, yet the network held back every stream. */
    void starved(long nanos) {
        starvedNanos += nanos;
        if (told || limit == LIMIT_MAX) {
            return;
        }
        long patienceNanos = rates[limit] > 0 ? SAMPLE_NANOS : UNMEASURED_PATIENCE_NANOS;
        if (starvedNanos >= patienceNanos + penaltyNanos) {
            starvedNanos = 0;
            limit = Math.min(LIMIT_MAX, limit + Math.max(1, limit / 4));
        }
    }

    void busyWithSmallReads(int reads, long nanos) {
        smallReads += reads;
        smallNanos += nanos;
        if (smallReads >= SMALL_READS_PER_SAMPLE) {
            seekless = smallNanos / smallReads < SEEKLESS_READ_NANOS;
            smallReads = 0;
            smallNanos = 0;
        }
    }

    private void learn(int streams, double rate) {
        double known = rates[streams];
        if (known > 0 && (rate > known * CHANGE_FACTOR || rate < known / CHANGE_FACTOR)) {
            double factor = Math.sqrt(rate / known);
            for (int level = 1; level <= LIMIT_MAX; level++) {
                rates[level] *= factor;
            }
        } else {
            rates[streams] = known == 0 ? rate : known + SMOOTHING * (rate - known);
            judgeWidth(streams);
            judgeLimit(streams);
        }
        bestRate = bestUpTo(LIMIT_MAX);
    }

    private void judgeWidth(int streams) {
        if (widthKnown || streams <= width) {
            return;
        }
        if (rates[width] > 0 && rates[streams] > WIDENING_GAIN * rates[width]) {
            width = Math.min(LIMIT_MAX - 1, streams);
            limit = told ? limit : Math.min(LIMIT_MAX, Math.max(limit, width + 2));
        } else {
            widthKnown = true;
        }
    }

    private void judgeLimit(int streams) {
        double share = streams > FIRST_LIMIT ? COLLAPSE_SHARE : FIRST_LIMIT_COLLAPSE_SHARE;
        if (rates[streams] >= share * bestUpTo(streams - 1)) {
            return;
        }
        rates[streams] = 0;
        if (!told && streams <= limit) {
            limit = streams - 1;
            while (limit > FIRST_LIMIT && rates[limit] == 0) {
                limit--;
            }
            starvedNanos = 0;
            penaltyNanos = streams > FIRST_LIMIT ? 4 * retryNanos : retryNanos;
            retryNanos = Math.min(RETRY_MAX_NANOS, 4 * retryNanos);
        }
    }

    private double bestUpTo(int streams) {
        double best = 0;
        for (int level = 1; level <= streams; level++) {
            best = Math.max(best, rates[level]);
        }
        return best;
    }
}
