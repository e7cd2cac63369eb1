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

    /** Ends the stretch, and starts the next. */
    void enter(Regime next, int nextStreams, long nowNanos) {
        if (next == Regime.SATURATED && regime == next && streams == nextStreams && bytes == 0) {
            // Progress may be reported late, and a stretch must not end before its bytes are in.
            return;
        }
        long nanos = nowNanos - sinceNanos;
        switch (regime) {
            case SATURATED -> profile.saturated(streams, bytes, nanos);
            case STARVED -> profile.starved(nanos);
            case SMALL_READS -> profile.busyWithSmallReads(reads, nanos);
            case SLACK -> {}
        }
        regime = next;
        streams = nextStreams;
        sinceNanos = nowNanos;
        bytes = 0;
        reads = 0;
    }
}
