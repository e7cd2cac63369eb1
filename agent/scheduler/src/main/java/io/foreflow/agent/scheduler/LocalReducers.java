package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the reducers that read this host's files themselves, as Spark's do with their own executor's blocks. No
 * request shows when they have had a block, so it keeps its memory until the task ends, or for a while after all were
 * loaded. No request brings their long blocks either, which are in no gang, so this policy does.
 */
final class LocalReducers implements ReadPolicy {
    /** A join's reducer may come to its second shuffle only after this long. */
    private static final long LINGER_NANOS = 8_000_000_000L;
    /** Long blocks, and those of tasks whose ends go unheard, would fill the memory in that time. */
    private static final long SHORT_LINGER_NANOS = 500_000_000;
    /** Long blocks are read while less than this part of the memory is held. */
    private static final double MEMORY_SHARE = 0.6;

    /** @param isHere whether it reads the files itself, and does not fetch them over an encrypted connection */
    private record Task(LocalShuffle shuffle, int first, int end, boolean isHere) {
        List<LocalOutput> outputs() {
            return shuffle.outputs.stream()
                    .filter(output -> end <= output.file.partitions())
                    .toList();
        }
    }

    private record LongBlock(LocalOutput output, int partition) {}

    private final BlockCache cache;
    private final GangReads gangs;
    private final long seekBytes;
    /** When each last waited for a load. */
    private final Map<Task, Long> waitedNanos = new LinkedHashMap<>();

    private final PerDisk<Deque<LongBlock>> longBlocks = new PerDisk<>(disk -> new ArrayDeque<>());

    LocalReducers(BlockCache cache, GangReads gangs, long seekBytes) {
        this.seekBytes = seekBytes;
        this.cache = cache;
        this.gangs = gangs;
    }

    void started(LocalShuffle shuffle, int first, int end, boolean isHere, long nowNanos) {
        Task task = new Task(shuffle, first, end, isHere);
        if (waitedNanos.putIfAbsent(task, nowNanos) != null) {
            return;
        } else if (!cache.queuesLoads()) {
            skip(task, true);
            return;
        }
        for (LocalOutput output : task.outputs()) {
            cache.refresh(output, first, nowNanos);
            if (!gangs.isInGang(shuffle, first)) {
                longBlocks.of(output.disk).add(new LongBlock(output, first));
            }
        }
    }

    /** The task asks for its blocks after all. */
    void fetches(LocalShuffle shuffle, Block block, long nowNanos) {
        Task task = new Task(shuffle, block.firstPartition(), block.endPartition(), true);
        if (!waitedNanos.isEmpty() && waitedNanos.remove(task) != null && !cache.queuesLoads()) {
            skip(task, false);
            gangs.want(task.outputs(), shuffle, task.first, task.end, nowNanos);
        }
    }

    /** Any task on this host may have read some blocks itself, even if it has fetched others. */
    void ended(LocalShuffle shuffle, int first, int end) {
        Task task = new Task(shuffle, first, end, true);
        waitedNanos.remove(task);
        task.outputs().forEach(output -> cache.served(output, first, end));
    }

    void forget(LocalShuffle shuffle) {
        waitedNanos.keySet().removeIf(task -> task.shuffle == shuffle);
        longBlocks.all().forEach(blocks -> blocks.removeIf(block -> block.output.shuffle == shuffle));
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        Deque<LongBlock> blocks = longBlocks.of(disk);
        for (LongBlock next = blocks.peek(); next != null; next = blocks.peek()) {
            long sizeBytes = next.output.sizeBytes(next.partition);
            if (!next.output.removed
                    && cache.lacks(next.output, next.partition)
                    && sizeBytes <= cache.capacityBytes() / 4) {
                boolean fits = cache.heldBytes() + sizeBytes <= MEMORY_SHARE * cache.capacityBytes();
                return fits ? new Block(next.output.file, next.partition, next.partition + 1) : null;
            }
            blocks.remove();
        }
        return null;
    }

    void sweep(long nowNanos) {
        waitedNanos.entrySet().removeIf(entry -> age(entry, nowNanos));
    }

    /** Only the server reads through an emulated disk's cache. Skipping a short block would save less than its seek. */
    private void skip(Task task, boolean skipped) {
        for (LocalOutput output : task.outputs()) {
            if (task.isHere && output.file.sizeBytes(task.first, task.end) > 2 * seekBytes) {
                cache.setDone(output, task.first, task.end, skipped);
            }
        }
    }

    /** Returns whether the task is taken to have read all of its blocks. */
    private boolean age(Map.Entry<Task, Long> entry, long nowNanos) {
        Task task = entry.getKey();
        List<LocalOutput> outputs = task.outputs();
        boolean endsUnheard = outputs.stream().anyMatch(output -> output.file.isFetchedUnseen());
        if (!task.isHere && !endsUnheard) {
            // A job that logs in looks encrypted until its first request has been read.
            return true;
        }
        boolean isLong = !outputs.isEmpty() && !gangs.isInGang(task.shuffle, task.first);
        if (outputs.stream().anyMatch(output -> cache.isLoadingAny(output, task.first, task.end))) {
            entry.setValue(nowNanos);
        }
        boolean isOver =
                nowNanos - entry.getValue() > (endsUnheard || !cache.queuesLoads() ? SHORT_LINGER_NANOS : LINGER_NANOS);
        for (LocalOutput output : outputs) {
            if (isOver || isLong) {
                cache.leave(output, task.first, task.end, partition -> true);
            } else {
                cache.refresh(output, task.first, nowNanos);
            }
        }
        return isOver;
    }

    boolean isIdle() {
        return waitedNanos.isEmpty();
    }
}
