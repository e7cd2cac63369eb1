package io.foreflow.agent.hooks;

import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time for which the kernel lets one hook's marks pass. All connections to a port share it, so a renewal costs the same however
 * many there are. A server gets none while it is paused.
 */
final class ServerMarks {
    /** Probes go out with renewals, so the second renewal after an unanswered one is withheld. */
    private static final long SILENCE_NANOS = 30_000_000;

    /** The lease's end is often where it was, but for rounding, and the kernel need then be told nothing. */
    private static final long SAME_END_NANOS = 2_000_000;

    private final Paths paths;
    /** Only those with a socket that may have a mark. */
    private final Map<Integer, Port> ports = new HashMap<>();

    private final Runnable probe;
    private final LongSupplier clockNanos;

    private OptionalLong unansweredSinceNanos = OptionalLong.empty();

    ServerMarks(Paths paths, Runnable probe, LongSupplier clockNanos) {
        this.paths = paths;
        this.probe = probe;
        this.clockNanos = clockNanos;
    }

    /** The answer may only have been read late, so a renewal that was withheld follows at once. */
    void probed(long nowNanos) {
        unansweredSinceNanos = OptionalLong.empty();
        ports.values().forEach(port -> port.renew(nowNanos));
    }

    private boolean isPaused(long nowNanos) {
        return nowNanos - unansweredSinceNanos.orElse(nowNanos) >= SILENCE_NANOS;
    }

    void renew(long nowNanos) {
        if (unansweredSinceNanos.isEmpty() && !ports.isEmpty()) {
            unansweredSinceNanos = OptionalLong.of(nowNanos);
            probe.run();
        }
        ports.values().forEach(port -> port.renew(nowNanos));
    }

    /** Once a port's time has run out, it gets no more until every old mark is off. */
    boolean allow(HookedSocket socket, int dscp, long nowNanos) {
        Port port = ports.computeIfAbsent(socket.server.getPort(), number -> new Port(socket.server, nowNanos));
        boolean allowed = port.hasTime(nowNanos)
                && (port.marked.contains(socket) || !isPaused(nowNanos))
                && !port.unmarking.contains(socket)
                && port.name(dscp);
        if (allowed) {
            port.marked.add(socket);
        }
        dropIfUnused(port);
        return allowed;
    }

    boolean hasTime(HookedSocket socket, long nowNanos) {
        Port port = ports.get(socket.server.getPort());
        return port != null && port.hasTime(nowNanos);
    }

    /** The socket is to have no mark. {@code stillHasOne} is the hook's latest word. */
    void unmarked(HookedSocket socket, boolean stillHasOne, long nowNanos) {
        Port port = ports.computeIfAbsent(socket.server.getPort(), number -> new Port(socket.server, nowNanos));
        if (stillHasOne) {
            port.unmarking.add(socket);
        } else {
            port.unmarking.remove(socket);
        }
        port.marked.remove(socket);
        if (port.marked.isEmpty()) {
            port.end(nowNanos);
        }
        dropIfUnused(port);
    }

    private void dropIfUnused(Port port) {
        if (port.marked.isEmpty() && port.unmarking.isEmpty()) {
            ports.remove(port.server.getPort());
        }
    }

    private long marksEndNanos(long nowNanos) {
        return nowNanos + TimeUnit.MILLISECONDS.toNanos(paths.marksMillis(nowNanos));
    }

    private final class Port {
        final InetSocketAddress server;
        final Set<HookedSocket> marked = new HashSet<>();
        /** Those whose mark the hook has yet to take off. */
        final Set<HookedSocket> unmarking = new HashSet<>();
        /** The kernel clears only marks that it has been told of. */
        final BitSet named = new BitSet();

        long endNanos;

        Port(InetSocketAddress server, long nowNanos) {
            this.server = server;
            this.endNanos = marksEndNanos(nowNanos);
        }

        boolean hasTime(long nowNanos) {
            return nowNanos - endNanos < 0;
        }

        boolean name(int dscp) {
            named.set(dscp, named.get(dscp) || tell(dscp));
            return named.get(dscp);
        }

        void renew(long nowNanos) {
            long nextEndNanos = marksEndNanos(nowNanos);
            long gainNanos = nextEndNanos - endNanos;
            if (hasTime(nowNanos)
                    && (gainNanos < -SAME_END_NANOS || (gainNanos > SAME_END_NANOS && !isPaused(nowNanos)))) {
                endNanos = nextEndNanos;
                for (int dscp : named.stream().toArray()) {
                    named.set(dscp, tell(dscp));
                }
            }
        }

        void end(long nowNanos) {
            endNanos = nowNanos;
            if (!named.isEmpty()) {
                named.clear();
                paths.expiry.end(server);
            }
        }

        /** The kernel counts from when it is told, and this thread may have lost its core since its turn began. */
        private boolean tell(int dscp) {
            int millis = (int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, endNanos - clockNanos.getAsLong()));
            return paths.expiry.renew(server, millis, dscp) && millis > 0;
        }
    }
}
