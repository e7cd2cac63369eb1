package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the policies what is known of files and reducers, and asks them in order what a disk should read next. */
final class ReadAhead {
    /** So many requests in a row for blocks that were served, by several reducers, mean that all is being read again. */
    private static final int REPEATS_MIN = 8;

    /** A shuffle that has been read and then left alone for this long is over, though its files may stay. */
    private static final long IDLE_NANOS = 60_000_000_000L;

    /** One whose reducers have not started may be waiting for their slots. */
    private static final long UNREAD_IDLE_NANOS = 600_000_000_000L;

    /** With memory for fewer seeks' worth of bytes, runs are too short to pay. */
    private static final int MEMORY_SEEKS_MIN = 4;

    /** Of one shuffle on this host. The policies go through blocks one by one, and more would stall the loop. */
    private static final long BLOCKS_MAX = 4_000_000;

    private final BlockCache cache;
    private final Inventory inventory;
    private final Gates gates;
    private final boolean enabled;
    private final long memoryMinBytes;
    final Evictions evictions;
    final CriticalReducers critical;
    final GangReads gangs;
    final QueuedFetches queued;
    final Passes passes;
    private final WorkAhead workAhead;
    private final LocalReducers localReducers;
    private final List<ReadPolicy> policies;
    /** The shuffles that are being read ahead. */
    private final Set<LocalShuffle> followed = new ReferenceLinkedOpenHashSet<>();

    ReadAhead(SchedulerSettings settings, BlockCache cache, Inventory inventory, Guide guide, Gates gates) {
        this.cache = cache;
        this.inventory = inventory;
        this.gates = gates;
        enabled = settings.readAhead();
        memoryMinBytes = MEMORY_SEEKS_MIN * settings.largeFetch().bytes();
        Runs runs = new Runs(cache, settings.largeFetch().bytes());
        evictions = new Evictions(cache);
        critical = new CriticalReducers(cache, guide);
        gangs = new GangReads(cache, runs, evictions, guide);
        workAhead = new WorkAhead(cache, runs, gangs, guide, gates);
        passes = new Passes(enabled && cache.queuesLoads(), cache, guide, runs);
        localReducers = new LocalReducers(cache);
        Neighbours neighbours = new Neighbours(cache, runs, gates);
        queued = new QueuedFetches(cache, neighbours);
        policies = List.of(gangs, critical, neighbours, queued, workAhead);
    }

    @Nullable
    Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        boolean pays = enabled && gates.of(disk).profile.seeks() && cache.capacityBytes() >= memoryMinBytes;
        for (int i = 0; pays && i < policies.size(); i++) {
            Block range = policies.get(i).propose(disk, waiter, nowNanos);
            if (range != null) {
                return range;
            }
        }
        return null;
    }

    void outputWritten(LocalOutput output, long nowNanos) {
        LocalShuffle shuffle = output.shuffle;
        if (hasTooManyBlocks(shuffle)) {
            if (followed.contains(shuffle)) {
                unfollow(shuffle);
            }
        } else if (followed.contains(shuffle)) {
            shuffle.activeNanos = nowNanos;
            if (passes.takes(output)) {
                passes.outputWritten(output);
                return;
            }
            workAhead.want(output);
            shuffle.seen.stream().forEach(partition -> gangs.want(List.of(output), shuffle, partition, nowNanos));
            gates.touch(output.disk);
        } else if (output.file.isFetchedThroughAgent() && !output.file.isOlderThanWatch()) {
            follow(shuffle, nowNanos);
        }
    }

    /** Call it once the inventory no longer has the output. */
    void outputRemoved(LocalOutput output) {
        cache.forget(output);
        if (output.shuffle.outputs.isEmpty()) {
            unfollow(output.shuffle);
        }
    }

    /** A reducer is about to read these partitions, by a log or by the planner's word. */
    void reducerSeen(LocalShuffle shuffle, int first, int end, boolean readsFilesItself, long nowNanos) {
        boolean ours =
                followed.contains(shuffle) || shuffle.outputs.first().file.isFetchedThroughAgent();
        if (enabled && ours && !hasTooManyBlocks(shuffle) && first >= 0 && first < end && end <= shuffle.partitions()) {
            see(shuffle, first, end, nowNanos);
            if (readsFilesItself && passes.takes(shuffle.outputs.first())) {
                passes.runningHere(shuffle, first, end, nowNanos);
            } else if (readsFilesItself) {
                localReducers.started(shuffle, first, end, nowNanos);
            }
        }
    }

    void reducerEnded(LocalShuffle shuffle, int first, int end) {
        localReducers.ended(shuffle, first, end);
        passes.memory.endedHere(shuffle, first, end);
    }

    /** A log says that another stage has begun to read it. Requests may have said so already. */
    void readAgain(LocalShuffle shuffle) {
        if (followed.contains(shuffle) && isMostlyRead(shuffle)) {
            startOver(shuffle);
        }
    }

    private static boolean isMostlyRead(LocalShuffle shuffle) {
        return 2 * shuffle.remainingBytes < shuffle.sizeBytes;
    }

    void requested(LocalOutput output, Block block, long nowNanos) {
        if (!enabled || output.removed || hasTooManyBlocks(output.shuffle)) {
            return;
        }
        int first = block.firstPartition();
        int end = block.endPartition();
        if (isReadAgain(output.shuffle, first, cache.isDone(output, first))) {
            startOver(output.shuffle);
        }
        cache.setDone(output, first, end, false);
        see(output.shuffle, first, end, nowNanos);
        // Its gang may have been read without it, or its block given up since.
        for (int partition = first; partition < end; partition++) {
            if (!passes.takes(output)) {
                gangs.want(List.of(output), output.shuffle, partition, nowNanos);
            } else if (cache.lacks(output, partition)) {
                passes.missed(output, partition, nowNanos);
            }
        }
    }

    void sweep(long nowNanos) {
        localReducers.sweep(nowNanos);
        gangs.sweep();
        evictions.sweep(nowNanos);
        followed.stream()
                .filter(shuffle ->
                        nowNanos - shuffle.activeNanos > (shuffle.seen.isEmpty() ? UNREAD_IDLE_NANOS : IDLE_NANOS))
                .toList()
                .forEach(this::unfollow);
    }

    boolean isIdle() {
        return followed.isEmpty() && localReducers.isIdle() && cache.heldBytes() == 0;
    }

    private void see(LocalShuffle shuffle, int first, int end, long nowNanos) {
        follow(shuffle, nowNanos);
        boolean inPasses = passes.takes(shuffle.outputs.first());
        boolean isNews = shuffle.seen.nextClearBit(first) < end;
        for (int at = shuffle.seen.nextClearBit(first); at < end; at = shuffle.seen.nextClearBit(at)) {
            cache.reducerSeen(shuffle, at);
            shuffle.seen.set(at);
            if (!inPasses) {
                gangs.want(shuffle.outputs, shuffle, at, nowNanos);
            }
            gates.touchAll();
        }
        if (inPasses && isNews) {
            passes.running(shuffle, first, end, nowNanos);
        }
    }

    private void follow(LocalShuffle shuffle, long nowNanos) {
        shuffle.activeNanos = nowNanos;
        if (enabled && followed.add(shuffle)) {
            inventory.setLive(shuffle, true);
            shuffle.outputs.forEach(this::workAheadOn);
            gates.touchAll();
        }
    }

    private static boolean hasTooManyBlocks(LocalShuffle shuffle) {
        return (long) shuffle.outputs.size() * shuffle.partitions() > BLOCKS_MAX;
    }

    private void unfollow(LocalShuffle shuffle) {
        followed.remove(shuffle);
        inventory.setLive(shuffle, false);
        workAhead.forget(shuffle);
        passes.forget(shuffle);
        shuffle.outputs.forEach(cache::forget);
    }

    /** A sort reads its whole input twice: first to sample the keys. A retried task reads only its own partition. */
    private static boolean isReadAgain(LocalShuffle shuffle, int partition, boolean wasServed) {
        if (!wasServed) {
            shuffle.repeats = 0;
        } else if (shuffle.repeats++ == 0) {
            shuffle.firstRepeated = partition;
        }
        return shuffle.repeats >= REPEATS_MIN && partition != shuffle.firstRepeated && isMostlyRead(shuffle);
    }

    private void startOver(LocalShuffle shuffle) {
        shuffle.seen.stream().forEach(partition -> cache.reducerForgotten(shuffle, partition));
        shuffle.seen.clear();
        shuffle.repeats = 0;
        workAhead.forget(shuffle);
        passes.forget(shuffle);
        for (LocalOutput output : shuffle.outputs) {
            cache.setDone(output, 0, output.file.partitions(), false);
            inventory.unserve(output);
            workAheadOn(output);
        }
    }

    private void workAheadOn(LocalOutput output) {
        if (!passes.takes(output)) {
            workAhead.want(output);
        }
    }
}
