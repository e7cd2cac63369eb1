package io.foreflow.protocol.transfers;

import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Gathers transfers, given in the order of their sequence numbers, into dense batches. */
public final class BatchWriter {
    private static final int ROWS_MAX = 16_384;

    /** Beyond this many holes in a row, a new batch takes fewer bytes. */
    private static final int HOLES_MAX = 8;

    private final List<Transfers> batches = new ArrayList<>();
    private final Long2IntOpenHashMap shuffleIndexes = new Long2IntOpenHashMap();
    private Transfers.Builder batch = Transfers.newBuilder();
    private long nextSequence;

    public void add(long sequence, long shuffle, int partition, int destination, int disk, long sizeBytes) {
        if (sequence - nextSequence > HOLES_MAX || batch.getSizeBytesCount() >= ROWS_MAX) {
            endBatch();
        }
        if (batch.getSizeBytesCount() == 0) {
            batch.setFirstSequence(sequence);
            nextSequence = sequence;
        }
        for (; nextSequence < sequence; nextSequence++) {
            // With zeros, a hole would widen every packed column.
            addRow(0, partition, destination, disk, 0);
        }
        int index = shuffleIndexes.getOrDefault(shuffle, batch.getShufflesCount());
        if (index == batch.getShufflesCount()) {
            shuffleIndexes.put(shuffle, index);
            batch.addShuffles(shuffle);
        }
        addRow(index, partition, destination, disk, sizeBytes);
        nextSequence++;
    }

    public List<Transfers> finish() {
        endBatch();
        return batches;
    }

    private void addRow(int shuffleIndex, int partition, int destination, int disk, long sizeBytes) {
        batch.addShuffle(shuffleIndex)
                .addPartition(partition)
                .addDestination(destination)
                .addDisk(disk)
                .addSizeBytes(sizeBytes);
    }

    private void endBatch() {
        if (batch.getSizeBytesCount() > 0) {
            batches.add(batch.build());
            batch = Transfers.newBuilder();
            shuffleIndexes.clear();
        }
    }
}
