package io.foreflow.hook.hdfs;

import static java.util.Objects.requireNonNull;

import io.foreflow.hook.gate.Book;
import io.foreflow.hook.protocol.BlockCall;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a patched DataNode calls. One thread serves a read from its beginning to its end. No exception leaves this class. */
public final class DataNodeSites {
    /** A shorter read, such as HBase's, has nothing to gain unless it is a footer's. Even a look at its pages costs it a tenth. */
    private static final long LOOK_UP_BYTES = 128 << 10;

    private static final ThreadLocal<@Nullable BlockRead> READ = new ThreadLocal<>();

    private static volatile @Nullable Book book;

    private DataNodeSites() {}

    public static void keepIn(Book jvmsBook) {
        book = jvmsBook;
    }

    public static void readBegins(Object dataNode, Object block, String client, long offset, long length) {
        readEnds();
        try {
            Book known = requireNonNull(book);
            boolean isLookUp = length < LOOK_UP_BYTES && offset + length < Replica.claimedBytes(dataNode, block);
            if (known.hasAgent() && offset >= 0 && !isLookUp) {
                BlockRead read = new BlockRead(known, Replica.of(dataNode, block), client, offset, length);
                READ.set(read);
                read.reach(offset);
            }
        } catch (Throwable e) {
            giveUp(e);
        }
    }

    /** Returns how far the DataNode is to read ahead by itself. Beside an agent, that would only cost seeks. */
    public static long sending(long readAheadBytes, long offset) {
        try {
            BlockRead read = READ.get();
            if (read != null) {
                read.reach(offset);
                return read.isScheduled() ? 0 : readAheadBytes;
            }
        } catch (Throwable e) {
            giveUp(e);
        }
        return readAheadBytes;
    }

    public static void readEnds() {
        try {
            BlockRead read = READ.get();
            if (read != null) {
                READ.remove();
                read.end();
            }
        } catch (Throwable e) {
            complain(e);
        }
    }

    public static void written(Object dataNode, Object block) {
        try {
            Book known = requireNonNull(book);
            if (known.hasAgent()) {
                Replica replica = Replica.of(dataNode, block);
                known.accepted(
                        BlockCall.FRAMEWORK,
                        replica.call(0, replica.sizeBytes, "").encode(),
                        false);
            }
        } catch (Throwable e) {
            complain(e);
        }
    }

    private static void giveUp(Throwable cause) {
        readEnds();
        if (cause instanceof InterruptedException) {
            Thread.currentThread().interrupt();
        } else {
            complain(cause);
        }
    }

    /** A block that is missing or unreadable is for the DataNode to find and to report. */
    private static void complain(Throwable cause) {
        try {
            if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
                requireNonNull(book).complain(BlockCall.FRAMEWORK, "a block met " + cause);
            }
        } catch (Throwable e) {
            // The DataNode would take an exception for a fault of its disk.
        }
    }
}
