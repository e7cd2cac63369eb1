package io.foreflow.lab.baselines;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Steering;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The baseline with no prediction: what an operating system gives. A miss reads on from its block for a fixed length,
 * as far as the next bytes that are cached already, and the least recently used reads make room for it.
 */
final class FixedReadAhead extends SchedulerWrapper {
    /**
     * One read, which passes the gate as a fetch of its own. Its bytes stay after they are served, since nothing says
     * that they will not be wanted again.
     */
    private static final class Extent extends Fetch {
        final List<Fetch> waiting = new ArrayList<>(1);
        final BitSet served = new BitSet(0);
        boolean loaded;
        boolean fileRemoved;

        Extent(Block range) {
            super(range, UNKNOWN_HOST);
        }
    }

    private final long lengthBytes;
    private final Map<MapOutput, TreeMap<Integer, Extent>> extentsByFile = new Reference2ObjectOpenHashMap<>();
    private final Map<Load, Extent> loading = new Reference2ObjectOpenHashMap<>();
    /** Loaded extents, the least recently used first. */
    private final ReferenceLinkedOpenHashSet<Extent> byUse = new ReferenceLinkedOpenHashSet<>();
    /** Fetches that the gate has not heard of, and that have not been released. */
    private final Set<Fetch> held = new ReferenceOpenHashSet<>();

    private final List<Fetch> arrived = new ArrayList<>();
    private final List<Fetch> hits = new ArrayList<>();
    private long heldBytes;

    FixedReadAhead(
            long lengthBytes, HostScheduler.Actions caller, Function<HostScheduler.Actions, HostScheduler> scheduler) {
        super(caller, scheduler);
        this.lengthBytes = lengthBytes;
    }

    @Override
    public void requested(Fetch fetch, long nowNanos) {
        held.add(fetch);
        arrived.add(fetch);
    }

    @Override
    public void started(Fetch fetch, long nowNanos) {
        passOn(fetch, nowNanos);
        super.started(fetch, nowNanos);
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long nowNanos) {
        held.remove(fetch);
        super.ended(fetch, complete, nowNanos);
    }

    @Override
    public long advance(long nowNanos) {
        for (Fetch fetch : arrived) {
            if (held.contains(fetch) && !hold(fetch, nowNanos)) {
                passOn(fetch, nowNanos);
            }
        }
        arrived.clear();
        hits.stream().filter(held::remove).forEach(caller::release);
        hits.clear();
        return super.advance(nowNanos);
    }

    @Override
    public void release(Fetch fetch) {
        if (fetch instanceof Extent extent) {
            Load load = new Load(extent.block());
            loading.put(load, extent);
            load(load);
        } else {
            super.release(fetch);
        }
    }

    @Override
    public void steer(Fetch fetch, Steering steering) {
        if (!(fetch instanceof Extent)) {
            super.steer(fetch, steering);
        }
    }

    @Override
    public void loadEnded(Load load, Load.Outcome outcome, long nowNanos) {
        Extent extent = loading.remove(load);
        if (extent == null) {
            super.loadEnded(load, outcome, nowNanos);
            return;
        }
        boolean complete = outcome != Load.Outcome.FAILED;
        super.ended(extent, complete, nowNanos);
        extent.loaded = true;
        byUse.add(extent);
        for (Fetch fetch : extent.waiting) {
            if (!complete || !serve(fetch, extent)) {
                passOn(fetch, nowNanos);
            }
        }
        extent.waiting.clear();
        if (!complete || extent.fileRemoved) {
            evict(extent);
        }
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        TreeMap<Integer, Extent> extents = extentsByFile.get(output);
        if (extents != null) {
            extents.values().forEach(extent -> extent.fileRemoved = true);
            extents.values().stream().filter(extent -> extent.loaded).toList().forEach(this::evict);
        }
        super.outputRemoved(output, nowNanos);
    }

    @Override
    public CacheCounts cacheCounts() {
        return new CacheCounts(0, 0, 0, heldBytes);
    }

    private void passOn(Fetch fetch, long nowNanos) {
        if (held.remove(fetch)) {
            super.requested(fetch, nowNanos);
        }
    }

    /** Returns whether the fetch is a hit, or waits for a read that will make it one. */
    private boolean hold(Fetch fetch, long nowNanos) {
        Block block = fetch.block();
        if (block.sizeBytes() >= lengthBytes) {
            return false;
        }
        Extent extent = extentAt(block);
        if (extent == null) {
            extent = startRead(block, nowNanos);
        }
        if (extent == null || extent.block().endPartition() < block.endPartition()) {
            return false;
        }
        return extent.loaded ? serve(fetch, extent) : extent.waiting.add(fetch);
    }

    private boolean serve(Fetch fetch, Extent extent) {
        int place = fetch.block().firstPartition() - extent.block().firstPartition();
        int end = fetch.block().endPartition() - extent.block().firstPartition();
        if (!extent.served.get(place, end).isEmpty()) {
            // The cache gives each byte up as it is served, so a retry pays the disk.
            return false;
        }
        extent.served.set(place, end);
        byUse.addAndMoveToLast(extent);
        return hits.add(fetch);
    }

    private @Nullable Extent extentAt(Block block) {
        TreeMap<Integer, Extent> extents = extentsByFile.get(block.output());
        Map.Entry<Integer, Extent> before = extents == null ? null : extents.floorEntry(block.firstPartition());
        return before != null
                        && block.firstPartition() < before.getValue().block().endPartition()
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
        while (memoryBytes() - heldBytes < range.sizeBytes() && !byUse.isEmpty()) {
            evict(byUse.first());
        }
        if (end > limit || memoryBytes() - heldBytes < range.sizeBytes()) {
            return null;
        }
        Extent extent = new Extent(range);
        extentsByFile.computeIfAbsent(file, key -> new TreeMap<>()).put(range.firstPartition(), extent);
        heldBytes += range.sizeBytes();
        super.requested(extent, nowNanos);
        return extent;
    }

    private void evict(Extent extent) {
        Block range = extent.block();
        byUse.remove(extent);
        extentsByFile.computeIfPresent(range.output(), (file, extents) -> {
            extents.remove(range.firstPartition());
            return extents.isEmpty() ? null : extents;
        });
        heldBytes -= range.sizeBytes();
        drop(range);
    }
}
