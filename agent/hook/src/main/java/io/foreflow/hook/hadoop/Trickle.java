package io.foreflow.hook.hadoop;

import io.foreflow.hook.gate.Connection;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The signs of life of one held block. A reducer's timeout starts again at any byte, and after a map's header the only bytes
 * are the block's. So its first few are read, shortly before one is due. The connection's thread owns this, but for {@link #run}.
 */
final class Trickle implements Runnable {
    /** Enough for the longest hold, at the shortest gap that an agent may ask for. */
    private static final int BYTES_MAX = 400;

    private final Replies.Body body;
    private final Connection connection;
    private final ThreadPoolExecutor readers;
    private final Runnable onRead;
    private final Future<?> alarm;
    private @Nullable ByteBuffer bytes;
    private int sentBytes;
    private boolean isReading;
    private boolean isStopped;

    Trickle(Replies.Body body, Connection connection, long gapNanos, ThreadPoolExecutor readers, Runnable onRead) {
        this.body = body;
        this.connection = connection;
        this.readers = readers;
        this.onRead = onRead;
        alarm = connection.schedule(this::begin, gapNanos * 3 / 4);
    }

    private void begin() {
        if (!isStopped) {
            readers.execute(this);
            isReading = true;
        }
    }

    @Override
    public void run() {
        // The last is left for the server's own write.
        ByteBuffer read = ByteBuffer.allocate((int) Math.max(0, Math.min(BYTES_MAX, body.sizeBytes() - 1)));
        try {
            body.readStart(read);
        } catch (Throwable e) {
            // The block then goes to the server, which deals with its disk's errors.
        }
        connection.execute(() -> {
            bytes = read;
            isReading = false;
            onRead.run();
        });
    }

    boolean isRead() {
        return bytes != null;
    }

    /** Returns false if it has none. */
    boolean sendOne() {
        if (bytes == null || sentBytes == bytes.position()) {
            return false;
        }
        body.sendEarly(bytes.get(sentBytes));
        sentBytes++;
        return true;
    }

    /** Returns false while the file is being read, since to close it would wait for that. {@code onRead} follows then. */
    boolean stop() {
        isStopped = true;
        alarm.cancel(false);
        isReading = isReading && !readers.remove(this);
        return !isReading;
    }
}
