package io.foreflow.agent.session;

import io.foreflow.linux.ProcessState;
import java.util.function.LongSupplier;

/**
 * Counts for how long requests have had to wait for the event loop: while it had no core, and while it had more work than it could
 * get through. Only that loop may ask.
 */
public final class LoopDelay implements LongSupplier {
    /** A loop that sleeps for less of its time is behind. */
    private static final double SLEEP_SHARE_MIN = 0.15;

    private final LongSupplier clockNanos;
    private final LongSupplier workingNanos;
    private final LongSupplier runningNanos;
    private final LongSupplier coreWaitNanos;
    private long lookedNanos;
    private long workedNanos;
    private long ranNanos;
    private long waitedNanos;
    private long behindNanos;

    LoopDelay(
            LongSupplier clockNanos, LongSupplier workingNanos, LongSupplier runningNanos, LongSupplier coreWaitNanos) {
        this.workingNanos = workingNanos;
        this.clockNanos = clockNanos;
        this.runningNanos = runningNanos;
        this.coreWaitNanos = coreWaitNanos;
        lookedNanos = clockNanos.getAsLong();
    }

    public static LoopDelay ofCallingThread() {
        return new LoopDelay(
                System::nanoTime, AgentLoop::workedNanos, ProcessState::runningNanos, ProcessState::coreWaitNanos);
    }

    @Override
    public long getAsLong() {
        long nanos = clockNanos.getAsLong() - lookedNanos;
        long moreRanNanos = runningNanos.getAsLong() - ranNanos;
        long moreWaitedNanos = coreWaitNanos.getAsLong() - waitedNanos;
        long moreWorkedNanos = workingNanos.getAsLong() - workedNanos;
        // To Linux a collection looks like sleep, and the loop cannot time its wait for a core on waking.
        long awakeNanos = Math.max(moreWorkedNanos, moreRanNanos + moreWaitedNanos);
        if ((double) (nanos - awakeNanos) < SLEEP_SHARE_MIN * (double) nanos) {
            behindNanos += awakeNanos - moreWaitedNanos;
        }
        workedNanos += moreWorkedNanos;
        lookedNanos += nanos;
        ranNanos += moreRanNanos;
        waitedNanos += moreWaitedNanos;
        return waitedNanos + behindNanos;
    }
}
