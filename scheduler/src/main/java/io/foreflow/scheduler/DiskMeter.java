package io.foreflow.scheduler;

/** Cuts one disk's time into stretches in which its streams stayed the same in kind, and tells the profile of each. */
final class DiskMeter {
    /** What set the pace. */
    enum Regime {
        /** Nothing worth measuring. */
        SLACK,
        /** Some large stream waited for the disk. */
        SATURATED,
        /** The network held back every stream, while others waited at a full gate. */
        STARVED,
        SMALL_READS
    }

    /** A stream is found to be held back only a little after it has begun to be. */
    private static final long DOUBT_NANOS = 100_000_000;

    private final DiskProfile profile;
    private Regime regime = Regime.SLACK;
    private int streams;
    private long sinceNanos;
    private long bytes;
    private int reads;

    DiskMeter(DiskProfile profile) {
        this.profile = profile;
    }

    void progressed(long moreBytes) {
        bytes += moreBytes;
    }

    void readEnded() {
        reads++;
    }

    /** A short stretch that ends so was never the disk's doing. */
    void streamHeldBack(long nowNanos) {
        if (regime == Regime.SATURATED && nowNanos - sinceNanos < DOUBT_NANOS) {
            regime = Regime.SLACK;
        }
    }

    /** Whether the stretch is long enough to learn from. */
    boolean isRipe(long nowNanos) {
        return regime != Regime.SLACK && nowNanos - sinceNanos >= DiskProfile.SAMPLE_NANOS;
    }

    void closeIfRipe(long nowNanos) {
        // Progress may be reported late, and a stretch must not end before its bytes are in.
        if (isRipe(nowNanos) && (regime != Regime.SATURATED || bytes > 0)) {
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

    private void close(long nowNanos) {
        long nanos = nowNanos - sinceNanos;
        switch (regime) {
            case SATURATED -> profile.saturated(streams, bytes, nanos);
            case STARVED -> profile.starved(streams, bytes, nanos);
            case SMALL_READS -> profile.busyWithSmallReads(reads, nanos);
            case SLACK -> {}
        }
        sinceNanos = nowNanos;
        bytes = 0;
        reads = 0;
    }
}
