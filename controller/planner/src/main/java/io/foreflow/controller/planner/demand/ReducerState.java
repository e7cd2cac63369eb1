package io.foreflow.controller.planner.demand;

import io.foreflow.wire.Reducer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One reducer's live transfers, added up. */
public final class ReducerState {
    public final ShuffleState shuffle;
    public final int partition;
    public final int host;
    /** Its place in the ledger, which is all that a transfer stores of it. */
    public final int index;

    /** For a stand-in, whose host is {@link Reports#UNBOUND}: the names of the blocks that have waited for it. */
    public @Nullable LongArrayList blocks;

    public int transfers;
    public long remainingBytes;
    public long activeNanos;
    public double slackSeconds;

    /** It has a rank and class of its own, ahead of its shuffle's. */
    public boolean lifted;

    /** A shuffle on the critical path may be waiting for its slot. */
    public boolean holdsUpCritical;

    public boolean braked;
    /** Its hosts should read its blocks ahead, and have been told so. */
    public boolean critical;

    boolean staged;

    public ReducerState(ShuffleState shuffle, int partition, int host, int index) {
        this.shuffle = shuffle;
        this.partition = partition;
        this.host = host;
        this.index = index;
    }

    public static long idOf(int partition, int host) {
        return (long) partition << 32 | host;
    }

    Reducer.Builder toWire() {
        return Reducer.newBuilder()
                .setShuffle(shuffle.key)
                .setFirstPartition(partition)
                .setHost(host);
    }
}
