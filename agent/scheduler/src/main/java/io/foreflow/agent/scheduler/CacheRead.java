package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;

/** The scheduler's state for one {@link Load}. */
final class CacheRead extends DiskStream {
    final int first;
    final int end;

    CacheRead(LocalOutput output, Block range) {
        super(output, range.sizeBytes(), true);
        this.first = range.firstPartition();
        this.end = range.endPartition();
    }
}
