package io.foreflow.agent.frameworks.spark;

/** A search visits every disk or every log, so a failed one is repeated only after ten times as long as it took. */
final class SearchPause {
    private static final long PAUSE_MIN_NANOS = 250_000_000;
    private static final long PAUSE_MAX_NANOS = 30_000_000_000L;
    private static final int REST_FACTOR = 10;

    private long nextNanos = System.nanoTime();

    boolean isOver() {
        return System.nanoTime() - nextNanos >= 0;
    }

    void beginAfter(long begunNanos) {
        long nowNanos = System.nanoTime();
        nextNanos =
                nowNanos + Math.min(PAUSE_MAX_NANOS, Math.max(PAUSE_MIN_NANOS, REST_FACTOR * (nowNanos - begunNanos)));
    }
}
