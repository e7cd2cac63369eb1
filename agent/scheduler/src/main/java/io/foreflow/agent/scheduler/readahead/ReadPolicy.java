package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.common.model.Block;
import org.jspecify.annotations.Nullable;

/** Proposes what a disk should read into the cache. It changes nothing: what it proposes may not be read. */
public interface ReadPolicy {
    /**
     * Returns a range of which the cache holds nothing, or null to leave the turn to the next policy.
     *
     * @param waiter the fetch that has the disk next unless something is proposed
     */
    @Nullable
    Block propose(int disk, @Nullable Read waiter, long nowNanos);
}
