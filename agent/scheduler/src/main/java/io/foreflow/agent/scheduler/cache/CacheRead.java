package io.foreflow.agent.scheduler.cache;

import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.disk.DiskStream;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.Block;

/** The scheduler's state for one {@link Load}. */
public final class CacheRead extends DiskStream {
    final int first;
    final int end;

    CacheRead(LocalOutput output, Block range) {
        super(output, range.sizeBytes(), true);
        this.first = range.firstPartition();
        this.end = range.endPartition();
    }
}
