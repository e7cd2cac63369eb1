package io.foreflow.agent.supervisor;

import java.util.ArrayDeque;

/** Decides when an agent has failed too often. Each failure costs a fetch one of Spark's three retries. */
final class Failures {
    static final int TOO_MANY = 3;
    static final long WITHIN_NANOS = 30_000_000_000L;

    private final ArrayDeque<Long> recentNanos = new ArrayDeque<>();

    /** Counts one, and returns whether that is too many. */
    boolean add(long nowNanos) {
        recentNanos.removeIf(nanos -> nowNanos - nanos > WITHIN_NANOS);
        recentNanos.add(nowNanos);
        return recentNanos.size() >= TOO_MANY;
    }
}
