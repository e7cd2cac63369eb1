package io.foreflow.agent.frameworks.spark;

/** What one application's logs say about its map outputs on this host. */
interface Maps {
    /** Whether adaptive execution may be coalescing and splitting its partitions. */
    boolean isAdaptive();

    /** A task's place in its stage, or {@link io.foreflow.common.model.MapOutput#NO_PLACE}. An output bears its task's id. */
    int placeOf(long task);
}
