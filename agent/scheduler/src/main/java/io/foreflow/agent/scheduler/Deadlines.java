package io.foreflow.agent.scheduler;

import io.foreflow.common.model.MapOutput;

/** Every limit on how long a fetch is held. They count from its arrival, and follow from the frameworks' timeouts. */
final class Deadlines {
    private static final long SECOND_NANOS = 1_000_000_000;

    /** Spark gives up on a connection that brings no whole chunk for this long. */
    private static final long CHUNK_TIMEOUT_NANOS = 120 * SECOND_NANOS;

    /** Hadoop gives up on one that brings no byte for this long. */
    private static final long BYTE_TIMEOUT_NANOS = 180 * SECOND_NANOS;

    /** The longest that a brake holds a fetch at an idle disk. */
    static final long BRAKE_NANOS = CHUNK_TIMEOUT_NANOS * 4 / 15;

    /** A fetch goes before all others, with time left for the streams in its way to finish. */
    static final long OVERDUE_NANOS = CHUNK_TIMEOUT_NANOS * 23 / 60;

    /** A trickle brings no whole chunk, so a stream stops yielding with half of the time left. */
    static final long YIELD_NANOS = CHUNK_TIMEOUT_NANOS / 2;

    /** Only short runs are read for a fetch this old. Where runs queue in the kernel, that begins when it is overdue. */
    static final long RUNS_NANOS = CHUNK_TIMEOUT_NANOS / 2;

    /** What a load may take for each seek's worth of its bytes, on a slow disk that it shares. */
    private static final long SLOW_SEEK_NANOS = SECOND_NANOS / 16;

    private Deadlines() {}

    /** When a load of so many seeks' worth is taken to have failed, and the fetches that wait for it go to the gate. */
    static long loadNanos(double seeks) {
        return CHUNK_TIMEOUT_NANOS / 2 + (long) (seeks * SLOW_SEEK_NANOS);
    }

    /** When a fetch is let go, whatever holds it. */
    static long holdNanos(MapOutput output) {
        return output.isKeptAliveByTrickle() ? BYTE_TIMEOUT_NANOS * 8 / 9 : CHUNK_TIMEOUT_NANOS * 3 / 4;
    }
}
