package io.foreflow.agent.scheduler.disk;

import java.util.Optional;

/**
 * Learns how one disk's throughput depends on its number of streams. Each read is credited with a seek's worth of
 * bytes, so that samples of different block sizes can be compared.
 *
 * <p>Two numbers come out. The {@link #width} is how many flowing streams it takes to get the whole rate. The {@link
 * #limit} is how many may be open before the rate falls. A disk that sets the pace is tried with one stream more than
 * it is known to bear. A higher limit is tried only while fetches wait and the network sets the pace.
 */
public final class DiskProfile {
    private static final int LIMIT_MAX = 8192;

    /** A first guess that suits most spinning disks. Measurement moves it either way. */
    public static final int FIRST_LIMIT = 4;

    /** No spinning disk takes more streams than this unharmed. */
    private static final int ROOMY_STREAMS = 16;

    /** Measurements that differ by less than this part are taken to be the same. */
    public static final double NOISE = 0.15;

    private static final double SMOOTHING = 0.2;

    /** For how long the rate must be poor to count. It takes several times longer for what once did no harm. */
    private static final long POOR_NANOS = 500_000_000;

    /** One more stream is worth having if it adds this part of what each of the others gives. */
    private static final double WIDENING_GAIN = 0.5;

    /** For how long fetches must wait in vain before the limit rises. Each collapse makes it several times longer. */
    private static final long PATIENCE_NANOS = 1_000_000_000L;

    private static final int BACKOFF = 16;

    /** No disk that seeks ends a read this soon, or reads a seek's worth of bytes this fast. */
    private static final long SEEKLESS_READ_NANOS = 500_000;

    private static final long SEEKLESS_BYTES_NANOS = 2_500_000;

    /** Less work than this, for the fastest disk that seeks, proves nothing. */
    private static final long EVIDENCE_NANOS = 12_000_000;

    /** The full rate is measured again now and then, or one poor measurement could hide a collapse for good. */
    private static final int COMPARISONS_PER_CALIBRATION = 32;

    private static final int FIRST_CALIBRATIONS = 2;

    /** The rate of a disk that seeks, until it is measured. */
    public static final int USUAL_SEEKS_PER_SECOND = 150;

    private static final int UNSEEN = Integer.MAX_VALUE;

    private final boolean told;
    private final double nicBytesPerSecond;
    private final long seekBytes;

    /** What it gives when it sets the pace. 0 until it has done so with no more streams than its width. */
    private double fullRate;

    /** The most that the network has taken of it. Behind a slow link that is all there is to go by. */
    private double takenRate;

    /** Like {@link #fullRate}, but with nothing credited for seeks. */
    private double usualRate;

    /** Like {@link #usualRate}, but with seeks credited, and of small reads too. */
    private double creditedRate;

    private boolean seekless;
    private int limit;
    private int width = 1;

    /** The most streams seen to do no harm, and the fewest seen to. */
    private int harmless = 1;

    private int collapsedAt = UNSEEN;

    /** Until they are done, no more large reads flow than its width. */
    private int calibrationsDue = FIRST_CALIBRATIONS;

    private int comparisons;
    /** For how long it has been saturated with no full rate to compare. */
    private long doubtNanos;

    private boolean hasDoubted;
    private long poorNanos;
    private long starvedNanos;
    private int starvedReads;

    /** How many times longer it waits before it tries again what made it collapse. */
    private double backoff = 1;

    /** What to return to if fewer streams give no more, which shows that the disk itself has slowed. */
    private int limitBeforeCollapse;

    public DiskProfile(Optional<Integer> toldLimit, double nicBytesPerSecond, long seekBytes) {
        this.seekBytes = seekBytes;
        this.nicBytesPerSecond = nicBytesPerSecond;
        told = toldLimit.isPresent();
        limit = toldLimit.orElse(FIRST_LIMIT);
    }

    public int limit() {
        return limit;
    }

    /** The limit while some stream is flowing. The disk has nothing to spare then, so it takes few chances. */
    public int busyLimit(boolean forLargeReads) {
        if (told || !seeks()) {
            return limit;
        }
        return Math.min(
                limit,
                forLargeReads && calibrationsDue > 0
                        ? width
                        : Math.min(harmless + 1, Math.max(FIRST_LIMIT, width + 2)));
    }

    public int width() {
        return width;
    }

    /** Until it is, streams must share the disk freely, or there is nothing to compare. */
    public boolean isWidthKnown() {
        return fullRate > 0 && (harmless > width || limit <= width);
    }

    /** Whether it behaves like a spinning disk, as it is taken to until it has shown otherwise. */
    public boolean seeks() {
        return !seekless && !isRoomy();
    }

    /** It takes more streams than a spinning disk, so holding any gains nothing. */
    public boolean isRoomy() {
        return (told ? limit : harmless) > (fullRate > 0 ? ROOMY_STREAMS : FIRST_LIMIT) && collapsedAt == UNSEEN;
    }

    /** 0 until measured. A fast disk that never sets the pace counts for what it has been seen to give. */
    public double bytesPerSecond() {
        return usualRate > 0 || seeks() || !isFast() ? usualRate : takenRate;
    }

    /** How long it takes over so many bytes in so many places. A disk that is slow to read need not be slow to seek. */
    public double nanosFor(long bytes, long seeks) {
        double usualSeekRate = seeks() ? (double) USUAL_SEEKS_PER_SECOND * seekBytes : Double.POSITIVE_INFINITY;
        double seeksBytes = seekless ? 0 : (double) seeks * seekBytes;
        double seconds = (bytes + seeksBytes) / (creditedRate > 0 ? creditedRate : usualSeekRate);
        return 1e9 * (usualRate > 0 ? Math.min(seconds, bytes / usualRate + seeksBytes / usualSeekRate) : seconds);
    }

    /** What it gives to few streams, with seeks credited. Behind slow paths only a crowd fills it, which shows nothing of that. */
    public double uncrowdedBytesPerSecond() {
        if (fullRate > 0) {
            return fullRate;
        }
        return usualRate == 0 && creditedRate > 0 ? creditedRate : (double) USUAL_SEEKS_PER_SECOND * seekBytes;
    }

    /** Whether a disk that seeks could not have done this, though it is taken to be one. */
    boolean isSurprisedBy(long nanos, long bytes, int reads) {
        double leastNanos = reads * SEEKLESS_READ_NANOS + (double) bytes / seekBytes * SEEKLESS_BYTES_NANOS;
        return !seekless && Math.max(nanos, EVIDENCE_NANOS) < leastNanos;
    }

    void learn(DiskMeter.Sample sample) {
        boolean saturated = sample.saturatedNanos() >= (1 - NOISE) * sample.nanos();
        double seeks = (double) sample.bytes() / seekBytes;
        if (isSurprisedBy(sample.nanos(), sample.bytes(), sample.reads())) {
            seekless = true;
        } else if (seekless && sample.saturatedNanos() > (seeks + sample.reads()) * SEEKLESS_BYTES_NANOS) {
            // A fast disk can look slower behind a busy link, so it takes more to doubt it than to believe it.
            seekless = false;
            usualRate = takenRate = creditedRate = 0;
            startAgain();
            return;
        }
        double plainRate = sample.bytes() * 1e9 / sample.nanos();
        double rate = plainRate + (seekless ? 0 : 1e9 * sample.reads() * seekBytes / sample.nanos());
        creditedRate = saturated ? smooth(creditedRate, rate) : creditedRate;
        if (seeks < sample.reads()) {
            // Small reads show the seek time, and nothing of what streams do to the rate.
            if (seekless) {
                starved(sample);
            }
        } else if (saturated) {
            usualRate = smooth(usualRate, plainRate);
            if (sample.streams() > width + NOISE) {
                compare(sample.streams(), rate, sample.nanos());
            } else {
                calibrate(rate);
            }
        } else if (seekless || sample.saturatedNanos() <= NOISE * sample.nanos()) {
            // Fetches from its own host can pass the link's rate, and would set a mark that no others could reach.
            heldBack(sample.streams(), Math.min(plainRate, nicBytesPerSecond));
            starved(sample);
        }
    }

    /** The disk gave all that it could to no more streams than its width. */
    private void calibrate(double rate) {
        if (limitBeforeCollapse > 0 && isPoor(rate)) {
            limit = limitBeforeCollapse;
            collapsedAt = UNSEEN;
            fullRate = rate;
        }
        limitBeforeCollapse = 0;
        // A poor sample is far likelier than a flattering one.
        fullRate = Math.max(rate, smooth(fullRate, rate));
        calibrationsDue = Math.max(0, calibrationsDue - 1);
    }

    /** The disk gave all that it could to more streams than its width. */
    private void compare(double streams, double rate, long nanos) {
        int level = (int) Math.ceil(streams - NOISE);
        if (fullRate == 0 && !isPoor(rate)) {
            // Nothing shows whether fewer streams would give more, so go back and see.
            if (!seekless && rate < (1 - NOISE) * nicBytesPerSecond) {
                startAgain();
                doubt(level, nanos);
            }
        } else if (isPoor(rate)) {
            // A busy machine or a slow reader can spoil a few samples.
            poorNanos += nanos;
            if (level > FIRST_LIMIT || poorNanos >= (level <= harmless ? 4 : 1) * POOR_NANOS) {
                collapsed(level);
            }
        } else if (streams + NOISE >= width + 1) {
            if (!isWidthKnown() && rate > (1 + WIDENING_GAIN / width) * fullRate) {
                width = (int) (streams + NOISE);
                limit = told ? limit : Math.min(LIMIT_MAX, Math.max(limit, width + 2));
                fullRate = rate;
            }
            fullRate = smooth(fullRate, rate);
            bore(streams);
            poorNanos = 0;
            limitBeforeCollapse = 0;
            calibrationsDue += ++comparisons % COMPARISONS_PER_CALIBRATION == 0 ? 1 : 0;
        }
    }

    /** Streams that the network holds back would fill its places again before fewer had been measured. */
    private void doubt(int streams, long nanos) {
        doubtNanos += nanos;
        if (!told && !hasDoubted && streams > 2 && doubtNanos >= 4 * POOR_NANOS) {
            hasDoubted = true;
            limit = Math.min(limit, streams - 1);
        }
    }

    /** Behind paths that are slower than the disk, no single stream ever shows its full rate. */
    private boolean isPoor(double rate) {
        return rate < (1 - NOISE) * (fullRate > 0 || seekless ? fullRate : takenRate);
    }

    private static double smooth(double mean, double value) {
        return mean == 0 ? value : mean + SMOOTHING * (value - mean);
    }

    /** The disk gave this much, and could have given more. */
    private void heldBack(double streams, double rate) {
        boolean record = (1 - NOISE / 2) * rate > takenRate;
        takenRate = Math.max(takenRate, rate);
        if (record || rate >= (1 - NOISE) * Math.max(usualRate, takenRate)) {
            bore(streams);
        }
    }

    private void startAgain() {
        limit = told ? limit : Math.min(limit, FIRST_LIMIT);
        width = harmless = 1;
        fullRate = 0;
        calibrationsDue = FIRST_CALIBRATIONS;
    }

    private void bore(double streams) {
        harmless = Math.max(harmless, Math.min((int) (streams + NOISE), limit));
    }

    private void collapsed(int streams) {
        if (!told && streams <= limit) {
            if (limitBeforeCollapse == 0) {
                limitBeforeCollapse = Math.min(limit, Math.max(harmless, FIRST_LIMIT));
                backoff *= BACKOFF;
            }
            collapsedAt = streams;
            harmless = Math.min(harmless, streams - 1);
            limit = Math.min(streams - 1, Math.max(harmless, FIRST_LIMIT));
            starvedNanos = 0;
        }
    }

    /** Fetches have waited at a disk that had time for them. */
    private void starved(DiskMeter.Sample sample) {
        starvedNanos += sample.waitedNanos();
        starvedReads += sample.waitedNanos() > 0 ? sample.reads() : 0;
        boolean bold = collapsedAt == UNSEEN && (seekless || (isRoomy() && isFast()));
        boolean retry = limit + 1 >= collapsedAt;
        double patience = bold ? 0 : retry ? backoff : 1;
        // Streams cannot be closed early, so a disk that is known to spin also waits for as long as a mistake would
        // last.
        if (told || starvedNanos <= patience * PATIENCE_NANOS || (fullRate > 0 && starvedReads < patience * limit)) {
            return;
        }
        // Streams to one busy receiver can fill any limit and show nothing, so a disk that is plainly fast needs no
        // proof.
        if (limit <= Math.max(harmless, FIRST_LIMIT) || (bold && (seekless || harmless > ROOMY_STREAMS))) {
            collapsedAt += retry ? 1 : 0;
            limit = Math.min(LIMIT_MAX, bold ? 2 * limit : limit + 1 + (isRoomy() ? limit / 10 : 0));
        }
        starvedNanos = starvedReads = 0;
    }

    /** A disk that has not filled its host's link may well be a starved spinning one. */
    private boolean isFast() {
        return Math.max(fullRate, takenRate) >= (1 - NOISE) * nicBytesPerSecond;
    }
}
