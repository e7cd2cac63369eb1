package io.foreflow.agent.scheduler.readahead;

import java.util.function.LongSupplier;

/** How much of the agent's memory the cache takes. Everything that reads ahead draws on the same one. */
public final class Memory {
    private final long capacityBytes;
    private final LongSupplier transitBytes;
    private long usedBytes;

    /** {@code transitBytes} is what the data path needs of it at any moment. */
    public Memory(long capacityBytes, LongSupplier transitBytes) {
        this.transitBytes = transitBytes;
        this.capacityBytes = capacityBytes;
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    public long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes - transitBytes.getAsLong());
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
