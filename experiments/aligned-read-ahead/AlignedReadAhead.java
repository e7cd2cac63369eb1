package io.foreflow.scheduler.readahead;

import io.foreflow.core.model.Block;
import io.foreflow.core.model.MapOutput;
import io.foreflow.scheduler.Fetch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The simpler design. Each file is cut into fixed windows of partitions. A miss reads what is still unfetched of its
 * window, if there is memory for it, and otherwise goes to the disk alone. Blocks stay until they are fetched.
 */
public final class AlignedReadAhead implements ReadAhead {
    private static final int WINDOWS_IN_MEMORY = Integer.getInteger("windows", 128);

    private final Memory memory;
    private final long seekBytes;
    private final Host host;
    private final Map<MapOutput, Blocks> files = new HashMap<>();
    private final Map<MapOutput, List<Fetch>> waiting = new HashMap<>();
    private final BitSet everything = new BitSet();

    public AlignedReadAhead(Memory memory, long seekBytes, Host host) {
        this.memory = memory;
        this.seekBytes = seekBytes;
        this.host = host;
    }

    @Override
    public long blockBytesMax() {
        return 3 * seekBytes;
    }

    @Override
    public boolean hold(Fetch fetch, long nowNanos) {
        Block block = fetch.block();
        MapOutput file = block.output();
        Blocks blocks = files.computeIfAbsent(file, key -> new Blocks(file, memory, host));
        int partition = block.firstPartition();
        if (blocks.isCached(block)) {
            blocks.settle(partition);
            memory.giveBack(block.sizeBytes());
            host.serveFromCache(fetch);
            return true;
        }
        if (!waiting.containsKey(file)) {
            read(blocks, partition, nowNanos);
        }
        if (waiting.containsKey(file)) {
            waiting.get(file).add(fetch);
            return true;
        }
        blocks.settle(partition);
        return false;
    }

    @Override
    public void readEnded(Block range, boolean complete, long tookNanos, long nowNanos) {
        files.get(range.output()).readEnded(complete ? everything : new BitSet());
        for (Fetch fetch : waiting.remove(range.output())) {
            if (!hold(fetch, nowNanos)) {
                host.serveFromDisk(fetch);
            }
        }
    }

    private void read(Blocks blocks, int partition, long nowNanos) {
        MapOutput file = blocks.file;
        everything.set(0, file.partitions());
        long meanBytes = Math.max(1, file.sizeBytes(0, file.partitions()) / file.partitions());
        int width = (int) Math.max(2, memory.capacityBytes() / WINDOWS_IN_MEMORY / meanBytes);
        int first = blocks.nextUnsettled(everything, partition / width * width);
        int end = Math.min(file.partitions(), (partition / width + 1) * width);
        while (end > partition + 1 && blocks.isServed(end - 1)) {
            end--;
        }
        // A tenth of the memory is left for blocks that are on their way out.
        if (first >= 0
                && first <= partition
                && end - first > 1
                && file.sizeBytes(first, end) <= memory.freeBytes() - memory.capacityBytes() / 10) {
            waiting.put(file, new ArrayList<>());
            blocks.read(new Block(file, first, end), nowNanos);
        }
    }
}
