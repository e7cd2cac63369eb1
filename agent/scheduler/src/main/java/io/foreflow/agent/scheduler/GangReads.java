package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads small blocks a gang at a time. A gang is some neighbouring partitions of a shuffle, whose blocks make one run in
 * each file. Every disk in the cluster reads its runs in the same order of gangs, whether they have been asked for or
 * not. So a gang's reducers find their blocks in memory everywhere at about the same time, and soon free it again.
 */
final class GangReads implements ReadPolicy {
    /** Members that have not been seen may always have this part of the memory, since leaving them out costs seeks. */
    private static final double EARLY_SHARE = 0.3;

    /** A disk that is ahead of the host's others leaves them up to this part of the memory for their earlier runs. */
    private static final double EARLIER_SHARE = 0.3;

    /** One gang's blocks in one file. */
    private record Run(LocalOutput output, int first, int end, long turn, long serial, long sizeBytes) {}

    private static final Comparator<Run> IN_TURN =
            Comparator.comparingLong(Run::turn).thenComparingLong(Run::serial);

    private final BlockCache cache;
    private final Runs runs;
    private final Evictions evictions;
    private final Guide guide;
    private final PerDisk<NavigableSet<Run>> queues = new PerDisk<>(disk -> new TreeSet<>(IN_TURN));
    private long serials;
    private long queuedBytes;

    GangReads(BlockCache cache, Runs runs, Evictions evictions, Guide guide) {
        this.cache = cache;
        this.runs = runs;
        this.evictions = evictions;
        this.guide = guide;
    }

    Gangs gangsOf(LocalShuffle shuffle) {
        if (shuffle.gangs == null) {
            shuffle.gangs = new Gangs(shuffle, runs, cache.capacityBytes());
        }
        return shuffle.gangs;
    }

    /** The bytes of runs that wait for their turn. */
    long queuedBytes() {
        return queuedBytes;
    }

    /** A reducer is running, and these files may lack its block. */
    void want(Iterable<LocalOutput> outputs, LocalShuffle shuffle, int partition, long nowNanos) {
        Gangs gangs = gangsOf(shuffle);
        if (gangs.areSingle()) {
            return;
        }
        int first = gangs.firstOf(partition);
        int end = gangs.endOf(partition);
        for (LocalOutput output : outputs) {
            if (end - first > 1
                    && end <= output.file.partitions()
                    && cache.lacks(output, partition)
                    && output.queueGang(first)) {
                long turn = guide.turnOf(shuffle, nowNanos);
                Run run = new Run(output, first, end, turn, serials++, output.file.sizeBytes(first, end));
                queues.of(output.disk).add(run);
                queuedBytes += run.sizeBytes;
            }
        }
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        NavigableSet<Run> queue = queues.of(disk);
        while (!queue.isEmpty()) {
            Run run = queue.first();
            int first = firstLacking(run);
            if (first < run.end) {
                return waiter != null && goesBefore(waiter, run) ? null : rangeOf(run, first, nowNanos);
            }
            retire(queue.pollFirst());
        }
        return null;
    }

    /** Forgets the runs that have nothing left to read. A disk that is not read ahead never comes to them. */
    void sweep() {
        for (NavigableSet<Run> queue : queues.all()) {
            while (!queue.isEmpty() && firstLacking(queue.first()) == queue.first().end) {
                retire(queue.pollFirst());
            }
        }
    }

    private boolean goesBefore(Read waiter, Run run) {
        LocalShuffle shuffle = run.output.shuffle;
        return waiter.overdue
                || waiter.tier() < guide.tierOf(shuffle)
                || (waiter.rank < guide.rankOf(shuffle) && !isInGang(waiter));
    }

    private boolean isInGang(Read read) {
        Gangs gangs = gangsOf(read.output.shuffle);
        int partition = read.block().firstPartition();
        return !gangs.areSingle() && gangs.endOf(partition) - gangs.firstOf(partition) > 1;
    }

    private @Nullable Block rangeOf(Run run, int first, long nowNanos) {
        long capacityBytes = cache.capacityBytes();
        if (!evictions.makeRoom(run.output.sizeBytes(first), EARLY_SHARE, nowNanos)) {
            return null;
        }
        long maxBytes = Math.min(2 * runs.usualBytes, capacityBytes / 4);
        BitSet seen = run.output.shuffle.seen;
        boolean whole = cache.earlyBytes() < Math.max(EARLY_SHARE * capacityBytes, WorkAhead.spareBytes(cache, this));
        Block range = runs.extend(
                run.output,
                first,
                first + 1,
                maxBytes,
                partition -> partition >= run.first && partition < run.end && (whole || seen.get(partition)));
        // Adding up the earlier runs is slow, and seldom changes the answer.
        long earlierBytesMax = (long) (EARLIER_SHARE * capacityBytes);
        long neededBytes = range.sizeBytes();
        if (neededBytes <= cache.freeBytes() && cache.freeBytes() < neededBytes + earlierBytesMax) {
            neededBytes += earlierBytes(run, cache.freeBytes() - neededBytes + 1);
        }
        return range.sizeBytes() <= maxBytes && evictions.makeRoom(neededBytes, EARLY_SHARE, nowNanos) ? range : null;
    }

    /** The run's first block that a running reducer lacks, or else its end. */
    private int firstLacking(Run run) {
        BitSet seen = run.output.shuffle.seen;
        int partition = run.output.removed ? -1 : seen.nextSetBit(run.first);
        while (partition >= 0 && partition < run.end && !cache.lacks(run.output, partition)) {
            partition = seen.nextSetBit(partition + 1);
        }
        return partition < 0 ? run.end : Math.min(partition, run.end);
    }

    private long earlierBytes(Run run, long maxBytes) {
        long bytes = 0;
        for (NavigableSet<Run> queue : queues.all()) {
            for (Run other : queue) {
                if (other.turn >= run.turn || bytes >= maxBytes) {
                    break;
                }
                bytes += other.sizeBytes;
            }
        }
        return Math.min(bytes, maxBytes);
    }

    private void retire(Run run) {
        run.output.unqueueGang(run.first);
        queuedBytes -= run.sizeBytes;
    }
}
