package io.foreflow.protocol.transfers;

import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.wire.Transfers;
import java.util.stream.IntStream;

/**
 * Shrinks announcements, whose bytes the leader must take in and send to each replica. Packed, a transfer takes under five
 * bytes. What cannot be packed is left as it is.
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

    /** Packs it only if that rounds no size. */
    public static Transfers packExactly(Transfers batch) {
        return IntStream.range(0, batch.getSizeBytesCount()).allMatch(row -> isRound(batch.getSizeBytes(row)))
                ? pack(batch)
                : batch;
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

    static boolean isRound(long sizeBytes) {
        return sizeOf(codeOf(sizeBytes)) == sizeBytes;
    }

    /** A small floating-point number that rises with the size, and is 0 only for 0. */
    static long codeOf(long sizeBytes) {
        int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(sizeBytes) - SIZE_BITS);
        return ((long) dropped << (SIZE_BITS - 1)) + (sizeBytes >>> dropped);
    }

    static long sizeOf(long code) {
        long dropped = Math.max(0, (code >>> (SIZE_BITS - 1)) - 1);
        return (code - (dropped << (SIZE_BITS - 1))) << dropped;
    }
}
