package io.foreflow.agent.scheduler.disk;

import io.foreflow.agent.scheduler.inventory.LocalOutput;

/** One contiguous read of a file, as its disk's gate sees it. */
public abstract class DiskStream {
    public final LocalOutput output;
    public final long sizeBytes;
    public final boolean large;

    /** Its place in the disk's order. Lower goes first. */
    public long rank;
    /** It goes only as fast as the network or its reader takes it. */
    public boolean heldBack;

    public DiskStream(LocalOutput output, long sizeBytes, boolean large) {
        this.output = output;
        this.sizeBytes = sizeBytes;
        this.large = large;
    }

    /** Whether it waits for its disk, and not for its connection. Ask only while it runs. */
    public boolean awaitsDisk() {
        return true;
    }
}
