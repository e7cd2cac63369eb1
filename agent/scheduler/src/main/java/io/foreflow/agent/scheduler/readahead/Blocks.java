package io.foreflow.agent.scheduler.readahead;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What has become of each block of one map output. It accounts for the memory that they take. */
final class Blocks {
    final MapOutput file;
    private final Memory memory;
    private final ReadAhead.Host host;
    private final BitSet cached = new BitSet(0);
    /** Cached, served, or not worth reading ahead. */
    private final BitSet settled = new BitSet(0);

    private @Nullable Block reading;

    Blocks(MapOutput file, Memory memory, ReadAhead.Host host) {
        this.file = file;
        this.memory = memory;
        this.host = host;
    }

    long sizeBytes(int partition) {
        return file.sizeBytes(partition, partition + 1);
    }

    boolean isServed(int partition) {
        return settled.get(partition) && !cached.get(partition);
    }

    boolean isOnItsWay(Block block) {
        return reading != null
                && reading.firstPartition() < block.endPartition()
                && block.firstPartition() < reading.endPartition();
    }

    /** Empty partitions of a range need not be. */
    boolean isCached(Block block) {
        int end = block.endPartition();
        for (int gap = cached.nextClearBit(block.firstPartition()); gap < end; gap = cached.nextClearBit(gap + 1)) {
            if (sizeBytes(gap) > 0) {
                return false;
            }
        }
        return true;
    }

    /** The first of {@code partitions} from {@code start} on that is not settled, or -1. */
    int nextUnsettled(BitSet partitions, int start) {
        int partition = partitions.nextSetBit(start);
        while (partition >= 0 && settled.get(partition)) {
            partition = partitions.nextSetBit(settled.nextClearBit(partition));
        }
        return partition;
    }

    /** Its fetch is going. If it was cached, the caller gives its memory back once it has gone. */
    void settle(int partition) {
        settled.set(partition);
        cached.clear(partition);
    }

    void read(Block range, long nowNanos) {
        memory.take(range.sizeBytes());
        reading = range;
        host.read(range, nowNanos);
    }

    /** Keeps the blocks that the read brought for the partitions in {@code keep}, and drops the others. */
    void readEnded(BitSet keep) {
        Block range = reading;
        if (range == null) {
            return;
        }
        reading = null;
        long keptBytes = 0;
        int end = range.endPartition();
        for (int next = nextUnsettled(keep, range.firstPartition());
                next >= 0 && next < end;
                next = nextUnsettled(keep, next + 1)) {
            settled.set(next);
            cached.set(next);
            keptBytes += sizeBytes(next);
        }
        memory.giveBack(range.sizeBytes() - keptBytes);
        for (int gap = cached.nextClearBit(range.firstPartition()); gap < end; ) {
            int gapEnd = cached.nextSetBit(gap) < 0 ? end : Math.min(end, cached.nextSetBit(gap));
            host.drop(new Block(file, gap, gapEnd));
            gap = cached.nextClearBit(gapEnd);
        }
    }

    /** Drops what is cached of a range, so that it may be read again. Returns how much that was. */
    long evict(int firstPartition, int endPartition) {
        long evictedBytes = 0;
        for (int run = cached.nextSetBit(firstPartition);
                run >= 0 && run < endPartition;
                run = cached.nextSetBit(run)) {
            Block range = new Block(file, run, Math.min(endPartition, cached.nextClearBit(run)));
            cached.clear(run, range.endPartition());
            settled.clear(run, range.endPartition());
            evictedBytes += range.sizeBytes();
            host.drop(range);
        }
        memory.giveBack(evictedBytes);
        return evictedBytes;
    }
}
