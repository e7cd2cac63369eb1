package io.foreflow.agent.scheduler;

/** One contiguous read of a file, as its disk's gate sees it. */
abstract class DiskStream {
    final LocalOutput output;
    final long sizeBytes;
    final boolean large;

    /** Its place in the disk's order. Lower goes first. */
    long rank;
    /** It goes only as fast as the network or its reader takes it. */
    boolean heldBack;

    DiskStream(LocalOutput output, long sizeBytes, boolean large) {
        this.output = output;
        this.sizeBytes = sizeBytes;
        this.large = large;
    }
}
