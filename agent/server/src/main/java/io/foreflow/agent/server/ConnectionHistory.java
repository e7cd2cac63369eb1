package io.foreflow.agent.server;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Looks at the connections every few milliseconds, and records what {@code foreflow check} needs of caps and holds. */
final class ConnectionHistory {
    private static final long SECOND_NANOS = 1_000_000_000;

    private record Wait(OpenRequest request, long sinceNanos) {}

    private final History history;
    private final Collection<ServedConnection> connections;
    private final Obedience capped = new Obedience("capped", connection -> connection.answers.isCapped());
    private final Obedience ordered =
            new Obedience("ordered", connection -> connection.open.fetches().anyMatch(Fetch::waitsOnLeadersWord));
    private Map<ServedConnection, Wait> waits = Map.of();
    private long recordedWaitsNanos = System.nanoTime();

    ConnectionHistory(History history, Collection<ServedConnection> connections) {
        this.history = history;
        this.connections = connections;
    }

    /** {@code term} is that of the last lease. */
    void sample(long term, long nowNanos) {
        capped.sample(term, nowNanos);
        ordered.sample(term, nowNanos);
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
            OpenRequest oldest = connection.open.oldestHeld();
            if (oldest != null
                    && connection.isFree()
                    && !oldest.fetches.isEmpty()
                    && !oldest.first().isBraked()) {
                Wait last = waits.get(connection);
                next.put(connection, last != null && last.request == oldest ? last : new Wait(oldest, nowNanos));
            }
        }
        waits = next;
    }

    private void record(Wait wait, long nowNanos) {
        List<Integer> disks = wait.request.fetches.stream()
                .map(fetch -> fetch.block().output().disk())
                .distinct()
                .toList();
        history.record("waiting", "disks", disks, "since_us", HistoryFiles.wallMicrosAgo(nowNanos - wait.sinceNanos));
    }

    /** A state counts only if the next look finds it too. After a pause, a look may come before the lease's timer. */
    private final class Obedience {
        private final GuidedActs acts;
        private final Predicate<ServedConnection> obeys;
        private boolean seen;
        private long seenNanos;
        private long seenTerm;

        Obedience(String event, Predicate<ServedConnection> obeys) {
            this.acts = new GuidedActs(event);
            this.obeys = obeys;
        }

        void sample(long term, long nowNanos) {
            boolean seenNow = connections.stream().anyMatch(obeys);
            if (seen && seenNow && term == seenTerm) {
                acts.add(seenNanos);
                acts.recordIn(history, term);
            }
            seen = seenNow;
            seenNanos = nowNanos;
            seenTerm = term;
        }
    }
}
