package io.foreflow.agent.scheduler;

/**
 * Measures one disk for its profile, in two ways. A stretch lasts while the streams stay the same in number and kind,
 * and tells what the disk gives when it sets the pace. A window lasts a fixed time, and tells what it gave at least.
 */
final class DiskMeter {
    /** What set the pace. */
    enum Regime {
        /** Not the disk. */
        SLACK,
        /** A read into the cache. It waits for nothing but the disk, and reports no progress. */
        LOADING,
        /** Some large stream waited for the disk. */
        SATURATED,
        SMALL_READS
    }

    /** A stream is found to be held back only a little after it has begun to be, so shorter stretches prove nothing. */
    private static final long DOUBT_NANOS = 70_000_000;

    /** Progress may be reported late, so a rate is taken between two reports. */
    private static final class Tally {
        private boolean reported;
        private long firstNanos;
        private long lastNanos;
        private long bytes;

        void add(long moreBytes, long nowNanos) {
            if (!reported) {
                reported = true;
                firstNanos = nowNanos;
            }
            bytes += nowNanos == firstNanos ? 0 : moreBytes;
            lastNanos = nowNanos;
        }

        long nanos() {
            return reported ? lastNanos - firstNanos : 0;
        }

        void restart(long nowNanos) {
            reported &= lastNanos == nowNanos;
            firstNanos = nowNanos;
            bytes = 0;
        }
    }

    private final DiskProfile profile;
    private Regime regime = Regime.SLACK;
    private int streams;
    private boolean keptWaiting;

    private final Tally stretch = new Tally();
    private long stretchStartNanos;
    private int stretchReads;

    private final Tally window = new Tally();
    private long windowStartNanos;
    private long accountedNanos;
    private double streamNanos;
    private long waitedNanos;
    private long diskBoundNanos;
    private long loadEndedNanos;
    private boolean idleWithWork;

    // Totals, for operators.
    long reads;
    long readBytes;
    long idleWithWorkNanos;

    DiskMeter(DiskProfile profile) {
        this.profile = profile;
    }

    void progressed(long bytes, long nowNanos) {
        stretch.add(bytes, nowNanos);
        window.add(bytes, nowNanos);
    }

    /** @param amongLoads whether nothing but loads shared the disk with it */
    void ended(DiskStream stream, boolean wasRead, boolean amongLoads, long nowNanos) {
        stretchReads++;
        reads += wasRead ? 1 : 0;
        readBytes += wasRead ? stream.sizeBytes : 0;
        if (stream instanceof CacheRead load) {
            // Loads that overlap are counted one after the other.
            long nanos = Math.min(nowNanos - load.startedNanos, Math.abs(nowNanos - loadEndedNanos));
            loadEndedNanos = nowNanos;
            if (wasRead && amongLoads) {
                profile.loaded(load.sizeBytes, nanos);
            }
        }
    }

    /** The stretch may not have been the disk's doing. */
    void streamHeldBack() {
        if (regime == Regime.SATURATED) {
            regime = Regime.SLACK;
        }
    }

    /** Whether there is enough to learn from. */
    boolean isRipe() {
        return window.nanos() >= DiskProfile.SAMPLE_NANOS;
    }

    /** Call before the streams change. */
    void account(long nowNanos) {
        long nanos = nowNanos - accountedNanos;
        accountedNanos = nowNanos;
        streamNanos += (double) streams * (double) nanos;
        waitedNanos += keptWaiting ? nanos : 0;
        idleWithWorkNanos += idleWithWork ? nanos : 0;
        if (streams == 0) {
            restartWindow(nowNanos);
        } else if (isRipe()) {
            if (stretch.nanos() >= DOUBT_NANOS) {
                closeStretch(nowNanos);
            }
            double windowNanos = (double) (nowNanos - windowStartNanos);
            profile.window(
                    streamNanos / windowNanos,
                    (double) window.bytes * 1e9 / (double) window.nanos(),
                    Math.min(1, (double) diskBoundNanos / windowNanos),
                    waitedNanos);
            restartWindow(nowNanos);
        }
    }

    /** Call after the streams may have changed. */
    void enter(Regime next, int nextStreams, boolean nextKeptWaiting, boolean nextIdleWithWork, long nowNanos) {
        if (regime != next || (streams != nextStreams && next == Regime.SATURATED)) {
            closeStretch(nowNanos);
        }
        regime = next;
        streams = nextStreams;
        keptWaiting = nextKeptWaiting;
        idleWithWork = nextIdleWithWork;
    }

    private void closeStretch(long nowNanos) {
        long nanos = nowNanos - stretchStartNanos;
        if (regime == Regime.LOADING) {
            diskBoundNanos += nanos;
        } else if (regime == Regime.SMALL_READS) {
            profile.busyWithSmallReads(stretchReads, nanos);
            diskBoundNanos += profile.isSeekless() ? 0 : nanos;
        } else if (regime == Regime.SATURATED && nanos >= DOUBT_NANOS) {
            diskBoundNanos += nanos;
            if (stretch.nanos() >= DOUBT_NANOS) {
                profile.saturated(streams, stretch.bytes, stretch.nanos());
            }
        }
        stretchStartNanos = nowNanos;
        stretchReads = 0;
        stretch.restart(nowNanos);
    }

    private void restartWindow(long nowNanos) {
        window.restart(nowNanos);
        windowStartNanos = nowNanos;
        streamNanos = 0;
        waitedNanos = 0;
        diskBoundNanos = 0;
    }
}
