package io.foreflow.scheduler.readahead;

/** How much of the agent's memory the cache takes. Everything that reads ahead draws on the same one. */
public final class Memory {
    private final long capacityBytes;
    private long usedBytes;

    public Memory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    public long freeBytes() {
        return capacityBytes - usedBytes;
    }

    public void take(long bytes) {
        if (bytes > freeBytes()) {
            throw new IllegalStateException(bytes + " bytes taken with only " + freeBytes() + " free");
        }
        usedBytes += bytes;
    }

    public void giveBack(long bytes) {
        usedBytes -= bytes;
    }
}
