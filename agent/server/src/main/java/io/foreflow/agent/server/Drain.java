package io.foreflow.agent.server;

/**
 * Waits for a good moment to stop: one when no fetch is open and none has just ended, whose last bytes might still be
 * on their way. A busy host may have no such moment, and then the frameworks' retries cover what is cut.
 */
final class Drain {
    static final long QUIET_NANOS = 200_000_000;

    private final Timers timers;
    private final FetchCounts counts;
    private final long deadlineNanos;
    private final Runnable stop;

    private Drain(Timers timers, FetchCounts counts, long limitNanos, Runnable stop) {
        this.timers = timers;
        this.counts = counts;
        this.deadlineNanos = timers.nanoTime() + limitNanos;
        this.stop = stop;
    }

    static void begin(Timers timers, FetchCounts counts, long limitNanos, Runnable stop) {
        new Drain(timers, counts, limitNanos, stop).watch();
    }

    private void watch() {
        long endedBefore = counts.ended();
        timers.after(QUIET_NANOS, () -> {
            if (counts.requested == endedBefore || timers.nanoTime() - deadlineNanos >= 0) {
                stop.run();
            } else {
                watch();
            }
        });
    }
}
