package io.foreflow.agent.scheduler.readahead;

import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass of reducers over this host's part of a shuffle. Frameworks launch reducers in the order of their partitions,
 * so those up to the highest one seen are taken to be running, and those just beyond it to be next.
 *
 * <p>A partition is <em>admitted</em> when memory has been set aside for all of its blocks that are still to be fetched.
 * Only admitted partitions are read ahead.
 */
final class Wave {
    static final int NONE = -1;

    /** A host sees only a sample of the reducers, so some run this many average gaps below the lowest that it saw. */
    private static final int GAPS_BELOW_LOWEST = 4;

    final long shuffle;
    final long startedNanos;
    long activeNanos;
    /** What the admitted partitions have yet to be served. */
    long reservedBytes;

    private final long blockBytesMax;
    private final List<List<Blocks>> filesByDisk = new ArrayList<>();
    private final long[] unservedBytes;
    private final long[] touchedNanos;
    private final BitSet seen = new BitSet();
    private final BitSet admitted = new BitSet();
    /** Not to be admitted now: admitted already, given up on, or with nothing left. */
    private final BitSet closed = new BitSet();

    private final BitSet givenUp = new BitSet();
    private int files;
    private int seenCount;
    private int lowestSeen;
    private int highestSeen = NONE;
    private long hitBytes;
    private long wastedBytes;

    Wave(long shuffle, int partitions, long blockBytesMax, long nowNanos) {
        this.shuffle = shuffle;
        this.blockBytesMax = blockBytesMax;
        this.unservedBytes = new long[partitions];
        this.touchedNanos = new long[partitions];
        this.startedNanos = nowNanos;
        this.activeNanos = nowNanos;
        this.lowestSeen = partitions;
    }

    int partitions() {
        return unservedBytes.length;
    }

    int files() {
        return files;
    }

    List<Blocks> filesOn(int disk) {
        return disk < filesByDisk.size() ? filesByDisk.get(disk) : List.of();
    }

    List<Blocks> allFiles() {
        return filesByDisk.stream().flatMap(List::stream).toList();
    }

    void add(Blocks blocks) {
        while (filesByDisk.size() <= blocks.file.disk()) {
            filesByDisk.add(new ArrayList<>());
        }
        filesByDisk.get(blocks.file.disk()).add(blocks);
        files++;
        for (int partition = 0; partition < partitions(); partition++) {
            addUnserved(partition, smallBytes(blocks, partition));
            closed.set(partition, admitted.get(partition) || givenUp.get(partition));
        }
    }

    void remove(Blocks blocks) {
        filesByDisk.get(blocks.file.disk()).remove(blocks);
        files--;
        blocks.evict(0, partitions());
        serve(blocks, 0, partitions());
    }

    void see(int firstPartition, int endPartition, long nowNanos) {
        activeNanos = nowNanos;
        for (int partition = firstPartition; partition < Math.min(endPartition, partitions()); partition++) {
            touchedNanos[partition] = nowNanos;
            if (!seen.get(partition)) {
                seen.set(partition);
                seenCount++;
                lowestSeen = Math.min(lowestSeen, partition);
            }
            // Whatever was given up while it lay ahead of the wave is now likely to be running.
            for (int behind = Math.min(highestSeen + 1, partition); behind <= partition; behind++) {
                if (givenUp.get(behind)) {
                    givenUp.clear(behind);
                    closed.clear(behind);
                }
            }
            highestSeen = Math.max(highestSeen, partition);
        }
    }

    /** The fetch of a range is going, from the cache or from the disk. */
    void serve(Blocks blocks, int firstPartition, int endPartition) {
        for (int partition = firstPartition; partition < endPartition; partition++) {
            if (!blocks.isServed(partition)) {
                addUnserved(partition, -smallBytes(blocks, partition));
                blocks.settle(partition);
            }
        }
    }

    void countHit(long bytes) {
        hitBytes += bytes;
    }

    boolean isRunning(int partition) {
        return partition <= highestSeen;
    }

    /** The lowest partition that waits for memory, or {@link #NONE}. One that needs over {@code bytesMax} never does. */
    int nextToAdmit(long bytesMax) {
        boolean guessing = wastedBytes <= hitBytes / 2;
        int gap = seenCount < 2 ? 0 : (highestSeen - lowestSeen) / (seenCount - 1);
        int partition = closed.nextClearBit(Math.max(0, lowestSeen - GAPS_BELOW_LOWEST * gap));
        for (; partition < partitions(); partition = closed.nextClearBit(partition + 1)) {
            if (unservedBytes[partition] == 0) {
                closed.set(partition);
            } else if (unservedBytes[partition] <= bytesMax && (guessing || seen.get(partition))) {
                return partition;
            } else if (!guessing && !isRunning(partition)) {
                break;
            }
        }
        return NONE;
    }

    long unservedBytes() {
        return Arrays.stream(unservedBytes).sum();
    }

    long unservedBytes(int partition) {
        return unservedBytes[partition];
    }

    void admit(int partition, long nowNanos) {
        admitted.set(partition);
        closed.set(partition);
        touchedNanos[partition] = nowNanos;
        reservedBytes += unservedBytes[partition];
    }

    /** Takes back the last admitted partition, when late maps have made them all larger. Returns whether there was one. */
    boolean retreat() {
        int last = admitted.length() - 1;
        if (last >= 0) {
            withdraw(last);
            closed.clear(last);
        }
        return last >= 0;
    }

    /** Gives up on the admitted partitions that nothing has been read or asked for since a time. */
    void giveUpIdle(long sinceNanos) {
        for (int partition = admitted.nextSetBit(0); partition >= 0; partition = admitted.nextSetBit(partition + 1)) {
            if (touchedNanos[partition] - sinceNanos < 0) {
                wastedBytes += giveUp(partition);
            }
        }
    }

    /** Until it is seen again. Returns the bytes that were read for nothing. */
    long giveUp(int partition) {
        givenUp.set(partition);
        closed.set(partition);
        return admitted.get(partition) ? withdraw(partition) : 0;
    }

    /** The first admitted partition whose block in this file is worth reading and has not been, or {@link #NONE}. */
    int nextUnread(Blocks blocks, int start) {
        int partition = blocks.nextUnsettled(admitted, start);
        while (partition >= 0 && smallBytes(blocks, partition) == 0) {
            blocks.settle(partition);
            partition = blocks.nextUnsettled(admitted, partition + 1);
        }
        return partition;
    }

    /** The longest read from an unread block on. It bridges gaps that cost less to read than to seek over. */
    @Nullable
    Block rangeFrom(Blocks blocks, int first, long gapBytesMax, long bytesMax) {
        int end = first;
        for (int next = first; next != NONE; next = nextUnread(blocks, end)) {
            if (blocks.file.sizeBytes(end, next) > gapBytesMax || blocks.file.sizeBytes(first, next + 1) > bytesMax) {
                break;
            }
            end = next + 1;
        }
        return end == first ? null : new Block(blocks.file, first, end);
    }

    void readEnded(Blocks blocks, Block range, long nowNanos) {
        blocks.readEnded(admitted);
        for (int partition = range.firstPartition(); partition < range.endPartition(); partition++) {
            touchedNanos[partition] = nowNanos;
        }
    }

    private long withdraw(int partition) {
        admitted.clear(partition);
        reservedBytes -= unservedBytes[partition];
        long evictedBytes = 0;
        for (List<Blocks> onDisk : filesByDisk) {
            for (Blocks blocks : onDisk) {
                evictedBytes += blocks.evict(partition, partition + 1);
            }
        }
        return evictedBytes;
    }

    private void addUnserved(int partition, long bytes) {
        unservedBytes[partition] += bytes;
        if (admitted.get(partition)) {
            reservedBytes += bytes;
            admitted.set(partition, unservedBytes[partition] > 0);
        }
    }

    /** A large block is its own fetch's business, and counts as nothing here. */
    private long smallBytes(Blocks blocks, int partition) {
        long bytes = blocks.sizeBytes(partition);
        return bytes < blockBytesMax ? bytes : 0;
    }
}
