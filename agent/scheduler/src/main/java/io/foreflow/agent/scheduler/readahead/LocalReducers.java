package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.budget.Chore;
import io.foreflow.agent.scheduler.budget.Chores.Kind;
import io.foreflow.agent.scheduler.cache.BlockCache;
import io.foreflow.agent.scheduler.disk.PerDisk;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.agent.scheduler.order.Guide;
import io.foreflow.common.model.Block;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the reducers that read this host's files themselves, as Spark's do with their own executor's blocks. No
 * request shows when they have had a block, so it keeps its memory until the task ends, or for a while after all were
 * loaded. No request brings their long blocks either, which are in no gang, so this policy does.
 */
public final class LocalReducers implements ReadPolicy {
    /** A join's reducer may come to its second shuffle only after this long. */
    private static final long LINGER_NANOS = 8_000_000_000L;
    /** Long blocks are read while less than this part of the memory is held. */
    private static final double MEMORY_SHARE = 0.6;

    /** For each disk. The tasks read any further ones themselves. */
    private static final int LONG_BLOCKS_MAX = 4096;

    private record Task(LocalShuffle shuffle, int first, int end) {
        Chore overOutputs(ObjLongConsumer<LocalOutput> visitor) {
            return Chore.over(shuffle.outputs, (output, nowNanos) -> {
                if (end <= output.file.partitions()) {
                    visitor.accept(output, nowNanos);
                }
            });
        }
    }

    private record LongBlock(LocalOutput output, int partition) {}

    private final BlockCache cache;
    private final GangReads gangs;
    private final Guide guide;
    /** When each task last waited for a load. Only shuffles that have a task are here. */
    private final Map<LocalShuffle, Object2LongLinkedOpenHashMap<Task>> waitedNanos =
            new Reference2ObjectOpenHashMap<>();

    private final PerDisk<Deque<LongBlock>> longBlocks = new PerDisk<>(disk -> new ArrayDeque<>());

    LocalReducers(BlockCache cache, GangReads gangs, Guide guide) {
        this.guide = guide;
        this.cache = cache;
        this.gangs = gangs;
    }

    void started(LocalShuffle shuffle, int first, int end, long nowNanos) {
        Task task = new Task(shuffle, first, end);
        if (isRunning(task)) {
            return;
        }
        waitedNanos
                .computeIfAbsent(shuffle, key -> new Object2LongLinkedOpenHashMap<>(2))
                .put(task, nowNanos);
        boolean isLong = !gangs.isInGang(shuffle, first);
        if (isLong || !cache.seemsAllCached()) {
            cache.chores.add(Kind.BEGIN_TASK, shuffle, task, task.overOutputs((output, stepNanos) -> {
                cache.refresh(output, first, stepNanos);
                if (isLong && longBlocks.of(output.disk).size() < LONG_BLOCKS_MAX) {
                    longBlocks.of(output.disk).add(new LongBlock(output, first));
                    cache.changed();
                }
            }));
        }
    }

    /** The task asks for its blocks after all. */
    public void fetches(LocalShuffle shuffle, Block block) {
        remove(new Task(shuffle, block.firstPartition(), block.endPartition()));
    }

    /** Any task on this host may have read some blocks itself, even if it has fetched others. */
    void ended(LocalShuffle shuffle, int first, int end) {
        Task task = new Task(shuffle, first, end);
        remove(task);
        cache.chores.add(
                Kind.END_TASK, shuffle, task, task.overOutputs((output, nowNanos) -> cache.served(output, first, end)));
    }

    boolean read(LocalShuffle shuffle) {
        return waitedNanos.containsKey(shuffle);
    }

    void forget(LocalShuffle shuffle) {
        waitedNanos.remove(shuffle);
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        Deque<LongBlock> blocks = longBlocks.of(disk);
        long startSteps = cache.budget.spentSteps();
        for (LongBlock next = blocks.peek(); next != null; next = blocks.peek()) {
            long sizeBytes = next.output.sizeBytes(next.partition);
            cache.budget.spend(1);
            if (cache.budget.isSliceOver(startSteps)) {
                cache.askAgain();
                return null;
            } else if (next.output.shuffle.live
                    && next.output.shuffle.seen.get(next.partition)
                    && cache.lacks(next.output, next.partition)
                    && sizeBytes <= cache.capacityBytes() / 4) {
                boolean fits =
                        cache.heldBytes() + cache.windowBytes() + sizeBytes <= MEMORY_SHARE * cache.capacityBytes();
                boolean yields = waiter != null && waiter.rank < guide.rankOf(next.output.shuffle);
                return fits && !yields ? new Block(next.output.file, next.partition, next.partition + 1) : null;
            }
            blocks.remove();
        }
        return null;
    }

    /** Call it about once a second. */
    void sweep(LocalShuffle shuffle) {
        Object2LongLinkedOpenHashMap<Task> tasks = waitedNanos.get(shuffle);
        if (tasks != null) {
            cache.chores.add(Kind.AGE_TASKS, shuffle, shuffle, Chore.round(tasks::size, nowNanos -> {
                Task task = tasks.firstKey();
                tasks.getAndMoveToLast(task);
                cache.chores.add(Kind.AGE_TASK, shuffle, task, age(task, tasks));
            }));
        }
    }

    /** Ends the task once it is taken to have read all of its blocks. */
    private Chore age(Task task, Object2LongLinkedOpenHashMap<Task> tasks) {
        LocalShuffle shuffle = task.shuffle;
        if (!isRunning(task)) {
            return nowNanos -> false;
        }
        boolean isLong = !gangs.isInGang(shuffle, task.first);
        Chore look = task.overOutputs((output, nowNanos) -> {
            if (cache.isLoadingAny(output, task.first, task.end)) {
                tasks.put(task, nowNanos);
            }
        });
        Chore judge = Chore.once(nowNanos -> {
            if (nowNanos - tasks.getLong(task) > LINGER_NANOS) {
                remove(task);
            }
        });
        Chore act = task.overOutputs((output, nowNanos) -> {
            if (isLong || !tasks.containsKey(task)) {
                cache.leave(output, task.first, task.end, partition -> true);
            } else {
                cache.refresh(output, task.first, nowNanos);
            }
        });
        return look.then(judge).asLongAs(() -> isRunning(task)).then(act);
    }

    private boolean isRunning(Task task) {
        Object2LongLinkedOpenHashMap<Task> tasks = waitedNanos.get(task.shuffle);
        return tasks != null && tasks.containsKey(task);
    }

    private void remove(Task task) {
        waitedNanos.computeIfPresent(task.shuffle, (shuffle, tasks) -> {
            tasks.removeLong(task);
            return tasks.isEmpty() ? null : tasks;
        });
    }

    boolean isIdle() {
        return waitedNanos.isEmpty();
    }
}
