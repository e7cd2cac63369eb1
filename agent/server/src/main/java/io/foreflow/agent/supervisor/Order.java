package io.foreflow.agent.supervisor;

/** What a supervisor writes to its worker's standard input. Each is one byte, its ordinal. */
enum Order {
    /** Begin to serve. */
    START,
    /** Answer with {@link Signal#PREPARED}, and let no drain end before {@link #MAY_LEAVE}. */
    STAY,
    /** The next worker is prepared. */
    MAY_LEAVE,
    /** From a supervisor that has adopted the worker: drain, so that one of its own can follow. */
    RETIRE,
    /** The supervisor has been told to stop, and may or may not be started again. */
    STOPPING
}
