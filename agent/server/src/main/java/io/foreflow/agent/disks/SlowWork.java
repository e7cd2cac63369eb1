package io.foreflow.agent.disks;

import io.foreflow.agent.scheduler.cost.DiskCost;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Finds a disk that takes longer over its work than a sound spinning disk could, even if every request needed a seek. Neither
 * waits nor the share of time that it is busy come into it, so no load makes a sound disk look slow. Pure.
 * journal/slow-or-busy.md has the traces behind these figures.
 */
final class SlowWork {
    /** A 7,200 rpm disk's mean seek over its whole stroke, with half a turn. */
    private static final double LONE_SEEK_SECONDS = 0.013;

    /** With more requests to choose from a disk seeks less, down to 6 ms at this many. */
    private static final double DEPTH_MAX = 32;

    private static final double DEPTH_EXPONENT = 0.22;

    /** A disk is slow at this many times the most that it should need. That allows for 5,400 rpm. */
    private static final double SLOW_RATIO = 1.35;

    private static final double RECOVERED_RATIO = 1.15;

    /** A disk answers so many bytes of writes from its own cache, and pays for them during later requests. */
    static final int CACHE_SEEKS = 32;

    private static final int SAMPLES = 12;

    /** More than a brief stall can spoil. */
    private static final int SLOW_SAMPLES_MIN = 9;

    private static final long SAMPLE_LIFE_NANOS = TimeUnit.SECONDS.toNanos(45);

    /** @param ratio the disk's time over the most that a sound one needs. Infinite if it finished nothing */
    private record Sample(long nanos, double ratio) {}

    private final double soundBytesPerSecond;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final double cacheBytes;

    // The writes that may still be in the disk's cache, and the most that they can cost.
    private double owedBytes;
    private double owedSeconds;

    private boolean wasStalled;
    private boolean isSlow;

    SlowWork(long seekBytes) {
        soundBytesPerSecond = (double) seekBytes / DiskCost.USUAL_SEEK_SECONDS;
        cacheBytes = (double) CACHE_SEEKS * (double) seekBytes;
    }

    /**
     * Takes what the disk has finished in about a second.
     *
     * @param leeway how many times slower than a usual disk this one may be when it is sound
     */
    void finished(DeviceCounts work, double leeway, long nowNanos) {
        double depth =
                Math.min(DEPTH_MAX, (double) (work.readMillis() + work.writeMillis()) / (work.busyMillis() + 1.0));
        double seekSeconds = LONE_SEEK_SECONDS / Math.pow(Math.max(1, depth), DEPTH_EXPONENT);
        double readsSeconds =
                leeway * ((double) work.reads() * seekSeconds + (double) work.readBytes() / soundBytesPerSecond);
        owedSeconds +=
                leeway * ((double) work.writes() * seekSeconds + (double) work.writtenBytes() / soundBytesPerSecond);
        owedBytes += (double) work.writtenBytes();
        // Nothing says how long a discard should take, and a stall's time has been counted already.
        if (work.discards() == 0 && !wasStalled) {
            add(work.workingS() / (readsSeconds + owedSeconds), nowNanos);
        }
        wasStalled = false;
    }

    /** For a second the disk has had work and has finished none. */
    void stalled(long nowNanos) {
        if (!mayBeEmptyingItsCache()) {
            add(Double.POSITIVE_INFINITY, nowNanos);
            wasStalled = true;
        }
    }

    /** Call it after each of those, and after each idle second. */
    void passed(double seconds) {
        if (owedSeconds > 0) {
            double kept = Math.max(0, 1 - seconds / owedSeconds);
            kept = Math.min(kept, cacheBytes / Math.max(1, owedBytes));
            owedSeconds *= kept;
            owedBytes *= kept;
        }
    }

    /** Thousands of small writes can keep a flush waiting for many seconds. */
    boolean mayBeEmptyingItsCache() {
        return owedSeconds > 0;
    }

    /** A disk that has done nothing for a while may have recovered, and is no longer blamed. */
    boolean isSlow(long nowNanos) {
        return isSlow && nowNanos - samples.getLast().nanos < SAMPLE_LIFE_NANOS;
    }

    /** Whether so many of its samples are sound that those to come cannot name it at once. */
    boolean seemsSound() {
        return samples.size() - countOver(SLOW_RATIO) > SAMPLES - SLOW_SAMPLES_MIN;
    }

    /** The most that it can have of a sound disk's speed. */
    double speedShare() {
        return 1
                / samples.stream()
                        .mapToDouble(Sample::ratio)
                        .sorted()
                        .skip(samples.size() / 2)
                        .findFirst()
                        .orElse(1);
    }

    private void add(double ratio, long nowNanos) {
        isSlow = isSlow(nowNanos);
        samples.add(new Sample(nowNanos, ratio));
        while (samples.size() > SAMPLES || nowNanos - samples.getFirst().nanos > SAMPLE_LIFE_NANOS) {
            samples.removeFirst();
        }
        isSlow = isSlow ? countOver(RECOVERED_RATIO) > samples.size() / 4 : countOver(SLOW_RATIO) >= SLOW_SAMPLES_MIN;
    }

    private long countOver(double ratio) {
        return samples.stream().filter(sample -> sample.ratio > ratio).count();
    }
}
