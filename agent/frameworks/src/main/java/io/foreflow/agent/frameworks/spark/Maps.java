package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.MapOutput;

/** What is known of one application besides its files, and what that learns from them. */
interface Maps {
    void written(int shuffle, MapOutput output);

    /** One of the outputs that were {@link #written} has gone. */
    void removed(int shuffle);

    /** Whether adaptive execution may be coalescing and splitting its partitions. */
    boolean isAdaptive();

    /** Whether the agent hears of its calls to the shuffle service. Safe from any thread. */
    boolean usesAgent();

    /** A task's place in its stage, or {@link MapOutput#NO_PLACE}. An output bears its task's id. */
    int placeOf(long task);
}
