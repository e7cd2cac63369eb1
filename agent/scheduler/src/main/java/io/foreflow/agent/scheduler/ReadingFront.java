package io.foreflow.agent.scheduler;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one shuffle's reducers have come, and how far each disk has come in reading for them. The front is the end of
 * the partitions that have been launched. Spark launches them in order, but passes over those that prefer a busy host
 * and comes back for them later.
 */
final class ReadingFront {
    /** A block that a running or coming reducer lacks. */
    record Need(LocalOutput output, int partition, boolean isRunning) {}

    /** One disk's way through the files, for one partition after another. */
    private static final class Pass {
        /** In the order of their maps, which is the order in which reducers read them. */
        final List<LocalOutput> files = new ArrayList<>();
        /** Running reducers' partitions that some file may lack. */
        final BitSet wanted = new BitSet();

        boolean sorted;
        int partition;
        /** The files before this one do not lack {@link #partition}. */
        int file;
        /** Nothing between the front and this partition is lacking. */
        int predictedEnd;
    }

    /** So many more late launches than others mean that Spark has gone back for all that it passed over. */
    private static final int LATE_LAUNCHES_MIN = 6;

    /** Launches are taken to be in order where this part of the partitions within this reach has started. */
    private static final double CROWDED_SHARE = 0.3;

    /** More gaps than this among the last so many partitions cannot all be reducers on this host. */
    private static final double PASSED_OVER_SHARE = 0.3;

    private static final int RECENT_PARTITIONS = 48;

    private static final long BUSY_NANOS = 5_000_000_000L;

    private static final int REACH_MIN_PARTITIONS = 8;

    final LocalShuffle shuffle;
    final long begunNanos;
    private final BlockCache cache;
    private final long seekBytes;
    private final PerDisk<Pass> passes = new PerDisk<>(disk -> new Pass());

    /** The partitions whose reducers are known to read the files themselves. */
    private final BitSet local = new BitSet();

    /** The short gaps between partitions that were seen. Their reducers most likely run here, unknown to the logs. */
    private final BitSet presumed = new BitSet();

    /** The partitions that were launched long after the front had passed them. */
    private final BitSet late = new BitSet();

    private int lateLaunches;
    private boolean passesOver;
    private int front;

    /** The front as of the last {@link #age}, and as of the one before. */
    private int youngFront;

    private int oldFront;

    ReadingFront(LocalShuffle shuffle, BlockCache cache, long seekBytes, long nowNanos) {
        this.shuffle = shuffle;
        this.cache = cache;
        this.seekBytes = seekBytes;
        this.begunNanos = nowNanos;
        shuffle.outputs.forEach(this::add);
    }

    void add(LocalOutput output) {
        Pass pass = passes.of(output.disk);
        pass.files.add(output);
        pass.sorted = false;
        pass.wanted.or(shuffle.seen);
        pass.predictedEnd = 0;
    }

    /** A reducer has been seen for the first time. */
    void running(int first, int end) {
        boolean isLate = first < oldFront && !presumed.get(first);
        late.set(first, end, isLate);
        lateLaunches = isLate ? lateLaunches + 1 : Math.max(0, lateLaunches - 1);
        if (lateLaunches >= LATE_LAUNCHES_MIN) {
            lateLaunches = 0;
            late.clear();
            front = youngFront = oldFront = end;
            predictAgain();
        }
        front = Math.max(front, end);
        want(first, end);
        if (!isLate && !passesOver) {
            int gapMax = Math.max(2 * (end - first), partitionsIn(2 * seekBytes));
            presume(shuffle.seen.previousSetBit(first - 1) + 1, first, gapMax);
            presume(end, shuffle.seen.nextSetBit(end), gapMax);
        }
    }

    /** Returns whether that is news. */
    boolean runningHere(int first, int end) {
        boolean isNews = local.nextClearBit(first) < end;
        local.set(first, end);
        late.clear(first, end);
        return isNews;
    }

    /** A fetch has come for a block that is lacking, though the disk may have passed it. */
    void missed(LocalOutput output, int partition) {
        Pass pass = passes.of(output.disk);
        pass.wanted.set(partition);
        pass.file = partition == pass.partition ? 0 : pass.file;
    }

    /** Blocks beyond the front have been given up. */
    void predictAgain() {
        for (Pass pass : passes.all()) {
            pass.predictedEnd = 0;
            pass.file = 0;
        }
    }

    void age() {
        oldFront = youngFront;
        youngFront = front;
        int first = Math.max(0, oldFront - RECENT_PARTITIONS);
        int unseen = oldFront - first - shuffle.seen.get(first, oldFront).cardinality();
        passesOver = unseen > PASSED_OVER_SHARE * RECENT_PARTITIONS;
    }

    /** Whether reducers are being launched at several places in the shuffle, which must then share the memory. */
    boolean isDisordered() {
        return passesOver || lateLaunches > 1;
    }

    /** Whether much of it is yet to be read, and reducers have come for it lately. */
    boolean isBusy(long nowNanos) {
        return 3 * shuffle.remainingBytes > shuffle.sizeBytes && nowNanos - shuffle.activeNanos < BUSY_NANOS;
    }

    boolean isRunning(int partition) {
        return shuffle.seen.get(partition) || (presumed.get(partition) && partition >= oldFront);
    }

    boolean isComing(int partition) {
        return partition >= front && !shuffle.seen.get(partition);
    }

    /** Whether it lies beyond what is read ahead while launches are out of order. */
    boolean isFarAhead(int partition) {
        return isComing(partition) && partition >= front + 2 * nearPartitions();
    }

    private int nearPartitions() {
        return Math.max(2, partitionsIn(seekBytes));
    }

    /** Whether its reducer is thought to run here, and has had time to read the files. */
    boolean isPresumedRead(int partition) {
        return partition < oldFront && !shuffle.seen.get(partition) && !isDisordered();
    }

    boolean isPassedOver(int partition) {
        return partition < oldFront && !shuffle.seen.get(partition) && isDisordered();
    }

    /** Whether enough of a partition's neighbours have started to expect the others soon. */
    boolean isCrowdedAround(int partition) {
        int reach = Math.max(REACH_MIN_PARTITIONS, partitionsIn(2 * seekBytes));
        int first = Math.max(0, partition - reach);
        int end = Math.max(partition + 1, Math.min(partition + reach, shuffle.seen.length()));
        return shuffle.seen.get(first, end).cardinality() >= CROWDED_SHARE * (end - first);
    }

    /** The lowest running partition that the disk lacks, late ones last, or else the first beyond the front. */
    @Nullable
    Need next(int disk) {
        Pass pass = passes.of(disk);
        if (!pass.sorted) {
            pass.files.sort(Comparator.comparingLong(output -> output.file.attempt()));
            pass.sorted = true;
            pass.file = 0;
        }
        Need need = nextWanted(pass, false);
        need = need == null ? nextWanted(pass, true) : need;
        return need == null ? nextPredicted(pass) : need;
    }

    private void want(int first, int end) {
        passes.all().forEach(pass -> pass.wanted.set(first, end));
    }

    private void presume(int first, int end, int gapMax) {
        if (first < end && end - first <= gapMax && end > oldFront) {
            presumed.set(first, end);
            want(first, end);
        }
    }

    private int partitionsIn(long fileBytes) {
        double meanFileBytes = Math.max(1, (double) shuffle.sizeBytes / shuffle.outputs.size());
        return (int) (Math.min(1, fileBytes / meanFileBytes) * shuffle.partitions());
    }

    private @Nullable Need nextWanted(Pass pass, boolean isLate) {
        for (int at = pass.wanted.nextSetBit(0); at >= 0; at = pass.wanted.nextSetBit(at + 1)) {
            if (late.get(at) == isLate) {
                LocalOutput output = isRunning(at) ? firstLacking(pass, at) : null;
                if (output != null) {
                    return new Need(output, at, true);
                }
                pass.wanted.clear(at);
            }
        }
        return null;
    }

    private @Nullable Need nextPredicted(Pass pass) {
        pass.predictedEnd = Math.max(pass.predictedEnd, front);
        if (pass.files.isEmpty()
                || pass.predictedEnd >= shuffle.partitions()
                || front == 0
                || !isCrowdedAround(front - 1)) {
            return null;
        }
        int end = isDisordered() ? front + nearPartitions() : Integer.MAX_VALUE;
        for (; pass.predictedEnd < Math.min(end, shuffle.partitions()); pass.predictedEnd++) {
            LocalOutput output = firstLacking(pass, pass.predictedEnd);
            if (output != null) {
                return new Need(output, pass.predictedEnd, false);
            }
        }
        return null;
    }

    private @Nullable LocalOutput firstLacking(Pass pass, int partition) {
        pass.file = partition == pass.partition ? pass.file : 0;
        pass.partition = partition;
        for (; pass.file < pass.files.size(); pass.file++) {
            LocalOutput output = pass.files.get(pass.file);
            if (!output.removed
                    && partition < output.file.partitions()
                    && output.sizeBytes(partition) <= Passes.BLOCK_SEEKS_MAX * seekBytes
                    && cache.lacks(output, partition)) {
                return output;
            }
        }
        pass.file = 0;
        return null;
    }
}
