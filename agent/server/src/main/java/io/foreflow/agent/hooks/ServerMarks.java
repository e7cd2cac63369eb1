package io.foreflow.agent.hooks;

import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The time for which the kernel lets one hook's marks pass. All connections to a port share it, so a renewal costs the same however
 * many there are. It would also keep alive a mark that a paused server has failed to take off, so such a server gets none.
 */
final class ServerMarks {
    /** With the last renewal's time, that is under 200 ms. */
    private static final long UNMARKING_NANOS = 50_000_000;

    /** The lease's end is often where it was, but for rounding, and the kernel need then be told nothing. */
    private static final long SAME_END_NANOS = 2_000_000;

    private final Paths paths;
    /** Only those with a socket that may have a mark. */
    private final Map<Integer, Port> ports = new HashMap<>();

    ServerMarks(Paths paths) {
        this.paths = paths;
    }

    void renew(long nowNanos) {
        ports.values().forEach(port -> port.renew(nowNanos));
    }

    /** Once a port's time has run out, it gets no more until every old mark is off. */
    boolean allow(HookedSocket socket, int dscp, long nowNanos) {
        Port port = ports.computeIfAbsent(socket.server.getPort(), number -> new Port(socket.server, nowNanos));
        boolean allowed = port.hasTime(nowNanos) && !port.unmarking.containsKey(socket) && port.name(dscp, nowNanos);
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
            port.unmarking.putIfAbsent(socket, nowNanos);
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
        /** Since when each has kept a mark against its order, the oldest first. */
        final Map<HookedSocket, Long> unmarking = new LinkedHashMap<>();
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

        boolean name(int dscp, long nowNanos) {
            named.set(dscp, named.get(dscp) || tell(dscp, nowNanos));
            return named.get(dscp);
        }

        void renew(long nowNanos) {
            boolean obeys = unmarking.isEmpty()
                    || nowNanos - unmarking.values().iterator().next() < UNMARKING_NANOS;
            long nextEndNanos = marksEndNanos(nowNanos);
            long gainNanos = nextEndNanos - endNanos;
            if (hasTime(nowNanos) && (gainNanos < -SAME_END_NANOS || (obeys && gainNanos > SAME_END_NANOS))) {
                endNanos = nextEndNanos;
                for (int dscp : named.stream().toArray()) {
                    named.set(dscp, tell(dscp, nowNanos));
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

        private boolean tell(int dscp, long nowNanos) {
            return paths.expiry.renew(server, (int) TimeUnit.NANOSECONDS.toMillis(endNanos - nowNanos), dscp);
        }
    }
}
