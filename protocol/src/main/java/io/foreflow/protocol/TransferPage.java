package io.foreflow.protocol;

import io.foreflow.wire.Transfers;
import java.util.Arrays;

/**
 * The transfers among 64 consecutive sequence numbers, at 24 bytes each. Nothing in a page ever changes, so a snapshot
 * shares pages with the table that it was taken from.
 *
 * @param base the first sequence number, a multiple of {@link #SLOTS}
 * @param live a bit for each slot whose transfer has not ended
 * @param stored a bit for each slot that has a row in {@code cells}; rows of ended transfers linger until most have
 * @param cells for each row its shuffle, its size, and its partition, destination and disk packed together
 */
record TransferPage(long base, long live, long stored, long[] cells) {
    static final int SLOTS = Long.SIZE;

    private static final int CELLS_PER_ROW = 3;
    private static final long[] NO_CELLS = {};

    static long baseOf(long sequence) {
        return sequence & -SLOTS;
    }

    static TransferPage empty(long base) {
        return new TransferPage(base, 0, 0, NO_CELLS);
    }

    /** Adds rows {@code [from, to)} of a batch, which must fall in this page, after all that it has. */
    TransferPage plus(Transfers batch, int from, int to) {
        int at = Long.bitCount(stored) * CELLS_PER_ROW;
        long[] grown = Arrays.copyOf(cells, at + (to - from) * CELLS_PER_ROW);
        long added = 0;
        for (int row = from; row < to; row++) {
            long sizeBytes = batch.getSizeBytes(row);
            if (sizeBytes != 0) {
                added |= 1L << (batch.getFirstSequence() + row - base);
                grown[at++] = batch.getShuffles(batch.getShuffle(row));
                grown[at++] = sizeBytes;
                grown[at++] = (long) batch.getPartition(row) << 32
                        | (long) batch.getDestination(row) << 16
                        | batch.getDisk(row);
            }
        }
        return new TransferPage(
                base, live | added, stored | added, at == grown.length ? grown : Arrays.copyOf(grown, at));
    }

    /** Sheds the rows of ended transfers once they are three in four, so that a straggler pins little memory. */
    TransferPage minus(long slots) {
        long left = live & ~slots;
        if (Long.bitCount(left) * 4 > Long.bitCount(stored)) {
            return new TransferPage(base, left, stored, cells);
        }
        long[] kept = new long[Long.bitCount(left) * CELLS_PER_ROW];
        int at = 0;
        for (long rest = left; rest != 0; rest &= rest - 1, at += CELLS_PER_ROW) {
            System.arraycopy(cells, cellOf(Long.numberOfTrailingZeros(rest)), kept, at, CELLS_PER_ROW);
        }
        return new TransferPage(base, left, left, kept);
    }

    /** The bits of {@link #live} for this sequence number and those after it. */
    long liveFrom(long sequence) {
        return sequence <= base ? live : sequence - base >= SLOTS ? 0 : live & -1L << (sequence - base);
    }

    int size() {
        return Long.bitCount(live);
    }

    void writeRow(int slot, BatchWriter out) {
        int at = cellOf(slot);
        long where = cells[at + 2];
        out.add(base + slot, cells[at], (int) (where >>> 32), (char) (where >>> 16), (char) where, cells[at + 1]);
    }

    private int cellOf(int slot) {
        return Long.bitCount(stored & ((1L << slot) - 1)) * CELLS_PER_ROW;
    }
}
