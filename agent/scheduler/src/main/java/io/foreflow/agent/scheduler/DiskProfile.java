package io.foreflow.agent.scheduler;

import java.util.Optional;

/**
 * Learns how one disk's throughput depends on its number of streams. Only time in which some stream was waiting for the
 * disk counts as a sample, so streams that the network holds back cannot pass for a slow disk.
 *
 * <p>Two numbers come out. The {@link #width} is how many flowing streams it takes to get the whole rate. The {@link
 * #limit} is how many may be open before the rate falls. A higher limit is tried only while reads wait
 * and the disk is not what sets the pace, which is when it has time to spare for an experiment.
 */
final class DiskProfile {
    private static final int LIMIT_MAX = 8192;
    /** More streams than this are measured as one level. */
    private static final int LEVEL_MAX = 64;
    /** A first guess that suits most spinning disks. Measurement moves it either way. */
    private static final int FIRST_LIMIT = 4;
    /** A poor sample is far likelier than a flattering one, so the rate starts as the best of a few. */
    private static final int FIRST_SAMPLES = 3;

    /** No spinning disk takes more streams than this unharmed. */
    private static final int ROOMY_STREAMS = 16;
    /** A disk that has not given this part of its host's link may well be a starved spinning one. */
    private static final double KNOWN_FAST_SHARE = 0.4;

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
    /** A disk that gives this part of its rate has not collapsed. */
    private static final double HARMLESS_SHARE = 0.8;
    /** Nor has one that gives this many times more than it ever did. */
    private static final double RECORD_FACTOR = 1.1;

    /** The gate is never quite full, between one stream's end and the next one's start. */
    private static final double NEARLY = 1.06;
    /** A disk that sets the pace for less of the time than this has capacity to spare. */
    private static final double SPARE_SHARE = 0.1;

    private static final int UNSEEN = Integer.MAX_VALUE;
    private static final long PATIENCE_NANOS = 1_000_000_000L;

    private static final long FIRST_RETRY_NANOS = 15_000_000_000L;
    private static final long RETRY_MAX_NANOS = 3_600_000_000_000L;
    /** No disk that seeks ends small reads this often. */
    private static final long SEEKLESS_READ_NANOS = 500_000;

    /** Nor does one read a seek's worth of bytes this fast. */
    private static final long SEEKLESS_LOAD_NANOS = 2_500_000;

    /** What a load still counts for after the next, and how many seeks' worth it takes to tell anything. */
    private static final double LOAD_MEMORY = 0.9;

    private static final int LOAD_SEEKS_MIN = 5;
    private static final int SMALL_READS_PER_SAMPLE = 64;
    private static final int SEEKLESS_LIMIT = 128;

    private final boolean told;
    private final double nicBytesPerSecond;
    /** Bytes a second by number of streams; 0 where unknown. */
    private final double[] rates = new double[LEVEL_MAX + 1];

    private final long[] sampleBytes = new long[LEVEL_MAX + 1];
    private final long[] sampleNanos = new long[LEVEL_MAX + 1];
    private double usualRate;
    /** The most that it has given while held back. Behind a slow link that is all there is to go by. */
    private double floorRate;

    /** The same, unsmoothed, and only since the last collapse. */
    private double recordRate;
    /** How many streams it took to reach the floor, which says nothing of fewer. */
    private double floorStreams;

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
    /** The most streams with which it has been saturated and kept its rate. */
    private int proven;

    private int samples;
    /** The part of its busy time in which the disk has set the pace, lately. */
    private double saturation;

    private int smallReads;
    private long smallNanos;
    private boolean seekless;

    private final long seekBytes;
    private double loadedBytes;
    private double loadedSeeks;
    private double loadedNanos;
    private double loadRate;

    DiskProfile(Optional<Integer> toldLimit, double nicBytesPerSecond, long seekBytes) {
        this.seekBytes = seekBytes;
        this.nicBytesPerSecond = nicBytesPerSecond;
        told = toldLimit.isPresent();
        limit = toldLimit.orElse(FIRST_LIMIT);
    }

    /** The limit while some stream is flowing. The disk has nothing to spare then, so it takes no chances. */
    int busyLimit() {
        if (told || isRoomy()) {
            return limit;
        } else if (rates[1] == 0 && samples >= FIRST_SAMPLES && !widthKnown) {
            // Only a single stream can show whether two are already too many.
            return 1;
        }
        return Math.min(
                limit,
                proven > FIRST_LIMIT
                        ? Math.max(proven, Math.min(climbed + 1, width + 2))
                        : Math.min(climbed + 1, Math.max(FIRST_LIMIT, width + 2)));
    }

    int limit(boolean forLargeRead) {
        if (forLargeRead) {
            return limit;
        }
        return seekless && !told ? Math.max(limit, SEEKLESS_LIMIT) : busyLimit();
    }

    /** It takes more streams than a spinning disk and seldom sets their pace, so holding any gains nothing. */
    boolean isRoomy() {
        return (told ? limit : harmless) > (samples == 0 ? FIRST_LIMIT : ROOMY_STREAMS)
                && retryNanos == 0
                && saturation < SPARE_SHARE;
    }

    /** Whether it behaves like a spinning disk, as it is taken to until it has shown otherwise. */
    boolean seeks() {
        return !seekless && !isRoomy();
    }

    boolean isSeekless() {
        return seekless;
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
        return !widthKnown || streams > proven || streams >= limit;
    }

    /** 0 until measured. A fast disk that never sets the pace counts for what it has been seen to give. */
    double bytesPerSecond() {
        return samples < FIRST_SAMPLES && !(isRoomy() && isFast()) ? loadRate : Math.max(usualRate, floorRate);
    }

    /** The disk gave all that it could to this many large streams. */
    void saturated(int openStreams, long bytes, long nanos) {
        int streams = Math.min(openStreams, LEVEL_MAX);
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

    /**
     * In one window the disk gave this rate to this many streams on average, and set the pace for this part of the time. For
     * {@code waitedNanos} of it the gate kept reads waiting.
     */
    void window(double streams, double measuredRate, double diskBoundShare, long waitedNanos) {
        saturation += COMMON_SMOOTHING * (diskBoundShare - saturation);
        if (told || diskBoundShare > SPARE_SHARE) {
            return;
        }
        // Fetches from its own host can pass the link's rate, and would set a mark that no others could reach.
        double rate = Math.min(measuredRate, nicBytesPerSecond);
        boolean record = rate > RECORD_FACTOR * recordRate;
        recordRate = Math.max(recordRate, rate);
        if (record || rate >= HARMLESS_SHARE * Math.max(usualRate, floorRate)) {
            harmless = Math.max(harmless, Math.min((int) (NEARLY * streams), collapsedAt - 1));
        }
        if (rate > floorRate) {
            floorRate += DOUBTFUL_SMOOTHING * (rate - floorRate);
            floorStreams = rate > RECORD_FACTOR * floorRate ? streams : Math.min(floorStreams, streams);
        }
        starvedNanos += waitedNanos;
        boolean retry = limit + 1 >= collapsedAt;
        if (starvedNanos >= (retry ? retryNanos : patienceNanos()) && hasEarnedMore()) {
            starvedNanos = 0;
            collapsedAt = retry ? UNSEEN : collapsedAt;
            limit = Math.min(Math.min(LIMIT_MAX, collapsedAt - 1), mayDouble() ? 2 * limit : limit + 1);
        }
    }

    /** The disk has read a range into the cache, with nothing else to do. */
    void loaded(long bytes, long nanos) {
        loadedBytes = LOAD_MEMORY * loadedBytes + (double) bytes;
        loadedSeeks = LOAD_MEMORY * loadedSeeks + Math.max(1, (double) bytes / seekBytes);
        loadedNanos = LOAD_MEMORY * loadedNanos + (double) Math.max(1, nanos);
        if (loadedSeeks >= LOAD_SEEKS_MIN) {
            seekless = loadedNanos < SEEKLESS_LOAD_NANOS * loadedSeeks;
            loadRate = loadedBytes * 1e9 / loadedNanos;
        }
    }

    void busyWithSmallReads(int reads, long nanos) {
        smallReads += reads;
        smallNanos += nanos;
        if (smallReads >= SMALL_READS_PER_SAMPLE) {
            // A fast disk can look slower behind a busy link, so it takes more to doubt it than to believe it.
            seekless = smallNanos / smallReads < (seekless ? SEEKLESS_LOAD_NANOS : SEEKLESS_READ_NANOS);
            smallReads = 0;
            smallNanos = 0;
        }
    }

    /** Streams to one busy receiver can fill any limit and show nothing, so a disk that is plainly fast needs no more proof. */
    private boolean hasEarnedMore() {
        return limit <= Math.max(harmless, FIRST_LIMIT) || (isRoomy() && harmless > ROOMY_STREAMS && isFast());
    }

    private long patienceNanos() {
        return (samples == 0 || isRoomy()) && isFast() ? SAMPLE_NANOS : PATIENCE_NANOS;
    }

    /** Streams cannot be closed early, so too many would keep a spinning disk collapsed for a long time. */
    private boolean mayDouble() {
        return harmless > FIRST_LIMIT && retryNanos == 0 && isFast();
    }

    private boolean isFast() {
        return Math.max(usualRate, floorRate) >= KNOWN_FAST_SHARE * nicBytesPerSecond;
    }

    private void learn(int streams, double rate) {
        seekless &= rate * SEEKLESS_LOAD_NANOS > 1e9 * seekBytes;
        boolean fillsLink = rate >= HARMLESS_SHARE * nicBytesPerSecond;
        if (samples == 0 && streams > FIRST_LIMIT && !told && rate >= COLLAPSE_SHARE * floorRate && !fillsLink) {
            // Nothing shows whether fewer streams would give more, so go back and see.
            limit = FIRST_LIMIT;
            harmless = 0;
            return;
        }
        double known = rates[streams];
        boolean surprise = known > 0 && (rate > known * CHANGE_FACTOR || rate < known / CHANGE_FACTOR);
        if (known > 0 && streams > Math.max(FIRST_LIMIT, width + 2)) {
            rates[streams] += DOUBTFUL_SMOOTHING * (rate - known);
        } else if (known > 0) {
            // Most of any change is the disk's or the blocks', and so holds for every number of streams.
            boolean changed = surprise && surprisedAt == streams;
            double factor = changed ? rate / known : 1 + COMMON_SMOOTHING * (rate / known - 1);
            for (int level = 1; level <= LEVEL_MAX; level++) {
                rates[level] *= factor;
            }
            floorRate *= Math.min(1, factor);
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
        if (widthKnown || streams <= width || rates[1] == 0) {
            return;
        }
        if (rates[width] > 0 && rates[streams] > (1 + WIDENING_GAIN / width) * rates[width]) {
            width = Math.min(LEVEL_MAX - 1, streams);
            limit = told ? limit : Math.min(LIMIT_MAX, Math.max(limit, width + 2));
        } else {
            widthKnown = true;
        }
    }

    private void judgeLimit() {
        double bestRate = 0;
        proven = 0;
        for (int level = 1; level <= LEVEL_MAX; level++) {
            double share = level > FIRST_LIMIT ? COLLAPSE_SHARE : FIRST_LIMIT_COLLAPSE_SHARE;
            if (rates[level] >= share * Math.max(bestRate, level > Math.max(1, floorStreams) ? floorRate : 0)) {
                proven = rates[level] > 0 && bestRate > 0 ? level : proven;
                bestRate = Math.max(bestRate, rates[level]);
                harmless = Math.max(harmless, proven);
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
            recordRate = 0;
            harmless = Math.min(harmless, streams - 1);
            limit = Math.min(streams - 1, Math.max(harmless, FIRST_LIMIT));
            starvedNanos = 0;
            retryNanos = Math.min(RETRY_MAX_NANOS, Math.max(FIRST_RETRY_NANOS, 4 * retryNanos));
        }
    }
}
