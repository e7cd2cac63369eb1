package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.Drain;
import io.foreflow.agent.server.HostService;
import io.foreflow.agent.server.Problems;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's end of the pipes to its supervisor. A worker that serves goes on when they close, as an orphan, until the next
 * supervisor opens them again. Only if the last one was told to stop, and none follows it, does the orphan stop too.
 */
final class Lifeline {
    static final long BEAT_MILLIS = 100;

    /** A stop cannot be told from the first half of a restart. This covers the second half on a busy host. */
    static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** As {@code foreflow drain} has by default. */
    private static final long RETIRE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A few beats. A successor is better started by the supervisor, so its word does not outlast it by much if it is paused. */
    private static final long PERMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * BEAT_MILLIS);

    private static final Logger LOG = LoggerFactory.getLogger(Lifeline.class);

    private final OutputStream signals = new FileOutputStream(FileDescriptor.out);
    private volatile boolean needsPermission;
    private volatile long permittedUntilNanos = System.nanoTime();
    private volatile boolean ending;
    private volatile Optional<String> calledOff = Optional.empty();
    private volatile boolean orphaned;

    /** Warms up, unless clients are waiting already. The result comes later, and is false if the supervisor goes before it says start. */
    CompletableFuture<Boolean> prepare(Runnable warmUp) {
        Optional<Order> first = read();
        if (!first.equals(Optional.of(Order.STAY))) {
            return CompletableFuture.completedFuture(first.isPresent());
        }
        needsPermission = true;
        if (!hasMoreOrders()) {
            warmUp.run();
        }
        send(Signal.PREPARED);
        return CompletableFuture.supplyAsync(
                () -> read().isPresent(), task -> Worker.runInBackground("start-watch", task));
    }

    /** From now on a drain waits for the supervisor's word. */
    void govern(Drain drain, Problems problems) {
        drain.leaveOnlyIf(() -> ending || !needsPermission || System.nanoTime() - permittedUntilNanos < 0);
        problems.watch(
                "The last drain was called off, so this agent runs with the last settings that worked",
                () -> calledOff);
        Supplier<Optional<String>> alone =
                () -> orphaned ? Optional.of("its supervisor has gone; start one") : Optional.empty();
        drain.refuseIf(alone);
        problems.watch("Nothing would replace this agent", alone);
    }

    /** Begins a drain that no operator has asked for. */
    CompletableFuture<Drain.Outcome> retire(Drain drain) {
        send(Signal.RETIRES);
        return drain.begin(RETIRE_LIMIT_NANOS);
    }

    /** Drains in about a second at most, with or without a successor. */
    void end(Drain drain) {
        ending = true;
        drain.begin(0);
    }

    /**
     * Returns once the service has stopped, so that a process that then cannot exit is not taken for one that serves. The loop
     * itself never writes, since the pipe of a paused supervisor fills.
     */
    void beatFor(HostService service) {
        while (!service.stopped().isDone()) {
            send(Signal.BEAT);
            if (service.drain().isUnderWay() && needsPermission && !ending) {
                send(Signal.NEEDS_SUCCESSOR);
            }
            service.loop()
                    .schedule(() -> {}, BEAT_MILLIS, TimeUnit.MILLISECONDS)
                    .syncUninterruptibly();
        }
    }

    /** Follows one supervisor after another, and returns when none is to come. */
    void obey(Drain drain, Supplier<String> whyCalledOff, Runnable offerSockets, Runnable withdrawOffer) {
        for (Optional<Order> order = read(); ; ) {
            boolean stopping = false;
            for (; order.isPresent(); order = read()) {
                switch (order.get()) {
                    case MAY_LEAVE -> permitFor(drain.isUnderWay() ? PERMISSION_NANOS : 0);
                    case RETIRE -> drain.begin(RETIRE_LIMIT_NANOS);
                    case STOPPING -> stopping = true;
                    case STAY -> stay(drain, whyCalledOff);
                    case START -> {}
                }
            }
            permitFor(0);
            offerSockets.run();
            orphaned = true;
            LOG.warn(
                    "The supervisor has gone. This process serves on until another takes over{}",
                    stopping ? ", or for " + TimeUnit.NANOSECONDS.toSeconds(LINGER_NANOS) + " s" : "");
            long sinceNanos = System.nanoTime();
            for (order = read(); order.isEmpty(); order = read()) {
                if (stopping && System.nanoTime() - sinceNanos >= LINGER_NANOS) {
                    return;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(BEAT_MILLIS));
            }
            orphaned = false;
            withdrawOffer.run();
        }
    }

    private void stay(Drain drain, Supplier<String> whyCalledOff) {
        permitFor(0);
        String reason = whyCalledOff.get();
        if (!ending) {
            calledOff = Optional.of(reason);
            drain.callOff(reason);
        }
    }

    private void permitFor(long nanos) {
        permittedUntilNanos = System.nanoTime() + nanos;
        needsPermission = true;
    }

    private static boolean hasMoreOrders() {
        try {
            return System.in.available() > 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** Blocks, unless no supervisor has the pipe open. */
    private static Optional<Order> read() {
        try {
            int next = System.in.read();
            return next < 0 ? Optional.empty() : Optional.of(Order.values()[next]);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    void send(Signal signal) {
        try {
            signals.write(signal.ordinal());
        } catch (IOException e) {
            LOG.trace("No supervisor listens", e);
        }
    }
}
