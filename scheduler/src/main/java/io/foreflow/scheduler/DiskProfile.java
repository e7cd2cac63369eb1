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
    /** A poor sample is far likelier than a flattering one, so the rate starts as the best of a few. */
    private static final int FIRST_SAMPLES = 3;

    static final long SAMPLE_NANOS = 250_000_000;
    private static final double COMMON_SMOOTHING = 0.2;
    private static final double OWN_SMOOTHING = 0.05;
    /** Beyond the busy limit, a fall is blamed on the number of streams. */
    private static final double DOUBTFUL_SMOOTHING = 0.5;
    /** Two samples in a row this many times off mean that the disk has changed, not the knee. */
    private static final double CHANGE_FACTOR = 1.5;

    /** One more stream is worth having if it adds this part of what each of the others gives. */
    private static final double WIDENING_GAIN = 0.4;
    /** Of the best rate with fewer streams. Block sizes alone move the rate, so the first guess needs more to fall. */
    private static final double COLLAPSE_SHARE = 0.87;

    private static final double FIRST_LIMIT_COLLAPSE_SHARE = 0.7;
    /** A disk that gives this part of its rate while the network holds it back has not collapsed. */
    private static final double HARMLESS_SHARE = 0.8;
    /** Nor has one that gives this many times more than it ever did while held back. */
    private static final double RECORD_FACTOR = 1.1;

    private static final int UNSEEN = Integer.MAX_VALUE;
    private static final long PATIENCE_NANOS = 1_000_000_000L;
    private static final long FIRST_RETRY_NANOS = 15_000_000_000L;
    private static final long RETRY_MAX_NANOS = 3_600_000_000_000L;
    /** No disk that seeks ends small reads this often. */
    private static final long SEEKLESS_READ_NANOS = 500_000;

    private static final int SMALL_READS_PER_SAMPLE = 64;
    private static final int SEEKLESS_LIMIT = 128;

    private final boolean told;
    /** Bytes a second by number of streams; 0 where unknown. */
    private final double[] rates = new double[LIMIT_MAX + 1];

    private final long[] sampleBytes = new long[LIMIT_MAX + 1];
    private final long[] sampleNanos = new long[LIMIT_MAX + 1];
    private double usualRate;
    /** The most that it has given while held back. Behind a slow link that is all there is to go by. */
    private double floorRate;

    private int limit;
    private int width = 1;
    private boolean widthKnown;
    private long starvedNanos;
    /** How long the disk must have starved before it tries again what made it collapse. */
    private long retryNanos;
    /** The most streams seen to do no harm, and the fewest seen to. */
    private int harmless;

    private int collapsedAt = UNSEEN;
    private int surprisedAt;
    /** A bit for each number of streams whose last sample was poor. */
    private int suspects;
    /** Every number of streams up to this has been measured, so that there is something to compare the next with. */
    private int climbed = 1;

    private int samples;

    private int smallReads;
    private long smallNanos;
    private boolean seekless;

    DiskProfile(Optional<Integer> toldLimit) {
        told = toldLimit.isPresent();
        limit = toldLimit.orElse(FIRST_LIMIT);
    }

    /** The limit while some stream is flowing. The disk has nothing to spare then, so it takes no chances. */
    int busyLimit() {
        return told ? limit : Math.min(Math.min(limit, climbed + 1), Math.max(FIRST_LIMIT, width + 2));
    }

    int limit(boolean forLargeRead) {
        if (forLargeRead) {
            return limit;
        }
        return seekless && !told ? Math.max(limit, SEEKLESS_LIMIT) : busyLimit();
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

    /** Whether a sample with this many streams could change a decision, and so should be taken promptly. */
    boolean isCurious(int streams) {
        return !widthKnown || streams > harmless || streams >= limit;
    }

    /** 0 until measured. */
    double bytesPerSecond() {
        return samples < FIRST_SAMPLES ? 0 : Math.max(usualRate, floorRate);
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

    /** The disk gave this rate while the network held back every stream, so it can give at least that. */
    void gave(int streams, double rate) {
        boolean record = rate > RECORD_FACTOR * floorRate;
        floorRate += rate > floorRate ? DOUBTFUL_SMOOTHING * (rate - floorRate) : 0;
        if (record || rate >= HARMLESS_SHARE * Math.max(usualRate, floorRate)) {
            harmless = Math.max(harmless, Math.min(streams, limit));
        }
    }

    /** The gate was full and reads were waiting, yet the network held back every stream. */
    void starved(long nanos) {
        starvedNanos += nanos;
        boolean retry = limit + 1 >= collapsedAt;
        if (!told
                && limit <= Math.max(harmless, FIRST_LIMIT)
                && starvedNanos >= (retry ? retryNanos : PATIENCE_NANOS)) {
            starvedNanos = 0;
            collapsedAt = retry ? UNSEEN : collapsedAt;
            limit = Math.min(
                    Math.min(LIMIT_MAX, collapsedAt - 1), limit + (retryNanos == 0 ? Math.max(1, limit / 4) : 1));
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
        boolean surprise = known > 0 && (rate > known * CHANGE_FACTOR || rate < known / CHANGE_FACTOR);
        if (known > 0 && streams > Math.max(FIRST_LIMIT, width + 2)) {
            rates[streams] += DOUBTFUL_SMOOTHING * (rate - known);
        } else if (known > 0) {
            // Most of any change is the disk's or the blocks', and so holds for every number of streams.
            boolean changed = surprise && surprisedAt == streams;
            double factor = changed ? rate / known : 1 + COMMON_SMOOTHING * (rate / known - 1);
            for (int level = 1; level <= LIMIT_MAX; level++) {
                rates[level] *= factor;
            }
            rates[streams] += OWN_SMOOTHING * (rate - rates[streams]);
        } else {
            rates[streams] = rate;
        }
        surprisedAt = surprise ? streams : 0;
        judgeWidth(streams);
        judgeLimit();
        if (rates[streams] > 0) {
            suspects &= streams > FIRST_LIMIT ? -1 : ~(1 << streams);
            climbed += streams == climbed + 1 ? 1 : 0;
            usualRate = ++samples <= FIRST_SAMPLES
                    ? Math.max(usualRate, rate)
                    : usualRate + COMMON_SMOOTHING * (rate - usualRate);
            floorRate = samples > FIRST_SAMPLES ? Math.min(floorRate, usualRate) : floorRate;
        }
    }

    private void judgeWidth(int streams) {
        if (widthKnown || streams <= width) {
            return;
        }
        if (rates[width] > 0 && rates[streams] > (1 + WIDENING_GAIN / width) * rates[width]) {
            width = Math.min(LIMIT_MAX - 1, streams);
            limit = told ? limit : Math.min(LIMIT_MAX, Math.max(limit, width + 2));
        } else {
            widthKnown = true;
        }
    }

    private void judgeLimit() {
        double bestRate = 0;
        for (int level = 1; level <= LIMIT_MAX; level++) {
            double share = level > FIRST_LIMIT ? COLLAPSE_SHARE : FIRST_LIMIT_COLLAPSE_SHARE;
            if (rates[level] >= share * (level > 1 ? Math.max(bestRate, floorRate) : 0)) {
                bestRate = Math.max(bestRate, rates[level]);
                harmless = rates[level] > 0 ? Math.max(harmless, level) : harmless;
            } else if (rates[level] > 0) {
                rates[level] = 0;
                // A busy machine can spoil one sample.
                if (level > FIRST_LIMIT || (suspects & 1 << level) != 0) {
                    collapsed(level);
                }
                suspects |= level > FIRST_LIMIT ? 0 : 1 << level;
            }
        }
    }

    private void collapsed(int streams) {
        if (!told && streams <= limit) {
            collapsedAt = streams;
            harmless = Math.min(harmless, streams - 1);
            limit = Math.min(streams - 1, Math.max(harmless, FIRST_LIMIT));
            starvedNanos = 0;
            retryNanos = Math.min(RETRY_MAX_NANOS, Math.max(FIRST_RETRY_NANOS, 4 * retryNanos));
        }
    }
}
