package io.foreflow.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Transfers;

/**
 * Shrinks the two messages that make up a storm, whose bytes the leader must take in, send to each replica, and answer.
 * Packed, a transfer takes under five bytes and its assignment under two. What cannot be packed is left as it is.
 *
 * <p>A size keeps its {@value #SIZE_BITS} highest bits and is rounded down, which is far finer than any plan needs. No
 * data depends on it. Everything else is exact.
 */
public final class Packing {
    private static final int SIZE_BITS = 10;

    private Packing() {}

    public static Transfers pack(Transfers batch) {
        int rows = batch.getSizeBytesCount();
        long[][] columns = new long[5][rows];
        for (int row = 0; row < rows; row++) {
            columns[0][row] = batch.getShuffle(row);
            columns[1][row] = batch.getPartition(row);
            columns[2][row] = batch.getDestination(row);
            columns[3][row] = batch.getDisk(row);
            columns[4][row] = codeOf(batch.getSizeBytes(row));
        }
        return PackedColumns.pack(columns)
                .map(packed -> batch.toBuilder()
                        .clearShuffle()
                        .clearPartition()
                        .clearDestination()
                        .clearDisk()
                        .clearSizeBytes()
                        .setPacked(packed)
                        .build())
                .orElse(batch);
    }

    public static Transfers unpack(Transfers batch) throws InvalidProtocolBufferException {
        if (batch.getPacked().isEmpty()) {
            return batch;
        }
        long[][] columns = PackedColumns.unpack(batch.getPacked(), 5);
        Transfers.Builder rows = batch.toBuilder().clearPacked();
        for (int row = 0; row < columns[0].length; row++) {
            rows.addShuffle((int) columns[0][row])
                    .addPartition((int) columns[1][row])
                    .addDestination((int) columns[2][row])
                    .addDisk((int) columns[3][row])
                    .addSizeBytes(sizeOf(columns[4][row]));
        }
        return rows.build();
    }

    public static Assignments pack(Assignments assignments) {
        if (assignments.getSequenceCount() > 0) {
            return assignments;
        }
        int rows = assignments.getLabelCount();
        long[][] columns = new long[4][rows];
        for (int row = 0; row < rows; row++) {
            columns[0][row] = assignments.getLabel(row);
            columns[1][row] = assignments.getPriority(row);
            columns[2][row] = assignments.getRank(row);
            columns[3][row] = assignments.getRateCapBytesPerSecond(row);
        }
        return PackedColumns.pack(columns)
                .map(packed -> assignments.toBuilder()
                        .clearLabel()
                        .clearPriority()
                        .clearRank()
                        .clearRateCapBytesPerSecond()
                        .setPacked(packed)
                        .build())
                .orElse(assignments);
    }

    public static Assignments unpack(Assignments assignments) throws InvalidProtocolBufferException {
        if (assignments.getPacked().isEmpty()) {
            return assignments;
        }
        long[][] columns = PackedColumns.unpack(assignments.getPacked(), 4);
        Assignments.Builder rows = assignments.toBuilder().clearPacked();
        for (int row = 0; row < columns[0].length; row++) {
            rows.addLabel((int) columns[0][row])
                    .addPriority((int) columns[1][row])
                    .addRank((int) columns[2][row])
                    .addRateCapBytesPerSecond(columns[3][row]);
        }
        return rows.build();
    }

    /** A small floating-point number that rises with the size, and is 0 only for 0. */
    private static long codeOf(long sizeBytes) {
        int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(sizeBytes) - SIZE_BITS);
        return ((long) dropped << (SIZE_BITS - 1)) + (sizeBytes >>> dropped);
    }

    private static long sizeOf(long code) {
        long dropped = Math.max(0, (code >>> (SIZE_BITS - 1)) - 1);
        return (code - (dropped << (SIZE_BITS - 1))) << dropped;
    }
}
