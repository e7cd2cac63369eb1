package io.foreflow.protocol.transfers;

import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The transfers among 64 consecutive sequence numbers. Nothing in a page ever changes, so a snapshot shares pages with the
 * table that it was taken from.
 *
 * <p>The blocks of one map output lie together as a <i>run</i>, which takes 24 bytes, and 4 more for each block.
 *
 * @param base the first sequence number, a multiple of {@link #SLOTS}
 * @param live a bit for each slot whose transfer has not ended
 * @param stored a bit for each slot that has a cell; those of ended transfers linger until most have
 * @param starts a bit for each slot that starts a run
 * @param runs for each run its shuffle, its first size, and its first partition and its disk packed together
 * @param cells for each stored slot how far its partition is beyond its run's first, and its size as {@link Packing} codes it
 * @param destinations by slot, or empty while all are {@link Reports#UNBOUND}
 */
@SuppressWarnings("ArrayRecordComponent")
record TransferPage(long base, long live, long stored, long starts, long[] runs, int[] cells, char[] destinations) {
    static final int SLOTS = Long.SIZE;

    private static final int RUN_WORDS = 3;
    private static final int CODE_BITS = 15;
    private static final int RUN_PARTITIONS_MAX = 1 << (Integer.SIZE - CODE_BITS);
    private static final char[] ALL_UNBOUND = {};

    static long baseOf(long sequence) {
        return sequence & -SLOTS;
    }

    static TransferPage empty(long base) {
        return new TransferPage(base, 0, 0, 0, LongArrays.EMPTY_ARRAY, IntArrays.EMPTY_ARRAY, ALL_UNBOUND);
    }

    /** Adds rows {@code [from, to)} of a batch, which must fall in this page, after all that it has. */
    TransferPage plus(Transfers batch, int from, int to) {
        LongArrayList grownRuns = LongArrayList.wrap(Arrays.copyOf(runs, runs.length + RUN_WORDS), runs.length);
        int[] grownCells = Arrays.copyOf(cells, cells.length + to - from);
        char[] bound = destinations.length == 0 ? ALL_UNBOUND : destinations.clone();
        long added = 0;
        long started = 0;
        for (int row = from; row < to; row++) {
            if (batch.getSizeBytes(row) == 0) {
                continue;
            }
            int slot = (int) (batch.getFirstSequence() + row - base);
            int cell = cellInLastRun(grownRuns, batch, row);
            if (cell == 0) {
                started |= 1L << slot;
                grownRuns.add(batch.getShuffles(batch.getShuffle(row)));
                grownRuns.add(batch.getSizeBytes(row));
                grownRuns.add((long) batch.getPartition(row) << 32 | batch.getDisk(row));
            }
            grownCells[Long.bitCount(stored | added)] = cell;
            added |= 1L << slot;
            if (batch.getDestination(row) != Reports.UNBOUND) {
                bound = bind(bound, slot, batch.getDestination(row));
            }
        }
        grownRuns.trim();
        return new TransferPage(
                base, live | added, stored | added, starts | started, grownRuns.elements(), grownCells, bound);
    }

    /** Sheds ended transfers once they are seven in eight, so that a straggler pins little memory. */
    TransferPage minus(long slots) {
        long left = live & ~slots;
        if (Long.bitCount(left) * 8 > Long.bitCount(stored)) {
            return new TransferPage(base, left, stored, starts, runs, cells, destinations);
        }
        LongArrayList kept = new LongArrayList();
        for (long rest = left; rest != 0; rest &= rest - 1) {
            int slot = Long.numberOfTrailingZeros(rest);
            kept.add(shuffle(slot));
            kept.add(sizeBytes(slot));
            kept.add((long) partition(slot) << 32 | disk(slot));
        }
        return new TransferPage(base, left, left, left, kept.toLongArray(), new int[Long.bitCount(left)], destinations);
    }

    TransferPage withDestination(int slot, int host) {
        return new TransferPage(base, live, stored, starts, runs, cells, bind(destinations.clone(), slot, host));
    }

    /** The bits of {@link #live} for this sequence number and those after it. */
    long liveFrom(long sequence) {
        return sequence <= base ? live : sequence - base >= SLOTS ? 0 : live & -1L << (sequence - base);
    }

    int size() {
        return Long.bitCount(live);
    }

    void writeRow(int slot, BatchWriter out) {
        int destination = destinations.length == 0 ? Reports.UNBOUND : destinations[slot];
        out.add(base + slot, shuffle(slot), partition(slot), destination, disk(slot), sizeBytes(slot));
    }

    void countRuns(int firstRun, TransferTable.Census census, int change) {
        for (int run = firstRun; run < Long.bitCount(starts); run++) {
            census.count(runs[run * RUN_WORDS], change);
        }
    }

    private long shuffle(int slot) {
        return runs[runOf(slot)];
    }

    private long sizeBytes(int slot) {
        return cellOf(slot) == 0 ? runs[runOf(slot) + 1] : Packing.sizeOf(cellOf(slot) & ((1 << CODE_BITS) - 1));
    }

    private int partition(int slot) {
        return (int) (runs[runOf(slot) + 2] >>> 32) + (cellOf(slot) >>> CODE_BITS);
    }

    private int disk(int slot) {
        return (int) runs[runOf(slot) + 2];
    }

    private int runOf(int slot) {
        return (Long.bitCount(starts << (SLOTS - 1 - slot)) - 1) * RUN_WORDS;
    }

    private int cellOf(int slot) {
        return cells[Long.bitCount(stored & ((1L << slot) - 1))];
    }

    /** 0 if the row needs a run of its own. */
    private static int cellInLastRun(LongArrayList runs, Transfers batch, int row) {
        int run = runs.size() - RUN_WORDS;
        if (run < 0) {
            return 0;
        }
        int beyond = batch.getPartition(row) - (int) (runs.getLong(run + 2) >>> 32);
        boolean fits = runs.getLong(run) == batch.getShuffles(batch.getShuffle(row))
                && (int) runs.getLong(run + 2) == batch.getDisk(row)
                && beyond >= 0
                && beyond < RUN_PARTITIONS_MAX
                && Packing.isRound(batch.getSizeBytes(row));
        return fits ? beyond << CODE_BITS | (int) Packing.codeOf(batch.getSizeBytes(row)) : 0;
    }

    /** Changes the array, unless it is empty. */
    private static char[] bind(char[] destinations, int slot, int host) {
        char[] bound = destinations;
        if (bound.length == 0) {
            bound = new char[SLOTS];
            Arrays.fill(bound, (char) Reports.UNBOUND);
        }
        bound[slot] = (char) host;
        return bound;
    }
}
