package io.foreflow.agent.session;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks at the connections every few milliseconds, and records what {@code foreflow check} needs of holds. */
public final class ConnectionHistory {
    private static final long SECOND_NANOS = 1_000_000_000;

    private record Wait(ServedFetch fetch, long sinceNanos) {}

    private final History history;
    private final Collection<ServedConnection> connections;
    private final Obedience ordered;
    private Map<ServedConnection, Wait> waits = Map.of();
    private long recordedWaitsNanos = System.nanoTime();

    public ConnectionHistory(History history, Session session) {
        this.history = history;
        this.connections = session.busy;
        ordered = new Obedience(history, "ordered");
    }

    /** A lease has begun or lapsed. */
    public void leaseChanged() {
        ordered.leaseChanged();
    }

    /** {@code term} is that of the last lease. */
    public void sample(long term, long nowNanos) {
        ordered.look(
                connections.stream().flatMap(ServedConnection::fetches).anyMatch(Fetch::waitsOnLeadersWord),
                term,
                nowNanos);
        followWaits(nowNanos);
        if (nowNanos - recordedWaitsNanos >= SECOND_NANOS) {
            recordedWaitsNanos = nowNanos;
            waits.values().stream()
                    .filter(wait -> nowNanos - wait.sinceNanos >= SECOND_NANOS)
                    .forEach(wait -> record(wait, nowNanos));
        }
    }

    /** A request waits for its disk only while its connection is free. A brake is a decision, with its own deadline. */
    private void followWaits(long nowNanos) {
        Map<ServedConnection, Wait> next = new HashMap<>();
        for (ServedConnection connection : connections) {
            ServedFetch oldest = connection.held.isEmpty() ? null : connection.held.first();
            if (oldest != null && connection.sent.isEmpty() && !connection.isHeldBack && !oldest.isBraked()) {
                Wait last = waits.get(connection);
                next.put(connection, last != null && last.fetch == oldest ? last : new Wait(oldest, nowNanos));
            }
        }
        waits = next;
    }

    private void record(Wait wait, long nowNanos) {
        List<Integer> disks = List.of(wait.fetch.block().output().disk());
        history.record("waiting", "disks", disks, "since_us", HistoryFiles.wallMicrosAgo(nowNanos - wait.sinceNanos));
    }
}
