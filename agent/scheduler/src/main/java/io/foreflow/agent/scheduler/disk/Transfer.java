package io.foreflow.agent.scheduler.disk;

/** A stretch of one file that waits in a {@link DiskOrder}, and is read a slice at a time. */
public abstract class Transfer {
    long dueNanos;
    long serial;
    boolean seemsCached;

    /** Begins to read about so many more bytes, and returns how many. {@link DiskOrder#sliceEnded} must follow, later. */
    protected abstract long beginSlice(long bytes);

    protected abstract boolean hasMore();

    /** How full it may fill the kernel's queue. With less, tasks that read their own host's files get ahead of the runs. */
    protected int slicesAtOnce() {
        return 6;
    }
}
