package io.foreflow.agent.server;

import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for a moment when stopping would cut nothing. A busy host may have none within the limit, and then the
 * frameworks' retries cover what is cut.
 */
final class Drain {
    private static final long POLL_NANOS = 50_000_000;

    /** Long enough for the operator's command to learn how many connections are about to be cut. */
    private static final long NOTICE_NANOS = 500_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Drain.class);

    /** What {@code /api/cut} answers. */
    record Cut(int connections) {}

    private final Timers timers;
    private final IntSupplier busyConnections;
    private final Runnable stop;
    private int cutConnections;

    Drain(Timers timers, IntSupplier busyConnections, Runnable stop) {
        this.timers = timers;
        this.busyConnections = busyConnections;
        this.stop = stop;
    }

    /** The first look comes later, so that the reply to the operator leaves first. */
    void begin(long limitNanos) {
        long deadlineNanos = timers.nanoTime() + limitNanos;
        timers.after(4 * POLL_NANOS, () -> watch(deadlineNanos));
    }

    Cut cut() {
        return new Cut(cutConnections);
    }

    private void watch(long deadlineNanos) {
        int busy = busyConnections.getAsInt();
        if (busy == 0) {
            stop.run();
        } else if (timers.nanoTime() - deadlineNanos < 0) {
            timers.after(POLL_NANOS, () -> watch(deadlineNanos));
        } else {
            LOG.warn("The drain has reached its limit, and cuts {} busy connection(s)", busy);
            cutConnections = busy;
            timers.after(NOTICE_NANOS, stop);
        }
    }
}
