package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.function.ObjLongConsumer;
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
            return diskBytes < 0 ? FAILED : diskBytes > 0 && 2 * diskBytes >= sizeBytes ? FROM_DISK : WAS_CACHED;
        }
    }

    private final Block range;

    private final @Nullable ObjLongConsumer<Outcome> onEnd;

    public Load(Block range) {
        this(range, null);
    }

    public Load(Block range, @Nullable ObjLongConsumer<Outcome> onEnd) {
        this.range = range;

        this.onEnd = onEnd;
    }

    /** The scheduler's own, which is also given the time. It is null for a load that only probes the cache. */
    public @Nullable ObjLongConsumer<Outcome> onEnd() {
        return onEnd;
    }

    public Block range() {
        return range;
    }
}
