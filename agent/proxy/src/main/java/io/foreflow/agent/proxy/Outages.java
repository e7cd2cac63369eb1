package io.foreflow.agent.proxy;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How long each server has been failing, over all of its connections. One event loop owns it. */
final class Outages {
    private record Outage(long firstNanos, long lastNanos) {}

    private final long patienceNanos;
    private final Map<String, Outage> byServer = new HashMap<>();

    Outages(Duration patience) {
        patienceNanos = patience.toNanos();
    }

    /**
     * Notes a failure, and returns whether the server has been failing for the whole of the patience. Failures that are
     * that far apart are no outage, since a request may have been held between them.
     */
    boolean failed(String server, long nowNanos) {
        byServer.values().removeIf(outage -> nowNanos - outage.lastNanos() > patienceNanos);
        Outage outage = byServer.merge(
                server, new Outage(nowNanos, nowNanos), (old, next) -> new Outage(old.firstNanos(), nowNanos));
        return nowNanos - outage.firstNanos() >= patienceNanos;
    }

    void answered(String server) {
        byServer.remove(server);
    }
}
