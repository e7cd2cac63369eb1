package io.foreflow.common.history;

/**
 * What one process sent and got at its edges, for {@code foreflow check}. Each event is a line of JSON with {@code
 * at_us} (the wall clock, in microseconds), {@code node}, {@code event} and the event's own fields.
 */
@FunctionalInterface
public interface History {
    History NONE = (event, fields) -> {};

    /** Takes the fields as alternating names and values. Safe from any thread. */
    void record(String event, Object... fields);

    /**
     * Records a decision under the time at which it was made, since the process may have been paused since. A history on a
     * simulated clock has no need to tell the two apart.
     */
    default void recordAt(long decidedNanos, String event, Object... fields) {
        record(event, fields);
    }

    /** Whether fields are worth computing. */
    default boolean isKept() {
        return this != NONE;
    }
}
