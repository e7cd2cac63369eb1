package io.foreflow.protocol.transfers;

import io.foreflow.wire.Transfers;
import java.util.Collections;
import java.util.List;

public final class Batches {
    private Batches() {}

    public static Transfers of(long first, int rows) {
        List<Integer> zeros = Collections.nCopies(rows, 0);
        return Transfers.newBuilder()
                .setFirstSequence(first)
                .addShuffles(7)
                .addAllShuffle(zeros)
                .addAllPartition(zeros)
                .addAllDestination(zeros)
                .addAllDisk(zeros)
                .addAllSizeBytes(Collections.nCopies(rows, 1000L))
                .build();
    }
}
