package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.foreflow.hook.protocol.EventCodec;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.protocol.Outbox;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.Queue;
import java.util.function.Consumer;

/** The hook's dealings with one agent. An order that breaks the protocol throws, which ends them. */
final class Session implements Orders {
    /** An agent that is stopped for good must not keep the hook from one that has taken its place. */
    private static final long SILENCE_NANOS_MAX = SECONDS.toNanos(30);

    private static final long ANSWER_NANOS = SECONDS.toNanos(1);
    private static final int DSCP_MAX = 63;

    /** So many events are encoded at a time, since all of them would be a second copy of the book. */
    private static final int REPLAY_BATCH = 32;

    private final long pid;
    private final Queue<Consumer<Events>> replay;
    private final Outbox outbox;
    private final Book book;
    private Lease lease = Lease.NONE;
    private boolean ended;
    private long answeredNanos;
    private volatile long heardNanos;

    Session(Book book, long pid) {
        this.book = book;
        heardNanos = book.clockNanos.getAsLong();
        answeredNanos = heardNanos;
        outbox = new Outbox(book.budgetBytes / 4);
        this.pid = pid;
        replay = book.meet(new EventCodec(outbox));
    }

    /** Returns when the session has ended. */
    void writeTo(WritableByteChannel pipe) throws IOException, InterruptedException {
        Outbox batch = new Outbox(Long.MAX_VALUE);
        Events first = new EventCodec(batch);
        first.hello(Events.VERSION, pid);
        while (!replay.isEmpty() && !outbox.isClosed()) {
            replay.remove().accept(first);
            if (replay.size() % REPLAY_BATCH == 0) {
                batch.flushTo(pipe);
            }
        }
        outbox.drainTo(pipe);
    }

    @Override
    public synchronized void welcome(int version, int quietMillis, int limitMillis) {
        if (ended || lease != Lease.NONE || version < 1 || version > Events.VERSION) {
            throw new IllegalStateException("the agent's welcome, in version " + version + ", is out of place");
        }
        lease = new Lease(quietMillis, limitMillis);
        book.grant(lease);
    }

    @Override
    public synchronized void date(long sentNanos) {
        if (isWelcome()) {
            lease.date(sentNanos);
        }
    }

    @Override
    public synchronized void renew(boolean hold, int gatherMillis, int marksMillis) {
        // An agent that has missed events cannot release what it has not heard of.
        if (isWelcome() && !outbox.isClosed()) {
            heardNanos = book.clockNanos.getAsLong();
            boolean beginsHolds = hold && !lease.asksForHolds();
            lease.renew(heardNanos, hold, marksMillis);
            if (beginsHolds) {
                book.wakeEnforcer();
            }
            outbox.gatherFor(Math.min(gatherMillis, GATHER_MILLIS_MAX));
            if (heardNanos - answeredNanos >= ANSWER_NANOS) {
                answeredNanos = heardNanos;
                new EventCodec(outbox).alive();
            }
        }
    }

    @Override
    public synchronized void probe() {
        new EventCodec(outbox).probed();
    }

    @Override
    public synchronized void release(long stream, int chunk) {
        Stream open = book.stream(stream);
        if (isWelcome() && open != null) {
            open.gate.release(open, chunk);
        }
    }

    @Override
    public synchronized void mark(long connection, int dscp) {
        Gate gate = book.gate(connection);
        if (isWelcome() && gate != null && dscp >= 0 && dscp <= DSCP_MAX) {
            gate.order(dscp, lease);
        }
    }

    private boolean isWelcome() {
        if (lease == Lease.NONE) {
            throw new IllegalStateException("the agent gave an order before its welcome");
        }
        return !ended;
    }

    boolean isAlive() {
        return !outbox.isClosed() && book.clockNanos.getAsLong() - heardNanos < SILENCE_NANOS_MAX;
    }

    synchronized void end() {
        ended = true;
        outbox.close();
        book.agentLeft();
    }
}
