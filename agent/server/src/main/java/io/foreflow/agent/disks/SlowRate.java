package io.foreflow.agent.disks;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Finds a disk whose rate of transfer has fallen or whose reads fail, and says when to {@link RateProbe probe} it. Counters show
 * neither: a sound disk that seeks before each request has the same counts as one that streams at half its rate. Pure.
 */
final class SlowRate {
    /** Under this share of its own usual rate a disk is slow. */
    private static final double OWN_SHARE = 0.6;

    /** One that has been slow from the start shows beside its host's others. Old and new disks differ by less than this. */
    private static final double SIBLINGS_SHARE = 0.35;

    /** No sound disk gives less, so a host's only disk is found too. */
    private static final double SOUND_BYTES_PER_SECOND_MIN = 45e6;

    private static final double RECOVERY_MARGIN = 1.1;

    /** What {@link SlowWork} expects, with a little to spare. */
    private static final double COMMON_BYTES_PER_SECOND = 140e6;

    /** No spinning disk gives more. It came from a cache or from flash, and says nothing of what is usual. */
    static final double PLATTER_BYTES_PER_SECOND_MAX = 300e6;

    private static final double UNPROBED_LEEWAY = 2;

    private static final int REMEMBERED = 32;
    private static final int FIRST_PROBES = 3;

    /** One probe can meet a gap in its file, or a stall. */
    private static final int SLOW_PROBES_MIN = 4;

    private static final long SLOW_NANOS_MIN = TimeUnit.SECONDS.toNanos(4);
    private static final double CONFIRMING_SHARE = 0.25;
    private static final int RECOVERED_PROBES = 2;

    /** A probe takes about 35 ms of a sound disk. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A disk that is being read is probed this often, even if its counts leave no doubt of its rate. */
    private static final long LONG_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A slow disk that has a queue has no time to spare. */
    private static final long SLOW_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Each is in another place, so one bad sector makes no dead disk. */
    private static final int FAILURES_MIN = 3;

    /** Less work than this is not worth a probe, and flash ends its requests sooner than this. */
    private static final double WORK_SECONDS_MIN = 0.02;

    private static final double REQUEST_SECONDS_MIN = 0.001;

    /** Probes that give no figure are repeated at once only so often. */
    private static final int SPOILT_MAX = 8;

    /** The files that could be probed may all have been deleted. */
    private static final long VERDICT_LIFE_NANOS = TimeUnit.SECONDS.toNanos(45);

    private final ArrayDeque<Double> soundRates = new ArrayDeque<>();

    // Both are 0 while they are not known.
    private double usualRate;
    private double siblingsRate;

    private double latestRate;

    /** By its cost, which follows its counters. That is no proof, but calls for a probe at once. */
    private double countedRate = Double.POSITIVE_INFINITY;

    /** Its first probes follow each other closely, so that it is known before it can change. */
    private boolean isLearning = true;

    private int spoilt;
    private int failures;
    private long probedNanos;
    private long slowNanos;
    private boolean isSlow;

    /** How many more probes have gone against the verdict than for it, and since when. A disk's own buffer answers some. */
    private int dissents;

    private long dissentNanos;

    SlowRate(long nowNanos) {
        probedNanos = nowNanos - PAUSE_NANOS;
    }

    /**
     * Whether to probe now.
     *
     * @param lately what the disk has finished in the last second, without any probe
     * @param isNamed whether it is at fault. It may then be given no work that would show its recovery
     */
    boolean wantsProbe(DeviceCounts lately, boolean isNamed, long nowNanos) {
        boolean mayHurry = spoilt < SPOILT_MAX;
        double seconds = lately.workingS();
        if (failures > 0 && !isFailing()) {
            return true;
        } else if (mayHurry && dissents > 0) {
            return isSlow || mayConfirm(nowNanos);
        } else if (mayHurry && !isNamed && countedRate < slowRate() && (spoilt > 0 || seconds > 0)) {
            return true;
        } else if (nowNanos - probedNanos < (isSlow && lately.inFlight() > 0 ? SLOW_PAUSE_NANOS : PAUSE_NANOS)
                && !(isLearning && mayHurry)) {
            return false;
        }
        boolean isInDoubt = usualRate == 0 || (double) lately.bytes() < slowRate() * seconds;
        return isNamed
                || (lately.reads() > 0 && nowNanos - probedNanos >= LONG_PAUSE_NANOS)
                || (isInDoubt
                        && seconds >= Math.max(WORK_SECONDS_MIN, REQUEST_SECONDS_MIN * (double) lately.requests()));
    }

    /** Further probes make a verdict surer and no sooner, so they get only a part of the disk's time. */
    private boolean mayConfirm(long nowNanos) {
        return nowNanos - dissentNanos >= dissents * SLOW_NANOS_MIN / (SLOW_PROBES_MIN - 1)
                || (double) (nowNanos - probedNanos) / 1e9 * CONFIRMING_SHARE >= RateProbe.FILE_BYTES_MIN / latestRate;
    }

    /** Other requests came between the probe's own, so it gave no figure. */
    void spoilt(long nowNanos) {
        failures = 0;
        if (++spoilt >= SPOILT_MAX) {
            probedNanos = nowNanos;
        }
    }

    void foundNoFile(long nowNanos) {
        probedNanos = nowNanos;
        dissents = failures = 0;
        isLearning = false;
    }

    void failed(long nowNanos) {
        probedNanos = nowNanos;
        dissents = 0;
        failures++;
        isLearning = false;
    }

    boolean isFailing() {
        return failures >= FAILURES_MIN;
    }

    /** Whether its latest probes were slow, though too few to name it. */
    boolean isConfirming() {
        return !isSlow && dissents > 0;
    }

    boolean hasJustFailed() {
        return failures > 0;
    }

    void probed(double bytesPerSecond, long nowNanos) {
        isSlow = isSlow(nowNanos);
        spoilt = failures = 0;
        probedNanos = nowNanos;
        boolean seemsSlow = bytesPerSecond < (isSlow ? RECOVERY_MARGIN : 1) * slowRate();
        boolean isConfirming = isConfirming();
        dissentNanos = dissents == 0 ? nowNanos : dissentNanos;
        dissents = seemsSlow == isSlow ? Math.max(0, dissents - 1) : dissents + 1;
        if (isSlow
                ? dissents >= RECOVERED_PROBES
                : dissents >= SLOW_PROBES_MIN && nowNanos - dissentNanos >= SLOW_NANOS_MIN) {
            isSlow = seemsSlow;
            dissents = 0;
        }
        if (seemsSlow) {
            // Delays only ever lengthen a probe, so the best of those that have led to the verdict is the truest.
            latestRate = isConfirming ? Math.max(latestRate, bytesPerSecond) : bytesPerSecond;
            slowNanos = nowNanos;
        } else if (bytesPerSecond <= PLATTER_BYTES_PER_SECOND_MAX) {
            remember(bytesPerSecond);
        }
        isLearning = usualRate == 0 && !seemsSlow && bytesPerSecond <= PLATTER_BYTES_PER_SECOND_MAX;
    }

    boolean isSlow(long nowNanos) {
        return isSlow && nowNanos - slowNanos < VERDICT_LIFE_NANOS;
    }

    /** A disk that transfers slowly when it is sound is likely to be old, and to seek slowly too. */
    double leeway() {
        return usualRate == 0 ? UNPROBED_LEEWAY : Math.max(1, COMMON_BYTES_PER_SECOND / usualRate);
    }

    /** 0 until it has been probed a few times. */
    double usualRate() {
        return usualRate;
    }

    void compareWith(double siblingsRate) {
        this.siblingsRate = siblingsRate;
    }

    void counted(double bytesPerSecond) {
        countedRate = bytesPerSecond;
    }

    double speedShare() {
        double soundRate = latestRate < OWN_SHARE * usualRate ? usualRate : siblingsRate;
        return latestRate / (latestRate < OWN_SHARE * soundRate ? soundRate : COMMON_BYTES_PER_SECOND);
    }

    private double slowRate() {
        return Math.max(SOUND_BYTES_PER_SECOND_MIN, Math.max(OWN_SHARE * usualRate, SIBLINGS_SHARE * siblingsRate));
    }

    /** A disk's inner tracks give half of what its outer ones do, so its usual rate is the lower quartile. */
    private void remember(double bytesPerSecond) {
        soundRates.add(bytesPerSecond);
        if (soundRates.size() > REMEMBERED) {
            soundRates.removeFirst();
        }
        if (soundRates.size() >= FIRST_PROBES) {
            usualRate = soundRates.stream().sorted().toList().get(soundRates.size() / 4);
        }
    }
}
