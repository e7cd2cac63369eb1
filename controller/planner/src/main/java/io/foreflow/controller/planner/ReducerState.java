package io.foreflow.controller.planner;

/** One reducer's live transfers, added up. */
final class ReducerState {
    final ShuffleState shuffle;
    final int partition;
    final int host;
    /** Its place in the ledger, which is all that a transfer stores of it. */
    final int index;

    int transfers;
    long remainingBytes;
    long activeNanos;
    double slackSeconds;

    /** It has a rank and class of its own, ahead of its shuffle's. */
    boolean lifted;

    /** A shuffle on the critical path may be waiting for its slot. */
    boolean holdsUpCritical;

    boolean braked;
    /** Its hosts should read its blocks ahead, and have been told so. */
    boolean critical;

    boolean staged;

    int ownRank;

    int ownPriority;

    ReducerState(ShuffleState shuffle, int partition, int host, int index) {
        this.shuffle = shuffle;
        this.partition = partition;
        this.host = host;
        this.index = index;
    }

    static long idOf(int partition, int host) {
        return (long) partition << 32 | host;
    }
}
