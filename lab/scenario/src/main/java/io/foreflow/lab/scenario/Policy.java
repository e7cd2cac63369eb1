package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Scalars;

/** Who decides the order and the paths of a run's fetches. */
public enum Policy {
    /** Hashed routing, no gate and no agent. */
    STOCK,
    /** Hashed routing and a first-come gate that is told each disk's true knee. */
    LOCAL,
    /** {@link #LOCAL}, but agents rehash slow transfers and serve the smallest shuffle they see first. */
    LOCAL_ADAPTIVE,
    /** {@link #LOCAL} with a fixed read-ahead and a least-recently-used cache, as an operating system would give. */
    LOCAL_READAHEAD,
    /** Finds large flows from switch counters and moves them by global first fit, with {@link #LOCAL}'s gate. */
    HEDERA,
    /** Knows all sizes: smallest bottleneck first, work-conserving, with hashed routing and {@link #LOCAL}'s gate. */
    VARYS,
    /** The product with default settings. */
    FOREFLOW;

    @Override
    public String toString() {
        return Scalars.format(this);
    }
}
