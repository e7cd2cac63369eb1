package io.foreflow.agent.scheduler.disk;

import io.foreflow.agent.scheduler.fetch.Read;

/**
 * Cuts the time in which one disk has streams into samples for its profile. Fetches and loads count alike, small or
 * large. A sample ends only at a moment up to which the bytes are known.
 */
public final class DiskMeter {
    /**
     * What a disk did for a while.
     *
     * @param streams how many were open, on average
     * @param saturatedNanos for how long some stream waited for the disk, and not for the network
     * @param waitedNanos for how long the gate kept fetches waiting
     */
    record Sample(long nanos, long bytes, int reads, double streams, long saturatedNanos, long waitedNanos) {}

    private static final long SAMPLE_NANOS = 250_000_000;

    /** A stream is found to be held back only up to this long after it has begun to be. */
    private static final long DOUBT_NANOS = 50_000_000;

    private final DiskProfile profile;

    // How things have stood since the last decision.
    private long accountedNanos;
    private int streams;
    private boolean saturated;
    private boolean keptWaiting;
    private boolean idleWithWork;

    // The sample so far.
    private long nanos;
    private long bytes;
    private int sampleReads;
    private double streamNanos;
    private long saturatedNanos;
    private long waitedNanos;

    /** The latest saturated time, which may yet turn out to have been the network's doing. */
    private long doubtfulNanos;

    /** Otherwise some of its bytes may have been read before it began, which only a long sample can bear. */
    private boolean beganIdle = true;

    /** Fetches have just told their progress, which they may do late. */
    private boolean reported;

    private boolean loadJustEnded;

    // Totals, for operators.
    public long reads;
    public long readBytes;
    public long idleWithWorkNanos;

    public DiskMeter(DiskProfile profile) {
        this.profile = profile;
    }

    /** Returns whether a sample is due. */
    public boolean progressed(long moreBytes, long nowNanos) {
        bytes += moreBytes;
        reported = isRipe(nanos + (nowNanos - accountedNanos));
        return reported;
    }

    /** The stream {@code wasRead} if the disk gave all of its bytes. */
    public void ended(DiskStream stream, boolean wasRead, int streamsLeft, long nowNanos) {
        elapse(nowNanos);
        streams = streamsLeft;
        if (wasRead) {
            reads++;
            readBytes += stream.sizeBytes;
            sampleReads++;
            loadJustEnded = !(stream instanceof Read);
            bytes += stream instanceof Read ? 0 : stream.sizeBytes;
        }
    }

    public void streamHeldBack(long nowNanos) {
        elapse(nowNanos);
        saturatedNanos -= doubtfulNanos;
        doubtfulNanos = 0;
    }

    /**
     * Call it before the streams change.
     *
     * @param loadingBytes the size of the open loads, which tell no progress
     */
    public void account(int loads, long loadingBytes, boolean hasFetches, long nowNanos) {
        // The disk has only just come to a load that was alone behind another.
        boolean hasJustBegun = loads == 1 && !hasFetches && loadJustEnded;
        loadJustEnded = false;
        elapse(nowNanos);
        if (isRipe(nanos) && (reported || !hasFetches) && loadingBytes <= bytes / (hasJustBegun ? 2 : 8)) {
            profile.learn(new Sample(nanos, bytes, sampleReads, streamNanos / nanos, saturatedNanos, waitedNanos));
            nanos = bytes = saturatedNanos = waitedNanos = sampleReads = 0;
            streamNanos = 0;
            beganIdle = streams == 0;
        }
        reported = false;
    }

    /** Call it after the streams may have changed. */
    public void enter(int nextStreams, boolean nextSaturated, boolean nextKeptWaiting, boolean nextIdleWithWork) {
        streams = nextStreams;
        saturated = nextSaturated;
        keptWaiting = nextKeptWaiting;
        idleWithWork = nextIdleWithWork;
    }

    private void elapse(long nowNanos) {
        long moreNanos = nowNanos - accountedNanos;
        accountedNanos = nowNanos;
        idleWithWorkNanos += idleWithWork ? moreNanos : 0;
        if (streams > 0) {
            nanos += moreNanos;
            streamNanos += (double) streams * (double) moreNanos;
            saturatedNanos += saturated ? moreNanos : 0;
            doubtfulNanos = Math.min(DOUBT_NANOS, doubtfulNanos + (saturated ? moreNanos : 0));
            waitedNanos += keptWaiting ? moreNanos : 0;
        }
    }

    private boolean isRipe(long ageNanos) {
        return ageNanos >= SAMPLE_NANOS
                || (beganIdle && ageNanos > 0 && profile.isSurprisedBy(ageNanos, bytes, sampleReads));
    }
}
