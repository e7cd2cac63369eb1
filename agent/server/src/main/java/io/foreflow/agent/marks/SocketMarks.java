package io.foreflow.agent.marks;

import io.foreflow.agent.session.Timers;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Steering;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * Steers ordinary TCP connections by the DSCP of their sockets. A mark applies to all that the kernel sends from then
 * on, so it is taken off again when the lease lapses, when the connection stalls and when it falls idle. One thread
 * owns it, and time is an argument. If that thread stalls, the hook and the kernel each end the marks by themselves.
 */
public final class SocketMarks implements MeterBinder {
    /** Between two reviews. The agent then wakes this often anyway, to renew the hooks' leases. */
    static final long REVIEW_NANOS = 20_000_000;

    /** A look at a socket takes two system calls, and the thread has leases to renew. More sockets than this take turns. */
    static final int LOOKS_PER_REVIEW_MAX = 500;

    /**
     * A move reorders the packets in flight, which TCP takes for loss. An executor's many small fetches share one
     * connection, so without this it would move with each. See journal/steering-real-tcp.md.
     */
    private static final long DWELL_NANOS = 2_000_000_000;

    /** A mark that runs out again this soon stays off for as long, as under a lease that is always renewed at the last moment. */
    private static final long UNSTEADY_NANOS = 3 * DWELL_NANOS;
    /** So that the kernel's first retransmission already takes another path. */
    private static final long BEFORE_TIMEOUT_NANOS = 75_000_000;

    /** After this an open connection is no longer looked at, until its next fetch. */
    private static final long IDLE_NANOS = 1_000_000_000;

    /** What is needed of a TCP socket. */
    public interface Socket {
        void setDscp(int dscp);

        /** The hook and the kernel end a mark that was not renewed in time. */
        boolean isMarked();

        Flight flight();

        boolean isMarkable();

        /** A mark then steers until the present lease ends, whatever becomes of any process. If this fails, the socket may have none. */
        boolean renewMark(int dscp);
    }

    /**
     * What TCP knows of a connection.
     *
     * @param packets sent and not yet acknowledged, which may be a probe of a reader that has no room
     * @param unsentBytes written, and waiting for the reader or the network
     * @param sinceAcknowledgedNanos since anything new was
     * @param timeoutNanos how long it waits for an acknowledgement before it first sends them again
     */
    public record Flight(
            long packets, long unsentBytes, long sinceSentNanos, long sinceAcknowledgedNanos, long timeoutNanos) {
        public static final Flight CLOSED = new Flight(0, 0, Long.MAX_VALUE, Long.MAX_VALUE, 0);
    }

    private final LongUnaryOperator leaseLeftNanos;
    private final LongConsumer onSteered;
    private final SplittableRandom random = new SplittableRandom();
    /** Those that have a mark, or are waiting for one. The next to be looked at comes first. */
    private final ReferenceLinkedOpenHashSet<Mark> watched = new ReferenceLinkedOpenHashSet<>();

    /** By the far rack. Hadoop's connections are short, and each would otherwise have to find a dead path for itself. */
    private final Map<Integer, MarkBackoff> rackBackoffs = new HashMap<>();

    /** Metrics read it from another thread. */
    private final AtomicInteger allowedMarks = new AtomicInteger();

    private Runnable onWatched = () -> {};
    private boolean isReviewDue;
    private CodePoints codes;
    private boolean on = true;
    private long stalls;

    /** {@code onSteered} hears the time whenever a socket is marked, or is seen to have sent with its mark. */
    public SocketMarks(CodePoints codes, LongUnaryOperator leaseLeftNanos, LongConsumer onSteered) {
        this.codes = codes;
        this.leaseLeftNanos = leaseLeftNanos;
        this.onSteered = onSteered;
    }

    /** The switches now act on other marks, or on none. They have as many spines as before. */
    public void follow(Optional<CodePoints> next) {
        if (!next.equals(Optional.of(codes))) {
            clearAll();
        }
        on = next.isPresent();
        codes = next.orElse(codes);
    }

    public boolean isOn() {
        return on;
    }

    /** Whether any connection has a mark, or is waiting for one. */
    public boolean isWatching() {
        return !watched.isEmpty();
    }

    /** Every connection goes back to hashing until it is steered again. */
    public void clearAll() {
        while (!watched.isEmpty()) {
            watched.first().forget();
        }
    }

    /** From now on it reviews itself, for as long as it {@linkplain #isWatching is watching}. */
    public void reviewOn(Timers timers) {
        onWatched = () -> {
            if (isWatching() && !isReviewDue) {
                isReviewDue = true;
                timers.after(timers.untilRoundNanos(REVIEW_NANOS), () -> {
                    isReviewDue = false;
                    review(timers.nanoTime());
                    onWatched.run();
                });
            }
        };
        onWatched.run();
    }

    void review(long nowNanos) {
        if (isLeased(nowNanos)) {
            for (int looks = Math.min(watched.size(), LOOKS_PER_REVIEW_MAX); looks > 0 && !watched.isEmpty(); looks--) {
                Mark next = watched.first();
                watched.addAndMoveToLast(next);
                next.review(nowNanos);
            }
        } else {
            clearAll();
        }
    }

    private boolean isLeased(long nowNanos) {
        return leaseLeftNanos.applyAsLong(nowNanos) > 0;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("foreflow_marked_connections", allowedMarks, AtomicInteger::get)
                .description("Connections that are being steered by a DSCP mark.")
                .register(registry);
        FunctionCounter.builder("foreflow_marked_stalls", this, marks -> marks.stalls)
                .description("Marks that were taken off because their connections, or the agent, had stalled.")
                .register(registry);
    }

    public Mark on(Socket socket, int farRack) {
        return new Mark(socket, rackBackoffs.computeIfAbsent(farRack, rack -> new MarkBackoff()));
    }

    /** One connection's mark. */
    public final class Mark {
        private final Socket socket;
        private final MarkBackoff backoff = new MarkBackoff();
        private final MarkBackoff rackBackoff;
        /** A class cannot be written without a spine, so a fetch that is left to hashing keeps the last. */
        private int spine = random.nextInt(codes.spines());

        private boolean markable;
        private boolean allowed;
        private int wanted;
        private int present;
        private long movedNanos;
        private long steeredNanos;
        /** The last time that a fetch wanted a mark. */
        private long markWantedNanos;
        /** Until then it moves only while nothing is in flight. */
        private long keptUntilNanos;
        /** Until then it has no mark, because of a stall. */
        private long barredUntilNanos;

        private OptionalLong ranOutNanos = OptionalLong.empty();
        /** The last time that nothing was known to be in flight. */
        private long emptyNanos;

        private long lookedNanos;

        private Mark(Socket socket, MarkBackoff rackBackoff) {
            this.rackBackoff = rackBackoff;
            this.socket = socket;
        }

        public void steer(Steering steering, long nowNanos) {
            int linkClass = codes.classOf(steering.priority());
            boolean placed = steering.label() != Steering.HASHED && steering.label() <= codes.spines();
            spine = placed ? steering.label() - 1 : spine;
            markWantedNanos = wanted == CodePoints.UNMARKED ? markWantedNanos : nowNanos;
            wanted = on && (placed || linkClass > 0) ? codes.of(spine, linkClass) : CodePoints.UNMARKED;
            steeredNanos = nowNanos;
            if (wanted == present || !isLeased(nowNanos)) {
                return;
            }
            if (watched.add(this)) {
                onWatched.run();
                markable = false;
                keptUntilNanos = nowNanos;
                barredUntilNanos = nowNanos;
                emptyNanos = nowNanos;
                lookedNanos = nowNanos;
            }
            markable = markable || socket.isMarkable();
            moveIfDue(socket.flight(), nowNanos);
        }

        private void review(long nowNanos) {
            Flight flight = socket.flight();
            if (hasDeliveredSinceMove(flight, nowNanos)) {
                long deliveredNanos = nowNanos - flight.sinceAcknowledgedNanos;
                backoff.delivered(present, deliveredNanos);
                rackBackoff.delivered(present, deliveredNanos);
            }
            if (flight.packets == 0) {
                emptyNanos = nowNanos;
                if (flight.unsentBytes == 0 && Math.min(flight.sinceSentNanos, nowNanos - steeredNanos) >= IDLE_NANOS) {
                    forget();
                    return;
                }
            }
            long unseenNanos = nowNanos - lookedNanos;
            boolean mayHaveEmptied = emptyNanos == lookedNanos || flight.sinceAcknowledgedNanos < unseenNanos;
            if (unseenNanos > 2 * REVIEW_NANOS && mayHaveEmptied) {
                // What is in flight may only just have been sent.
                emptyNanos = nowNanos - Math.min(nowNanos - emptyNanos, flight.sinceSentNanos);
            }
            lookedNanos = nowNanos;
            long silentNanos = Math.min(flight.sinceAcknowledgedNanos, nowNanos - emptyNanos);
            boolean stalled = flight.packets > 0 && silentNanos >= flight.timeoutNanos - BEFORE_TIMEOUT_NANOS;
            int dscp = present;
            if (stalled && dscp != CodePoints.UNMARKED) {
                backoff.stalled(dscp, nowNanos);
                rackBackoff.stalled(dscp, nowNanos);
            }
            if (stalled || (present != CodePoints.UNMARKED && !flight.equals(Flight.CLOSED) && !socket.isMarked())) {
                stalls += present == CodePoints.UNMARKED ? 0 : 1;
                barredUntilNanos = nowNanos + MarkBackoff.FIRST_WAIT_NANOS;
                keptUntilNanos = !stalled && ranOutAgain(nowNanos) ? nowNanos + UNSTEADY_NANOS : barredUntilNanos;
                set(CodePoints.UNMARKED);
            }
            if (present != CodePoints.UNMARKED && !renew(present)) {
                set(CodePoints.UNMARKED);
            }
            moveIfDue(flight, nowNanos);
            if (present != CodePoints.UNMARKED && flight.sinceSentNanos <= REVIEW_NANOS) {
                onSteered.accept(nowNanos);
            }
        }

        private boolean ranOutAgain(long nowNanos) {
            boolean again =
                    ranOutNanos.isPresent() && nowNanos - ranOutNanos.getAsLong() < UNSTEADY_NANOS + DWELL_NANOS;
            ranOutNanos = OptionalLong.of(nowNanos);
            return again;
        }

        /** The first acknowledgements after a move may be of packets that took the path before. */
        private boolean hasDeliveredSinceMove(Flight flight, long nowNanos) {
            long earlierPacketsNanos = flight.packets == 0 ? 0 : flight.timeoutNanos / 2;
            return flight.sinceAcknowledgedNanos < nowNanos - movedNanos - earlierPacketsNanos;
        }

        private void moveIfDue(Flight flight, long nowNanos) {
            boolean trusted =
                    backoff.allows(wanted, nowNanos) && (wanted == present || rackBackoff.allows(wanted, nowNanos));
            int next = markable && trusted ? wanted : CodePoints.UNMARKED;
            boolean busy = flight.packets > 0;
            // Small fetches between large ones keep the mark, or each would cost the next large ones theirs.
            boolean kept = nowNanos - keptUntilNanos < 0
                    || (wanted == CodePoints.UNMARKED && nowNanos - markWantedNanos < DWELL_NANOS);
            if (next == present || (busy && kept) || nowNanos - barredUntilNanos < 0) {
                return;
            }
            if (next != CodePoints.UNMARKED && !renew(next)) {
                return;
            }
            set(next);
            movedNanos = nowNanos;
            if (present == next && (busy || present != CodePoints.UNMARKED)) {
                keptUntilNanos = nowNanos + DWELL_NANOS;
            }
            if (present != CodePoints.UNMARKED) {
                onSteered.accept(nowNanos);
            }
        }

        private boolean renew(int dscp) {
            setAllowed(socket.renewMark(dscp));
            return allowed;
        }

        private void setAllowed(boolean next) {
            allowedMarks.addAndGet((next ? 1 : 0) - (allowed ? 1 : 0));
            allowed = next;
        }

        public void forget() {
            wanted = CodePoints.UNMARKED;
            set(CodePoints.UNMARKED);
            setAllowed(false);
            watched.remove(this);
        }

        private void set(int dscp) {
            if (dscp != present) {
                present = dscp;
                socket.setDscp(dscp);
            }
        }
    }
}
