package io.foreflow.common.plan;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;

/** What watching a framework from outside reveals on one host. */
public interface Observer {
    void outputWritten(MapOutput output, long nowNanos);

    void outputRemoved(MapOutput output, long nowNanos);

    /**
     * A reducer on this host is about to fetch partitions {@code [firstPartition, endPartition)}. It is a hint, from a
     * log line or from the reducer's first request: it may be wrong, and it may be repeated.
     */
    void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos);

    /** A stage has begun to read a shuffle that another has read before, as a sort does after sampling it. */
    default void shuffleReadAgain(Shuffle shuffle, long nowNanos) {}

    /** That reducer has ended, and so has had whatever it reads straight from this host's files. */
    default void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}
}
