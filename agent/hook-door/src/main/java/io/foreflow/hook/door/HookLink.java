package io.foreflow.hook.door;

import io.foreflow.hook.protocol.EventCodec;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Inbox;
import io.foreflow.hook.protocol.OrderCodec;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.protocol.Outbox;
import io.foreflow.linux.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The agent's end of one hook's pipes. The loop reads and writes them itself, since on a busy host it costs more to wake a thread
 * than to act on a batch. Orders may be given from any thread, and never wait.
 */
public final class HookLink {
    private static final int ORDERS_BYTES_MAX = 8 << 20;
    private static final int PIPE_BYTES = 1 << 16;
    private static final long HELLO_SECONDS = 10;
    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIPE_BYTES));

    /** A full pipe holds thousands of requests, which can take longer than a lease lasts. */
    private static final long TURN_NANOS = 5_000_000;

    /** For what may wait for the disk that the pipes are named on. */
    private static final Executor APART = task -> thread("hook-pipes", task).start();

    private final Invitation invitation;
    private final int uid;
    private final HookDoor.Terms terms;
    private final Outbox outbox;
    private final Orders orders;

    /** Whether the hook has spoken, in time and before the link was closed. */
    private final CompletableFuture<Boolean> heard = new CompletableFuture<>();

    private final CompletableFuture<String> whyClosed = new CompletableFuture<>();
    private volatile boolean isOver;

    // The loop's.
    private final Inbox inbox = Inbox.ofEvents(new EventsPipe());
    private final ByteBuffer unwritten = ByteBuffer.allocate(PIPE_BYTES);
    private Iterator<ByteBuffer> batch = Collections.emptyIterator();
    private @Nullable HookListener listener;

    private HookLink(Invitation invitation, int uid, HookDoor.Terms terms) {
        this.invitation = invitation;
        this.uid = uid;
        this.terms = terms;
        outbox = new Outbox(ORDERS_BYTES_MAX, () -> terms.loop().execute(this::write));
        orders = new OrderCodec(outbox);
    }

    static HookLink start(Invitation invitation, int uid, HookDoor.Terms terms) {
        HookLink link = new HookLink(invitation, uid, terms);
        terms.loop().execute(link::begin);
        return link;
    }

    static Thread thread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    /** Who runs the hook, by the kernel's word. */
    public int uid() {
        return uid;
    }

    /** The link has already sent {@link Orders#welcome}. */
    public Orders orders() {
        return orders;
    }

    public void close() {
        whyClosed.complete("the agent closed the link");
    }

    boolean isOver() {
        return isOver;
    }

    private void begin() {
        heard.completeOnTimeout(false, HELLO_SECONDS, TimeUnit.SECONDS)
                .thenAcceptAsync(
                        inTime -> {
                            if (!inTime) {
                                whyClosed.complete("no hook came");
                            }
                            invitation.withdraw();
                        },
                        APART);
        Runnable stopReading = terms.loop().whileReadable(invitation.events(), this::read);
        whyClosed.thenRun(outbox::close);
        whyClosed.thenAccept(why -> terms.loop().execute(() -> {
            stopReading.run();
            end(why);
        }));
    }

    private void end(String why) {
        heard.complete(false);
        APART.execute(() -> {
            invitation.close();
            isOver = true;
        });
        if (listener != null) {
            listener.closed(why);
        }
    }

    /** What a full pipe leaves over goes with the next order, and renewals never cease. */
    private void write() {
        outbox.take(unwritten);
        while (unwritten.position() > 0 && !whyClosed.isDone()) {
            byte[] bytes = Arrays.copyOf(unwritten.array(), unwritten.position());
            long written = Libc.write(invitation.orders(), bytes, bytes.length);
            if (written < 0) {
                break;
            }
            outbox.take(unwritten.flip().position((int) written).compact());
        }
        if (outbox.isClosed()) {
            whyClosed.complete("the hook does not read");
        }
    }

    /** Part of one batch, so that a hook which says too much fills only its own pipe. Returns whether some is left. */
    private boolean read() {
        try {
            if (!whyClosed.isDone() && !batch.hasNext()) {
                batch = inbox.readOnce().iterator();
            }
            long beganNanos = System.nanoTime();
            while (hasFrames() && System.nanoTime() - beganNanos < TURN_NANOS) {
                hear(batch.next());
            }
            if (listener != null && !whyClosed.isDone()) {
                listener.batchEnded();
            }
        } catch (IOException | RuntimeException e) {
            whyClosed.complete(e.toString());
        }
        return hasFrames();
    }

    private boolean hasFrames() {
        return batch.hasNext() && !whyClosed.isDone();
    }

    private void hear(ByteBuffer frame) throws IOException {
        if (listener == null) {
            welcome(frame.duplicate());
            listener = terms.onHook().apply(this);
        }
        if (!whyClosed.isDone()) {
            EventCodec.decode(frame, listener);
        }
    }

    private void welcome(ByteBuffer hello) throws IOException {
        heard.complete(true);
        int[] spoken = {0};
        EventCodec.decode(hello, new Events() {
            @Override
            public void hello(int version, long pid) {
                spoken[0] = Math.min(version, VERSION);
            }
        });
        if (spoken[0] < 1) {
            throw new IOException("it began with no hello");
        }
        orders.welcome(
                spoken[0], (int) terms.quiet().toMillis(), (int) terms.limit().toMillis());
    }

    private final class EventsPipe implements ReadableByteChannel {
        @Override
        public int read(ByteBuffer into) {
            ByteBuffer scratch = SCRATCH.get().clear();
            int count = (int) Libc.read(invitation.events(), scratch, Math.min(into.remaining(), PIPE_BYTES));
            // Linux gives 0 at the end and -1 for an empty pipe, and Java has them the other way round.
            into.put(scratch.limit(Math.max(0, count)));
            return count == 0 ? -1 : scratch.limit();
        }

        @Override
        public boolean isOpen() {
            return !isOver;
        }

        @Override
        public void close() {
            HookLink.this.close();
        }
    }
}
