package io.foreflow.hook.hdfs;

import io.foreflow.hook.protocol.BlockCall;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reads the agent hears of. A task reads a Parquet or ORC file's footer in several pieces, and then some of its
 * columns, so this remembers the blocks whose footers have just been read. Any thread may call it.
 */
final class RecentFooters {
    /** Another read that is shorter, such as HBase's, has nothing to gain. */
    private static final long LONG_BYTES = 128 << 10;

    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** More are lookups and not columns. Each that the agent hears of waits for its answer. */
    private static final int SHORT_READS_MAX = 16;

    /** A block displaces another that has its slot. */
    private static final int SLOTS = 1024;

    private final AtomicReferenceArray<@Nullable Footer> footers = new AtomicReferenceArray<>(SLOTS);

    /** @param readAheadBytes how far the client wants the DataNode to read ahead */
    boolean isWorthTelling(BlockCall call, long readAheadBytes, long nowNanos) {
        int slot = Math.floorMod(call.file.hashCode(), SLOTS);
        Footer last = footers.get(slot);
        boolean isRecent = last != null && nowNanos - last.readNanos < RECENT_NANOS && last.file.equals(call.file);
        boolean isInFooter = call.start >= BlockCall.footerStart(call.fileBytes);
        if (isRecent && isInFooter) {
            // The agent has loaded all of it.
            return false;
        } else if (call.end < call.fileBytes) {
            return call.end - call.start >= LONG_BYTES
                    || (last != null && isRecent && last.shortReads.incrementAndGet() <= SHORT_READS_MAX);
        }
        // A stream asks for all the rest of the block, and may stop anywhere.
        if (readAheadBytes < LONG_BYTES) {
            return false;
        } else if (isInFooter) {
            footers.set(slot, new Footer(call.file, nowNanos));
        }
        return true;
    }

    private static final class Footer {
        final String file;
        final long readNanos;
        final AtomicInteger shortReads = new AtomicInteger();

        Footer(String file, long readNanos) {
            this.file = file;
            this.readNanos = readNanos;
        }
    }
}
