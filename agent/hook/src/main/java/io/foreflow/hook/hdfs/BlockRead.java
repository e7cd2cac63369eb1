package io.foreflow.hook.hdfs;

import io.foreflow.hook.gate.Book;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One client's read of a block. The agent hears of it only from where its pages are missing, so a cached read never waits. */
final class BlockRead {
    private static final long LOOK_BYTES = 4 << 20;

    private final Book book;
    private final Replica replica;
    private final String client;
    private final long end;
    private long cachedTo;
    private @Nullable GatedRead missing;

    BlockRead(Book book, Replica replica, String client, long start, long lengthBytes) {
        this.book = book;
        this.replica = replica;
        this.client = client;
        end = start + Math.min(lengthBytes, replica.sizeBytes - start);
        cachedTo = start;
    }

    /** Returns when the DataNode may read at this offset. It rounds a read outwards, to whole checksums. */
    void reach(long offset) throws IOException, ReflectiveOperationException, InterruptedException {
        if (missing == null && cachedTo <= offset && offset < end) {
            cachedTo = Math.min(end, offset + LOOK_BYTES);
            if (!replica.isCached(offset, cachedTo)) {
                missing = new GatedRead(book, replica.call(offset, end, client));
            }
        }
        if (missing != null) {
            missing.reach(Math.min(offset, end - 1));
        }
    }

    boolean isScheduled() {
        return missing != null && missing.isScheduled();
    }

    void end() {
        if (missing != null) {
            missing.end();
        }
    }
}
