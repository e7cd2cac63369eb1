package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The baseline with no prediction: what an operating system gives. A miss reads on from its block for a fixed length,
 * as far as the next bytes that are cached already, and the least recently used reads make room for it.
 */
public final class FixedReadAhead implements ReadAhead {
    /** One read. Its bytes stay after they are served, since nothing says that they will not be wanted again. */
    private static final class Extent {
        final Block range;
        final List<Fetch> waiting = new ArrayList<>(1);
        final BitSet served = new BitSet(0);
        boolean loaded;
        boolean fileRemoved;

        Extent(Block range) {
            this.range = range;
        }
    }

    private final Memory memory;
    private final long lengthBytes;
    private final Host host;
    private final Map<MapOutput, TreeMap<Integer, Extent>> extentsByFile = new Reference2ObjectOpenHashMap<>();
    /** Loaded extents, the least recently used first. */
    private final ReferenceLinkedOpenHashSet<Extent> byUse = new ReferenceLinkedOpenHashSet<>();

    public FixedReadAhead(Memory memory, long lengthBytes, Host host) {
        this.memory = memory;
        this.lengthBytes = lengthBytes;
        this.host = host;
    }

    @Override
    public long blockBytesMax() {
        return lengthBytes;
    }

    @Override
    public boolean hold(Fetch fetch, long nowNanos) {
        Block block = fetch.block();
        Extent extent = extentAt(block);
        if (extent == null) {
            extent = startRead(block, nowNanos);
        }
        if (extent == null || extent.range.endPartition() < block.endPartition()) {
            return false;
        }
        if (extent.loaded) {
            return serve(fetch, extent);
        }
        extent.waiting.add(fetch);
        return true;
    }

    @Override
    public void fetchEnded(Fetch fetch, boolean complete) {
        Extent extent = complete ? null : extentAt(fetch.block());
        if (extent != null) {
            extent.waiting.remove(fetch);
        }
    }

    @Override
    public void readEnded(Block range, boolean complete, long tookNanos, long nowNanos) {
        Extent extent = extentAt(range);
        if (extent == null) {
            return;
        }
        extent.loaded = true;
        byUse.add(extent);
        for (Fetch fetch : extent.waiting) {
            if (!complete || !serve(fetch, extent)) {
                host.serveFromDisk(fetch);
            }
        }
        extent.waiting.clear();
        if (!complete || extent.fileRemoved) {
            evict(extent);
        }
    }

    @Override
    public void outputRemoved(MapOutput output) {
        TreeMap<Integer, Extent> extents = extentsByFile.get(output);
        if (extents != null) {
            extents.values().forEach(extent -> extent.fileRemoved = true);
            extents.values().stream().filter(extent -> extent.loaded).toList().forEach(this::evict);
        }
    }

    private boolean serve(Fetch fetch, Extent extent) {
        int place = fetch.block().firstPartition() - extent.range.firstPartition();
        int end = fetch.block().endPartition() - extent.range.firstPartition();
        if (!extent.served.get(place, end).isEmpty()) {
            // The cache gives each byte up as it is served, so a retry pays the disk.
            return false;
        }
        extent.served.set(place, end);
        byUse.addAndMoveToLast(extent);
        host.serveFromCache(fetch);
        return true;
    }

    private @Nullable Extent extentAt(Block block) {
        TreeMap<Integer, Extent> extents = extentsByFile.get(block.output());
        Map.Entry<Integer, Extent> before = extents == null ? null : extents.floorEntry(block.firstPartition());
        return before != null
                        && block.firstPartition() < before.getValue().range.endPartition()
                ? before.getValue()
                : null;
    }

    private @Nullable Extent startRead(Block block, long nowNanos) {
        MapOutput file = block.output();
        TreeMap<Integer, Extent> extents = extentsByFile.get(file);
        Integer nextCached = extents == null ? null : extents.higherKey(block.firstPartition());
        int limit = nextCached == null ? file.partitions() : nextCached;
        int end = block.endPartition();
        while (end < limit && file.sizeBytes(block.firstPartition(), end + 1) <= lengthBytes) {
            end++;
        }
        Block range = new Block(file, block.firstPartition(), end);
        while (memory.freeBytes() < range.sizeBytes() && !byUse.isEmpty()) {
            evict(byUse.first());
        }
        if (end > limit || memory.freeBytes() < range.sizeBytes()) {
            return null;
        }
        Extent extent = new Extent(range);
        extentsByFile.computeIfAbsent(file, key -> new TreeMap<>()).put(range.firstPartition(), extent);
        memory.take(range.sizeBytes());
        host.read(range, nowNanos);
        return extent;
    }

    private void evict(Extent extent) {
        byUse.remove(extent);
        extentsByFile.computeIfPresent(extent.range.output(), (file, extents) -> {
            extents.remove(extent.range.firstPartition());
            return extents.isEmpty() ? null : extents;
        });
        memory.giveBack(extent.range.sizeBytes());
        host.drop(extent.range);
    }
}
