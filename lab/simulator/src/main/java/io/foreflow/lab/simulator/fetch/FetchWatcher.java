package io.foreflow.lab.simulator.fetch;

/** Hears of every fetch, in its server's zone, so that a night can be judged without asking the scheduler. */
public interface FetchWatcher {
    FetchWatcher NONE = new FetchWatcher() {};

    default void arrived(BlockFetch fetch, long nowNanos) {}

    /** Its request has been passed on to the server.   */
    default void released(BlockFetch fetch, long nowNanos) {}

    default void ended(BlockFetch fetch, long nowNanos) {}

    default void secondPassed() {}
}
