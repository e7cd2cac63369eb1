package io.foreflow.agent.scheduler.cache;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.budget.Budget;
import io.foreflow.agent.scheduler.budget.Chore;
import io.foreflow.agent.scheduler.budget.Chores;
import io.foreflow.agent.scheduler.budget.Chores.Kind;
import io.foreflow.agent.scheduler.inventory.Blocks;
import io.foreflow.agent.scheduler.inventory.Inventory;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The one book of what has been read ahead: which blocks take memory, which loads are in flight, and what is dropped.
 * It decides nothing. The dispatcher chooses what to load, and {@link Evictions} what to give up.
 *
 * <p>The bytes themselves are in the operating system's cache, and the framework's server sends them. So a mistake here
 * costs time, and never a byte.
 */
public final class BlockCache {
    /** Each block costs the loop time, so a stretch of blocks of a few bytes grows only this far each way. */
    public static final int BLOCKS_MAX = 1024;

    /** Disks look again once this part of the memory has been freed, and not after every small block. */
    private static final int FREED_DIVISOR = 64;

    /** The kernel takes pages away unannounced, so a file's are checked this often while they are being asked for. */
    private static final long REFRESH_INTERVAL_NANOS = 200_000_000;

    private static final long REFRESH_MAX_BYTES = 8_000_000;

    /** {@link Evictions} goes through the held blocks one by one every second. */
    private static final int HELD_BLOCKS_MAX = 1_000_000;

    private static final int CACHED_LOADS_MIN = 64;

    /** Where a range's bytes are. */
    public enum State {
        ABSENT,
        LOADING,
        LOADED
    }

    public final Chores chores;
    public final Budget budget;
    public final Drops drops;
    public final Heads heads;
    public final SlowDisks slowDisks;

    private final HostScheduler.Actions actions;
    private final Inventory inventory;

    private final Set<CacheRead> inFlight = new ReferenceLinkedOpenHashSet<>();
    private long heldBytes;
    private long windowBytes;

    /** Without the empty ones, which nobody fetches. */
    private long heldBlocks;

    private long earlyBytes;
    private long loadingBytes;
    private long readBytes;
    private long usedBytes;
    private long wastedBytes;
    private long version;
    private long freedBytes;
    /** How many loads in a row have found all of their pages there. */
    private int cachedLoads;

    public BlockCache(HostScheduler.Actions actions, Inventory inventory, Chores chores) {
        this.chores = chores;
        this.budget = chores.budget;
        this.actions = actions;
        this.inventory = inventory;
        slowDisks = new SlowDisks(inventory);
        heads = new Heads(actions, this, inventory);
        drops = new Drops(actions, chores, () -> inventory.liveBytes() <= capacityBytes(), this::hasHostRoom);
    }

    private boolean hasHostRoom() {
        return inventory.liveBytes() + heldBytes <= Heads.MEMORY_SHARE * actions.hostMemoryBytes();
    }

    /** What it may hold now. It can shrink to less than it holds. */
    public long capacityBytes() {
        long memoryBytes = Math.max(0, actions.memoryBytes());
        return 2 * heldBlocks < HELD_BLOCKS_MAX
                ? memoryBytes
                : Math.min(memoryBytes, (long) ((double) heldBytes / heldBlocks * HELD_BLOCKS_MAX));
    }

    /** Whether the shuffles that are being read fit twice over. The agent's share does not limit pages that it need not read. */
    private boolean hasRoomToSpare() {
        return 2 * inventory.liveBytes() <= actions.hostMemoryBytes();
    }

    /** Whether there is room for everything, and no load has lately found anything missing. */
    public boolean seemsAllCached() {
        return haveLoadsBeenCached() && (hasRoomToSpare() || hasRoomForUnsentOnFlash());
    }

    /** Linux may evict unsent pages before sent ones, but the few misses until a probe finds that cost flash little. */
    private boolean hasRoomForUnsentOnFlash() {
        return !actions.mayAnyDiskSeek() && 2 * inventory.remainingBytes() <= actions.hostMemoryBytes();
    }

    public boolean haveLoadsBeenCached() {
        return cachedLoads == CACHED_LOADS_MIN;
    }

    public long heldBytes() {
        return heldBytes;
    }

    /** What runs leave to the {@link Heads}, which may also have the host's memory that is not the agent's share. */
    public long headBytes() {
        return Math.max(0, Math.min(capacityBytes() / 2, heads.bytes() + capacityBytes() - actions.hostMemoryBytes()));
    }

    /** A load or a probe has found all of its pages there, or has not. */
    void found(boolean wasCached) {
        version += !wasCached && seemsAllCached() ? 1 : 0;
        cachedLoads = wasCached ? Math.min(cachedLoads + 1, CACHED_LOADS_MIN) : 0;
    }

    public long freeBytes() {
        return capacityBytes() - heldBytes - windowBytes;
    }

    /** The memory that is set aside for long blocks and for the rest of runs. */
    public long windowBytes() {
        return windowBytes;
    }

    public void addWindowBytes(long bytes) {
        windowBytes += bytes;
    }

    /** Of the held bytes, those whose reducers have not been seen. */
    public long earlyBytes() {
        return earlyBytes;
    }

    /** Changes whenever some memory has been freed, or a disk may have more to read for another reason. */
    public long version() {
        return version;
    }

    /** A disk that found nothing to read may find something now. */
    public void changed() {
        version++;
    }

    /** Every byte that was read is used, wasted or still held. It throws otherwise, and costs next to nothing. */
    public void checkTotals() {
        if (readBytes + loadingBytes != usedBytes + wastedBytes + heldBytes
                || earlyBytes < 0
                || earlyBytes > heldBytes
                || (heldBlocks == 0 && heldBytes != 0)) {
            throw new IllegalStateException("the cache's book does not add up: %s, %d loading, %d early, %d blocks"
                    .formatted(counts(), loadingBytes, earlyBytes, heldBlocks));
        }
    }

    public CacheCounts counts() {
        return new CacheCounts(readBytes, usedBytes, wastedBytes, heldBytes);
    }

    /** A block of size 0 needs no load. It may have a few bytes all the same, since sizes can be estimates. */
    public State stateOf(LocalOutput output, int first, int end) {
        Blocks blocks = output.blocks;
        if (blocks == null || blocks.held.isEmpty()) {
            return output.file.sizeBytes(first, end) > 0 ? State.ABSENT : State.LOADED;
        }
        budget.spend(1 + (end - first) / Long.SIZE);
        for (int from = blocks.held.nextClearBit(first); from < end; from = blocks.held.nextClearBit(from)) {
            int held = end - from == 1 ? end : blocks.held.nextSetBit(from);
            int to = held < 0 ? end : Math.min(held, end);
            if (output.file.sizeBytes(from, to) > 0) {
                return State.ABSENT;
            }
            from = to;
        }
        return isLoadingAny(output, first, end) ? State.LOADING : State.LOADED;
    }

    public boolean holds(LocalOutput output, int partition) {
        return output.blocks != null && output.blocks.held.get(partition);
    }

    public boolean holdsAny(LocalOutput output, int first, int end) {
        int partition = output.blocks == null ? -1 : output.blocks.held.nextSetBit(first);
        return partition >= 0 && partition < end;
    }

    /** Whether any held block of the range is not empty. */
    boolean holdsBytes(LocalOutput output, int first, int end) {
        BitSet held = output.blocks == null ? new BitSet(0) : output.blocks.held;
        for (int from = held.nextSetBit(first); from >= 0 && from < end; ) {
            budget.spend(1);
            int to = Math.min(end, held.nextClearBit(from));
            if (output.file.sizeBytes(from, to) > 0) {
                return true;
            }
            from = held.nextSetBit(to);
        }
        return false;
    }

    public boolean isDone(LocalOutput output, int partition) {
        return output.blocks != null && output.blocks.done.get(partition);
    }

    public boolean wasSent(LocalOutput output, int partition) {
        return output.blocks != null && output.blocks.sent.get(partition);
    }

    public boolean wasCutOff(LocalOutput output, int partition) {
        return output.blocks != null && output.blocks.cutOff.get(partition);
    }

    /** A fetch of these blocks has ended without them. */
    public void cutOff(LocalOutput output, int first, int end) {
        if (output.shuffle.hasBook) {
            Blocks.of(output).cutOff.set(first, end);
        }
    }

    /** Whether the block is still to be fetched, is not here, and could be loaded. */
    public boolean lacks(LocalOutput output, int partition) {
        return !holds(output, partition)
                && !isDone(output, partition)
                && !Blocks.isLeft(output, partition)
                && output.isLoadable(partition, partition + 1)
                && output.sizeBytes(partition) > 0;
    }

    /** No block between this one and the answer is {@linkplain #lacks lacking}. */
    public int skipHeldAndDone(LocalOutput output, int from) {
        Blocks blocks = output.blocks;
        return blocks == null ? from : blocks.held.nextClearBit(blocks.done.nextClearBit(from));
    }

    /**
     * Lengthens a range, forwards and then backwards, by the blocks that the cache lacks and that pass the test. It reads
     * through gaps that are quicker to read than to seek over.
     */
    public Block extend(LocalOutput output, int first, int end, long maxBytes, long seekBytes, IntPredicate test) {
        MapOutput file = output.file;
        int to = end;
        int endMax = Math.min(file.partitions(), end + BLOCKS_MAX);
        for (int next = end; next < endMax && file.sizeBytes(first, next + 1) <= maxBytes; next++) {
            budget.spend(1);
            if (holds(output, next) || !output.isLoadable(next, next + 1) || file.sizeBytes(to, next) > seekBytes) {
                break;
            }
            to = lacks(output, next) && test.test(next) ? next + 1 : to;
        }
        int from = first;
        int firstMin = Math.max(0, first - BLOCKS_MAX);
        for (int next = first - 1; next >= firstMin && file.sizeBytes(next, to) <= maxBytes; next--) {
            budget.spend(1);
            if (holds(output, next)
                    || !output.isLoadable(next, next + 1)
                    || file.sizeBytes(next + 1, from) > seekBytes) {
                break;
            }
            from = lacks(output, next) && test.test(next) ? next : from;
        }
        return new Block(file, from, to);
    }

    /** Enters a range that is about to be read, which fits, and of which nothing is held. */
    public CacheRead load(LocalOutput output, Block range) {
        int first = range.firstPartition();
        int end = range.endPartition();
        if (holdsAny(output, first, end)) {
            throw new IllegalStateException("part of " + range + " is in the cache already");
        }
        Blocks blocks = Blocks.of(output);
        blocks.held.set(first, end);
        blocks.loading.set(first, end);
        for (int partition = first; partition < end; partition++) {
            charge(output, partition, output.sizeBytes(partition));
        }
        CacheRead load = new CacheRead(output, range);
        heads.loaded(output.shuffle, load.sizeBytes);
        inFlight.add(load);
        loadingBytes += load.sizeBytes;
        budget.spend(Budget.ACTION_STEPS + end - first);

        return load;
    }

    /** Returns false if the load had been given up already. */
    public boolean loadEnded(CacheRead load, Load.Outcome outcome) {
        LocalOutput output = load.output;
        int first = load.first;
        int end = load.end;
        if (!inFlight.remove(load)) {
            drops.drop(output, first, end);
            return false;
        }
        Blocks blocks = Blocks.of(output);
        blocks.loading.clear(first, end);
        loadingBytes -= load.sizeBytes;
        if (outcome != Load.Outcome.FAILED) {
            found(outcome == Load.Outcome.WAS_CACHED);
            readBytes += load.sizeBytes;
            // Blocks that it only passed over, or that have been served meanwhile.
            wastedBytes += free(output, first, end, partition -> output.removed || blocks.done.get(partition));
        } else {
            free(output, first, end, partition -> true);
        }
        drops.drop(output, first, end);
        return true;
    }

    /** A loaded block is about to be read. If its run has been lost, the reader would bring it back in small pieces. */
    public void refresh(LocalOutput output, int partition, long nowNanos) {
        Blocks blocks = output.blocks;
        if (blocks == null
                || seemsAllCached()
                || Math.abs(nowNanos - blocks.refreshedNanos) < REFRESH_INTERVAL_NANOS
                || !isLoaded(blocks, partition)) {
            return;
        }
        blocks.refreshedNanos = nowNanos;
        int first = partition;
        int end = partition + 1;
        while (first > Math.max(0, partition - BLOCKS_MAX)
                && isLoaded(blocks, first - 1)
                && output.file.sizeBytes(first - 1, end) <= REFRESH_MAX_BYTES / 2) {
            first--;
        }
        while (end < partition + BLOCKS_MAX
                && isLoaded(blocks, end)
                && output.file.sizeBytes(first, end + 1) <= REFRESH_MAX_BYTES) {
            end++;
        }
        budget.spend(Budget.ACTION_STEPS + end - first);
        actions.refresh(new Block(output.file, first, end));
    }

    public void loadIndexes(LocalShuffle shuffle) {
        shuffle.forEachOutput(chores, Kind.LOAD_INDEXES, shuffle, (output, nowNanos) -> {
            budget.spend(Budget.ACTION_STEPS);
            actions.loadIndex(output.file);
        });
    }

    private static boolean isLoaded(Blocks blocks, int partition) {
        return blocks.held.get(partition) && !blocks.loading.get(partition);
    }

    /** The first stretch of an {@linkplain State#ABSENT absent} range of which nothing is held. */
    public Block firstAbsent(LocalOutput output, int first, int end) {
        BitSet held = Blocks.of(output).held;
        int from = held.nextClearBit(first);
        while (from < end && output.sizeBytes(from) == 0) {
            from = held.nextClearBit(from + 1);
        }
        if (from >= end) {
            throw new IllegalStateException("nothing is absent of " + new Block(output.file, first, end));
        }
        int to = held.nextSetBit(from);
        return new Block(output.file, from, to < 0 ? end : Math.min(to, end));
    }

    /** Stops counting the loaded blocks that pass the test, and leaves their pages for the kernel to take when it must. */
    public void leave(LocalOutput output, int first, int end, IntPredicate test) {
        Blocks blocks = Blocks.of(output);
        for (int at = blocks.held.nextSetBit(first); at >= 0 && at < end; at = blocks.held.nextSetBit(at + 1)) {
            budget.spend(1);
            if (isLoaded(blocks, at) && test.test(at) && !output.isAskedFor(at)) {
                usedBytes += free(output, at, at + 1, partition -> true);
                (output.shuffle.seen.get(at) ? blocks.left : blocks.leftEarly).set(at);
            }
        }
    }

    public boolean isLoadingAny(LocalOutput output, int first, int end) {
        int partition = output.blocks == null ? -1 : output.blocks.loading.nextSetBit(first);
        return partition >= 0 && partition < end;
    }

    /** Marks the reducers of these partitions, of which none has been seen, as started. */
    public void see(LocalShuffle shuffle, int first, int end) {
        for (int partition = first; partition < end && shuffle.earlyBytes > 0; partition++) {
            addEarly(shuffle, -shuffle.heldBytesByPartition.get(partition));
        }
        shuffle.seen.set(first, end);
        version++;
    }

    /** The reducer of this partition, which has been seen, is to start again. */
    public void unsee(LocalShuffle shuffle, int partition) {
        addEarly(shuffle, shuffle.heldBytesByPartition.get(partition));
        shuffle.seen.clear(partition);
    }

    public void unseeAll(LocalShuffle shuffle) {
        addEarly(shuffle, shuffle.heldBytes - shuffle.earlyBytes);
        shuffle.seen.clear();
    }

    /** The blocks from this one on are to be read again. */
    public void startOver(LocalOutput output, int first) {
        Blocks blocks = output.blocks;
        if (blocks != null) {
            budget.spend(output.file.partitions() / Long.SIZE);
            for (BitSet marks : List.of(blocks.done, blocks.sent, blocks.left, blocks.leftEarly, blocks.cutOff)) {
                marks.clear(first, Integer.MAX_VALUE);
            }
        }
    }

    /** Until they are next {@linkplain #setDone set}, these blocks are neither loaded nor dropped. */
    public void leaveAlone(LocalOutput output, int first, int end) {
        if (output.shuffle.hasBook) {
            Blocks.of(output).left.set(first, end);
        }
    }

    /** Whether these blocks are still to be read. */
    public void setDone(LocalOutput output, int first, int end, boolean done) {
        if (done || output.blocks != null) {
            Blocks.of(output).done.set(first, end, done);
            Blocks.of(output).left.clear(first, end);
            Blocks.of(output).leftEarly.clear(first, end);
            if (!done) {
                // A block that was sent may have got no further than the socket of a reply that was given up.
                Blocks.of(output).undropped.clear(first, end);
            }
        }
    }

    /** A fetch has had these blocks. */
    public void sent(LocalOutput output, int first, int end) {
        served(output, first, end);
        Blocks.of(output).sent.set(first, end);
    }

    /** A reducer has had these blocks. Those that another fetch has asked for stay. */
    public void served(LocalOutput output, int first, int end) {
        Blocks blocks = Blocks.of(output);
        blocks.done.set(first, end);
        blocks.cutOff.clear(first, end);
        output.forEachAsked(
                first,
                end,
                other -> blocks.done.clear(Math.max(first, other.firstPartition), Math.min(end, other.endPartition)));
        budget.spend(end - first);
        long bytes = free(output, first, end, blocks.done::get);
        usedBytes += bytes;
        output.shuffle.hitBytes += bytes;
        drops.served(output, first, end);
    }

    /** Gives up the loaded blocks of a range that pass the test, and returns their size. */
    public long evict(LocalOutput output, int first, int end, IntPredicate test) {
        long bytes = free(output, first, end, test);
        if (bytes > 0) {
            wastedBytes += bytes;
            drops.drop(output, first, end);
        }
        return bytes;
    }

    /** Gives up all of a file that no fetch has asked for, unless its shuffle is being read again by then. */
    public void forget(LocalOutput output, long nowNanos) {
        Blocks.forgetIfUnbooked(output);
        Blocks blocks = output.blocks;
        if (blocks == null || (blocks.held.isEmpty() && !drops.areDue(output))) {
            return;
        }
        if (chores.begin(forgetting(output, blocks), nowNanos)) {
            chores.add(Kind.FORGET_OUTPUT, output.shuffle, output, forgetting(output, blocks));
        }
    }

    private Chore forgetting(LocalOutput output, Blocks blocks) {
        Chore evict = new Chore() {
            private int from;

            @Override
            public boolean step(long stepNanos) {
                int to = blocks.held.nextSetBit(from) + BLOCKS_MAX;
                to = to > from && to < blocks.held.length() ? to : output.file.partitions();
                evict(output, from, to, partition -> output.removed || !output.isAskedFor(partition));
                from = to;
                return to < output.file.partitions();
            }
        };
        return evict.then(stepNanos -> drops.dropStretch(output))
                .asLongAs(() -> output.removed || !output.shuffle.live);
    }

    private long free(LocalOutput output, int first, int end, IntPredicate test) {
        Blocks blocks = output.blocks;
        if (blocks == null) {
            return 0;
        }
        long bytes = 0;
        for (int at = blocks.held.nextSetBit(first); at >= 0 && at < end; at = blocks.held.nextSetBit(at + 1)) {
            budget.spend(1);
            if (!blocks.loading.get(at) && test.test(at)) {
                long sizeBytes = output.sizeBytes(at);
                blocks.held.clear(at);
                charge(output, at, -sizeBytes);
                bytes += sizeBytes;
            }
        }
        freedBytes += bytes;
        if (bytes > 0 && freedBytes >= heldBytes / FREED_DIVISOR) {
            freedBytes = 0;
            version++;
        }
        return bytes;
    }

    private void charge(LocalOutput output, int partition, long bytes) {
        if (bytes == 0) {
            return;
        }
        LocalShuffle shuffle = output.shuffle;
        heldBytes += bytes;
        heldBlocks += Long.signum(bytes);
        slowDisks.charge(output.disk, bytes);
        shuffle.heldBytes += bytes;
        if (shuffle.heldBytesByPartition.addTo(partition, bytes) == -bytes) {
            shuffle.heldBytesByPartition.remove(partition);
        }
        addEarly(shuffle, shuffle.seen.get(partition) ? 0 : bytes);
    }

    private void addEarly(LocalShuffle shuffle, long bytes) {
        earlyBytes += bytes;
        shuffle.earlyBytes += bytes;
    }
}
