package io.foreflow.controller.health;

import io.foreflow.protocol.Protocol;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The hosts that have been marked in the last few seconds. Safe from any thread. */
public final class RecentHosts {
    /** It spans a lost probe. */
    private static final long SPAN_NANOS = 3 * Protocol.PROBE_NANOS;

    private final Map<Integer, Long> markedNanos = new ConcurrentHashMap<>();

    public void mark(int host, long nowNanos) {
        markedNanos.put(host, nowNanos);
    }

    BitSet at(long nowNanos) {
        BitSet hosts = new BitSet();
        markedNanos.forEach((host, nanos) -> hosts.set(host, nowNanos - nanos < SPAN_NANOS));
        return hosts;
    }
}
