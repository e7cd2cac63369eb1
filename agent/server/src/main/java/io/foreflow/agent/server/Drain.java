package io.foreflow.agent.server;

import io.foreflow.agent.proxy.Gateway;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until the next process is ready, and then for a moment when stopping would cut nothing. A busy host may have none
 * within the limit, and then the frameworks' retries cover the fetches that are cut.
 */
public final class Drain {
    private static final long POLL_NANOS = 50_000_000;

    /**
     * Long enough for the last clients' first calls to be answered, since Spark never repeats one of those, and for the
     * operator's command to learn how many connections are about to be cut.
     */
    private static final long NOTICE_NANOS = 500_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Drain.class);

    /** What {@code /api/cut} answers. */
    record Cut(int connections) {}

    private final Timers timers;
    private final IntSupplier busyConnections;
    private final Runnable stopAccepting;
    private final Runnable stop;
    private volatile BooleanSupplier mayLeave = () -> true;
    private int cutConnections;

    Drain(Timers timers, IntSupplier busyConnections, Runnable stopAccepting, Runnable stop) {
        this.timers = timers;
        this.busyConnections = busyConnections;
        this.stopAccepting = stopAccepting;
        this.stop = stop;
    }

    static Drain of(Gateway gateway, Timers timers, CompletableFuture<Void> stopped) {
        return new Drain(timers, gateway::busyConnections, gateway::stopAccepting, () -> {
            gateway.hangUp();
            stopped.complete(null);
        });
    }

    /** While a drain is under way, the loop asks this often. No limit overrides it. */
    public void leaveOnlyIf(BooleanSupplier condition) {
        mayLeave = condition;
    }

    /** Safe from any thread. The first look comes later, so that the reply to the operator leaves first. */
    public void begin(long limitNanos) {
        long deadlineNanos = timers.nanoTime() + limitNanos;
        timers.after(4 * POLL_NANOS, () -> watch(deadlineNanos));
    }

    Cut cut() {
        return new Cut(cutConnections);
    }

    private void watch(long deadlineNanos) {
        int busy = busyConnections.getAsInt();
        if (!mayLeave.getAsBoolean() || (busy > 0 && timers.nanoTime() - deadlineNanos < 0)) {
            timers.after(POLL_NANOS, () -> watch(deadlineNanos));
        } else if (busy == 0) {
            stop.run();
        } else {
            LOG.warn("The drain has reached its limit, and cuts {} busy connection(s)", busy);
            cutConnections = busy;
            stopAccepting.run();
            timers.after(NOTICE_NANOS, stop);
        }
    }
}
