package io.foreflow.hook.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Frames on their way to a pipe. It closes itself when full. Adding one takes no lock, since on a busy host a thread that
 * lost its core while it held one would stop all of a server's threads.
 */
public final class Outbox {
    /** Java keeps a direct buffer as large as a thread's largest write. */
    private static final int WRITE_BYTES_MAX = 1 << 16;

    private static final int ENTRY_BYTES = 40;

    private final Queue<byte[]> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicLong roomBytes;
    private final AtomicBoolean announced = new AtomicBoolean();
    private final Semaphore news = new Semaphore(0);
    private final Runnable onNews;
    private volatile int gatherMillis;
    private volatile boolean closed;

    // The taking thread's.
    private byte[] taking = new byte[0];
    private int takenBytes;

    public Outbox(long heapBytesMax) {
        roomBytes = new AtomicLong(heapBytesMax);
        onNews = news::release;
    }

    /** For whoever will {@link #take} the frames. {@code onNews} runs at the first frame after each call of that, or at the close. */
    public Outbox(long heapBytesMax, Runnable onNews) {
        roomBytes = new AtomicLong(heapBytesMax);
        this.onNews = onNews;
    }

    /** Moves as many of the waiting bytes as fit. Only one thread may take them. */
    public void take(ByteBuffer into) {
        announced.set(false);
        while (into.hasRemaining() && (takenBytes < taking.length || takeNext())) {
            int count = Math.min(taking.length - takenBytes, into.remaining());
            into.put(taking, takenBytes, count);
            takenBytes += count;
        }
    }

    private boolean takeNext() {
        byte[] frame = waiting.poll();
        // Closing drops frames, so what was taken meanwhile may follow a gap.
        if (frame == null || closed) {
            return false;
        }
        roomBytes.addAndGet(ENTRY_BYTES + (long) frame.length);
        taking = frame;
        takenBytes = 0;
        return true;
    }

    public void gatherFor(int millis) {
        gatherMillis = millis;
    }

    void add(Fields fields) {
        byte[] frame = fields.finish();
        if (closed || roomBytes.addAndGet(-(ENTRY_BYTES + (long) frame.length)) < 0) {
            close();
            return;
        }
        waiting.add(frame);
        announce();
    }

    /** Writes frames as they come, until it is closed. */
    public void drainTo(WritableByteChannel pipe) throws IOException, InterruptedException {
        ByteBuffer batch = ByteBuffer.allocate(WRITE_BYTES_MAX);
        while (!closed) {
            news.acquire();
            int millis = gatherMillis;
            if (millis > 0) {
                Thread.sleep(millis);
            }
            flushTo(pipe, batch);
        }
    }

    /** Writes the frames that are waiting. */
    public void flushTo(WritableByteChannel pipe) throws IOException {
        flushTo(pipe, ByteBuffer.allocate(WRITE_BYTES_MAX));
    }

    private void flushTo(WritableByteChannel pipe, ByteBuffer batch) throws IOException {
        do {
            batch.clear();
            take(batch);
            batch.flip();
            while (batch.hasRemaining()) {
                pipe.write(batch);
            }
        } while (batch.limit() == batch.capacity());
    }

    public boolean isClosed() {
        return closed;
    }

    /** Drops what is waiting, and all that is added later. */
    public void close() {
        closed = true;
        waiting.clear();
        announce();
    }

    private void announce() {
        if (!announced.get() && !announced.getAndSet(true)) {
            onNews.run();
        }
    }
}
