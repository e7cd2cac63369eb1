package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.cache.CacheRead;
import io.foreflow.agent.scheduler.disk.DiskOrder;
import io.foreflow.common.model.Block;
import org.jspecify.annotations.Nullable;

/** One read from a disk into the cache. It is the handle by which the caller says that the read has ended. */
public final class Load {
    /** How a load ended. */
    public enum Outcome {
        FAILED,
        /** The operating system had the bytes already, so the time that it took says nothing of the disk. */
        WAS_CACHED,
        FROM_DISK;

        /** Of a load for which a disk read {@code diskBytes}, which is negative if it failed. */
        public static Outcome of(long diskBytes, long sizeBytes) {
            return diskBytes < 0 ? FAILED : 2 * diskBytes >= sizeBytes ? FROM_DISK : WAS_CACHED;
        }
    }

    private final Block range;
    private final long delayNanos;

    /** Null unless the cache's book counts it. */
    final @Nullable CacheRead state;

    public Load(Block range) {
        this(range, null, DiskOrder.SEEMS_CACHED);
    }

    public Load(Block range, @Nullable CacheRead state, long delayNanos) {
        this.range = range;
        this.state = state;
        this.delayNanos = delayNanos;
    }

    /** For how long other reads of its disk may overtake it. */
    public long delayNanos() {
        return delayNanos;
    }

    public Block range() {
        return range;
    }
}
