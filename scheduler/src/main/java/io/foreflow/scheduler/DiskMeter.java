package io.foreflow.scheduler;

/** Cuts one disk's time into stretches in which its streams stayed the same in kind, and tells the profile of each. */
final class DiskMeter {
    /** What set the pace. */
    enum Regime {
        /** Nothing worth measuring. */
        SLACK,
        /** Some large stream waited for the disk. */
        SATURATED,
        /** The network held back every stream. */
        HELD,
        /** Likewise, while others waited at a full gate. */
        STARVED,
        SMALL_READS
    }

    /** A stream is found to be held back only a little after it has begun to be, so shorter stretches prove nothing. */
    private static final long DOUBT_NANOS = 70_000_000;

    private final DiskProfile profile;
    private Regime regime = Regime.SLACK;
    private int streams;
    private long sinceNanos;
    private int reads;

    // Progress may be reported late, so a rate is taken between two reports within the stretch.
    private boolean reported;
    private long firstReportNanos;
    private long lastReportNanos;
    private long bytes;

    DiskMeter(DiskProfile profile) {
        this.profile = profile;
    }

    void progressed(long moreBytes, long nowNanos) {
        if (!reported) {
            reported = true;
            firstReportNanos = nowNanos;
        }
        bytes += nowNanos == firstReportNanos ? 0 : moreBytes;
        lastReportNanos = nowNanos;
    }

    void readEnded() {
        reads++;
    }

    /** The stretch may not have been the disk's doing. */
    void streamHeldBack() {
        if (regime == Regime.SATURATED) {
            regime = Regime.SLACK;
        }
    }

    /** Whether the stretch is long enough to learn from. */
    boolean isRipe(long nowNanos) {
        long nanos = regime == Regime.SATURATED ? reportedNanos() : nowNanos - sinceNanos;
        return regime != Regime.SLACK && nanos >= DiskProfile.SAMPLE_NANOS;
    }

    void closeIfRipe(long nowNanos) {
        if (isRipe(nowNanos)) {
            close(nowNanos);
        }
    }

    /** Starts a new stretch if the streams have changed in kind. */
    void enter(Regime next, int nextStreams, long nowNanos) {
        if (regime != next || (streams != nextStreams && next != Regime.SMALL_READS)) {
            close(nowNanos);
            regime = next;
            streams = nextStreams;
        }
    }

    private long reportedNanos() {
        return reported ? lastReportNanos - firstReportNanos : 0;
    }

    private void close(long nowNanos) {
        if (regime == Regime.SATURATED && reportedNanos() >= DOUBT_NANOS) {
            profile.saturated(streams, bytes, reportedNanos());
        } else if (regime == Regime.HELD || regime == Regime.STARVED) {
            if (reportedNanos() >= 2 * DOUBT_NANOS) {
                profile.gave(streams, (double) bytes * 1e9 / (double) reportedNanos());
            }
            if (regime == Regime.STARVED) {
                profile.starved(nowNanos - sinceNanos);
            }
        } else if (regime == Regime.SMALL_READS) {
            profile.busyWithSmallReads(reads, nowNanos - sinceNanos);
        }
        sinceNanos = nowNanos;
        reported &= lastReportNanos == nowNanos;
        firstReportNanos = nowNanos;
        bytes = 0;
        reads = 0;
    }
}
