package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.disk.DiskStream;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.MapOutput;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One run of a long block. */
public final class ReadOn extends DiskStream {
    /** The fetch that it is read for, unless the block is being loaded whole. */
    public final @Nullable Read read;

    /** It is also given the time. */
    public final ObjLongConsumer<Load.Outcome> onEnd;

    private final long offset;
    public long delayNanos;

    public ReadOn(
            LocalOutput output,
            long offset,
            long lengthBytes,
            @Nullable Read read,
            ObjLongConsumer<Load.Outcome> onEnd) {
        super(output, lengthBytes, true);
        this.offset = offset;
        this.read = read;
        this.onEnd = onEnd;
    }

    public MapOutput output() {
        return output.file;
    }

    /** In the output's file. */
    public long offset() {
        return offset;
    }

    /** See {@link Load#delayNanos()}. */
    public long delayNanos() {
        return delayNanos;
    }

    public long lengthBytes() {
        return sizeBytes;
    }
}
