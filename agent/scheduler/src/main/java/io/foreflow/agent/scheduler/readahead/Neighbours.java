package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.cache.BlockCache;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.gate.Gates;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.Block;
import org.jspecify.annotations.Nullable;

/**
 * Saves a contended disk the seeks between blocks of middling size. When a fetch has its turn, its neighbours in the
 * file are read with it: those that have been asked for, and those of running reducers if there is memory to spare.
 */
final class Neighbours implements ReadPolicy {
    /** Blocks that have not been asked for can wait long for their fetches, so they get only this part of the memory. */
    private static final double UNASKED_SHARE = 0.5;

    private final BlockCache cache;
    private final Runs runs;
    private final Gates gates;

    Neighbours(BlockCache cache, Runs runs, Gates gates) {
        this.cache = cache;
        this.runs = runs;
        this.gates = gates;
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        if (waiter == null || !waiter.isLoadable() || 4 * waiter.sizeBytes > 3 * runs.usualBytes) {
            return null;
        }
        LocalOutput output = waiter.output;
        Block block = waiter.block();
        if (gates.of(disk).queue.reads.size() < 2
                || cache.holdsAny(output, block.firstPartition(), block.endPartition())) {
            return null;
        }
        Block range = around(waiter);
        // The fetch waits for the whole run, which only a queue as long as that repays.
        return range.equals(block) || gates.of(disk).queue.bytes < range.sizeBytes() ? null : range;
    }

    /** The fetch's block, of which the cache must hold nothing, and the neighbours that are worth reading with it. */
    Block around(Read read) {
        LocalOutput output = read.output;
        boolean spare = cache.heldBytes() < UNASKED_SHARE * cache.capacityBytes();
        return runs.extend(
                output,
                read.firstPartition,
                read.endPartition,
                Math.min(Math.min(2 * runs.usualBytes, gates.of(output.disk).runBytes()), cache.freeBytes()),
                partition -> (spare && output.shuffle.seen.get(partition)) || output.isAskedFor(partition));
    }
}
