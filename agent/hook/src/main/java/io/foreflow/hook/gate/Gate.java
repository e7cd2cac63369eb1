package io.foreflow.hook.gate;

import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.protocol.Orders;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays one connection's requests while an agent asks it to. It decides nothing but when a wait has gone on too long.
 *
 * <p>The public methods are for a framework's handler, on the connection's thread. That handler catches whatever they
 * throw, and calls {@link #standAside}. Orders only change fields and wake the gate, so no number of them fills a queue.
 */
public final class Gate {
    /** How much of an answer goes by between two reports of its progress. */
    public static final int PROGRESS_BYTES = 256 << 10;

    /** Requests that go unreleased may wait for a disk, so their client is first given back all but this of its timeout. */
    private static final long SPENT_NANOS_MAX = 400_000_000;

    final String framework;
    final long number;
    final Mark mark;

    private final Book book;
    private final Connection connection;
    private final Consumer<Object> onward;
    private final Runnable signOfLife;
    private final InetSocketAddress server;
    private final InetSocketAddress client;
    private final Map<Long, Stream> streams = new HashMap<>();
    private final Holds holds = new Holds(this::pass);
    private final Backlog backlog = new Backlog();

    private final Queue<Stream> released = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean poked = new AtomicBoolean();

    private Lease heldUnder = Lease.NONE;
    private Lease backlogToldUnder = Lease.NONE;
    private long spentBytes;
    /** When the client last had a reason not to time out. */
    private long livelyNanos;

    private @Nullable Future<?> alarm;
    private long alarmNanos;
    private boolean hasWarned;
    private boolean isOutOfTime;
    private boolean over;

    /**
     * @param onward takes each held request as its wait ends. The server may answer before that returns
     * @param signOfLife resets the client's timeout, which the server cannot know, and waits for no disk
     */
    public Gate(Book book, String framework, Connection connection, Consumer<Object> onward, Runnable signOfLife) {
        this.onward = onward;
        this.signOfLife = signOfLife;
        this.book = book;
        this.framework = framework;
        this.connection = connection;
        number = book.nextNumber();
        server = connection.server();
        client = connection.client();
        mark = new Mark(this, book, connection);
    }

    /** The server has accepted a call that opens no stream. One that lasts is told to later agents too. */
    public void accepted(byte[] call, boolean lasts) {
        book.accepted(framework, call, lasts);
    }

    public void opened(long key, int chunks, byte[] call) {
        isOutOfTime = false;
        if (!over && chunks > 0 && !streams.containsKey(key) && spend(Stream.heapBytes(call))) {
            Stream stream = new Stream(this, book.nextNumber(), key, chunks, call, book.clockNanos.getAsLong());
            streams.put(key, stream);
            book.opened(stream);
        }
    }

    /** Returns whether the gate has kept the request. If not, all that must go before it has gone. */
    public boolean holds(long key, int chunk, boolean inLine, Object request) {
        long nowNanos = book.clockNanos.getAsLong();
        if (!isHolding()) {
            livelyNanos = nowNanos;
        }
        Stream stream = open(key);
        if (stream != null && (chunk != stream.asked || chunk >= stream.chunks)) {
            // No client of Spark's or Hadoop's does this. The server will make of it what it would have.
            letGo(key);
        }
        if (stream == null || stream.ended) {
            makeWay(inLine);
            return false;
        }
        Lease lease = book.lease();
        boolean allowed = allows(lease, nowNanos);
        if (!allowed || lease != heldUnder) {
            holds.passAll(Reason.LEASE);
        }
        Held earlier = stream.held.peek();
        if (earlier != null && earlier.inLine != inLine) {
            holds.passThrough(stream, Integer.MAX_VALUE, Reason.ORDER);
        }
        if (!allowed || chunk <= stream.released || over || !spend(Held.HEAP_BYTES)) {
            holds.passThrough(stream, Integer.MAX_VALUE, Reason.ASIDE);
            makeWay(inLine);
            if (!over) {
                stream.asked(false, inLine);
            }
            return false;
        }
        if (holds.isEmpty()) {
            wakeIn(Math.min(lease.quietNanos, lease.limitNanos));
        }
        heldUnder = lease;
        stream.lastHeld = chunk;
        holds.add(new Held(stream, chunk, inLine, request, nowNanos));
        book.noteHolding();
        stream.asked(true, inLine);
        return true;
    }

    /** Sends all that is held of a stream on, and follows it no further. */
    public void letGo(long key) {
        Stream stream = open(key);
        if (stream != null) {
            holds.passThrough(stream, Integer.MAX_VALUE, Reason.ORDER);
            end(stream);
        }
    }

    /** Sends a stream's held requests on, up to this one, whose client can be kept waiting no longer. */
    public void letGoThrough(long key, int chunk) {
        Stream stream = open(key);
        if (stream != null) {
            holds.passThrough(stream, chunk, Reason.LIMIT);
        }
    }

    /** How long a client whose requests are held goes without a sign of life. */
    public long quietNanos() {
        return heldUnder.quietNanos;
    }

    /** The client can bear no more delay. What is held goes soon, and requests are only told of until the next stream opens. */
    public void holdNoMore() {
        isOutOfTime = true;
        poke();
    }

    /** Whether an agent schedules this connection. One that only watches asks for no holds. */
    public boolean isAskedToHold() {
        return !over && allows(book.lease(), book.clockNanos.getAsLong());
    }

    /** Whether an agent follows the stream, and has not released the whole of it. */
    public boolean mayHold(long key) {
        Stream stream = open(key);
        return stream != null && stream.released != Orders.ALL && heldUnder == book.lease() && isAskedToHold();
    }

    /** A request that is of no known stream is about to go to the server. */
    public void makeWay(boolean inLine) {
        if (inLine) {
            holds.passLine();
        }
    }

    /** The server is about to write a chunk's answer. Returns null if nobody is to hear of it. */
    public @Nullable Answer answering(long key, int chunk) {
        Answer answer = answer(key, chunk);
        if (answer != null) {
            answer.begin();
        }
        return answer;
    }

    /** The same for an answer that may wait for its turn at the socket, until {@link Answer#begun}. */
    public @Nullable Answer answer(long key, int chunk) {
        mark.takeOffIfLapsed();
        Stream stream = open(key);
        return stream == null ? null : new Answer(stream, chunk);
    }

    /** If so, the connection is not idle, whatever the server's timer says. */
    public boolean isHolding() {
        return !holds.isEmpty();
    }

    /**
     * The socket is about to be closed, after which the kernel sends what is left in it, and nobody can take its mark off. Any
     * thread may call it, and it never throws.
     */
    public void closing() {
        try {
            mark.takeOff();
        } catch (Throwable e) {
            // The server's close must go on. A socket that takes no mark has been reported.
        }
    }

    /** It never throws. */
    public void closed() {
        try {
            mark.takeOff();
            holds.takeAll();
            finish();
        } catch (Throwable e) {
            standAside(e, null);
        }
    }

    /** Lets everything go but the request that the caller has in hand, and leaves the connection alone from now on. */
    public void standAside(Throwable cause, @Nullable Object inHand) {
        over = true;
        for (Held held : holds.takeAll()) {
            if (held.request != inHand) {
                onward.accept(held.request);
            }
        }
        try {
            mark.takeOff();
            finish();
            book.complain(framework, "a connection met " + cause + " at " + firstFrame(cause));
        } catch (Throwable e) {
            // The requests have gone, which is what matters. The server would close the socket on an exception.
        }
    }

    private boolean allows(Lease lease, long nowNanos) {
        return lease.allowsHolds(nowNanos) && !isOutOfTime && !book.isCrowded(framework);
    }

    private @Nullable Stream open(long key) {
        return over ? null : streams.get(key);
    }

    private static String firstFrame(Throwable cause) {
        StackTraceElement[] frames = cause.getStackTrace();
        return frames.length == 0 ? "an unknown place" : frames[0].toString();
    }

    void introduceTo(Events agent) {
        agent.connected(number, framework, server, client);
    }

    /** From the thread that reads orders, as is {@link #order}. */
    void release(Stream stream, int chunk) {
        if (chunk > stream.released) {
            stream.released = chunk;
            if (!stream.awaitsLook.getAndSet(true)) {
                released.add(stream);
            }
            poke();
        }
    }

    void order(int dscp, Lease under) {
        mark.order(dscp, under);
        poke();
    }

    /** From any thread. */
    void poke() {
        if (!poked.getAndSet(true)) {
            try {
                connection.execute(this::look);
            } catch (RejectedExecutionException e) {
                // The server is stopping, and closes the connection.
            }
        }
    }

    private void look() {
        poked.set(false);
        try {
            if (!over) {
                obey();
                endLongWaits();
                watchBacklog();
            }
        } catch (Throwable e) {
            standAside(e, null);
        }
    }

    private void obey() {
        mark.obey();
        for (Stream stream; (stream = released.poll()) != null; ) {
            stream.awaitsLook.set(false);
            holds.passThrough(stream, stream.released, Reason.ORDER);
        }
    }

    /** Why the oldest request must go although the agent has not released it, if it must. */
    private @Nullable Reason overdue() {
        long nowNanos = book.clockNanos.getAsLong();
        if (holds.isEmpty()) {
            return null;
        } else if (!heldUnder.allowsHolds(nowNanos)) {
            return Reason.LEASE;
        } else if (isOutOfTime || nowNanos - holds.oldest().sinceNanos >= heldUnder.limitNanos) {
            return Reason.LIMIT;
        }
        return book.isCrowded(framework) ? Reason.ASIDE : null;
    }

    private void endLongWaits() {
        long nowNanos = book.clockNanos.getAsLong();
        if (overdue() != null && backlog.isEmpty() && nowNanos - livelyNanos > SPENT_NANOS_MAX && !hasWarned) {
            hasWarned = true;
            livelyNanos = nowNanos;
            signOfLife.run();
            // The thread's other connections get theirs before a disk can stop it.
            poke();
            return;
        }
        hasWarned = false;
        // The server may spend long enough on one request for the agent to be back.
        for (Reason reason; (reason = overdue()) != null; ) {
            holds.passOldest(reason);
        }
        nowNanos = book.clockNanos.getAsLong();
        if (!backlog.isEmpty()) {
            livelyNanos = nowNanos;
        } else if (!holds.isEmpty() && nowNanos - livelyNanos >= heldUnder.quietNanos) {
            livelyNanos = nowNanos;
            signOfLife.run();
        }
        if (!holds.isEmpty()) {
            // A lapse has cleared the note, even if it was over before this look.
            book.noteHolding();
            long afterNanos = book.clockNanos.getAsLong();
            wakeIn(Math.min(
                    heldUnder.limitNanos - (afterNanos - holds.oldest().sinceNanos),
                    heldUnder.quietNanos - (afterNanos - livelyNanos)));
        }
    }

    private void watchBacklog() {
        Lease lease = book.lease();
        if (backlog.look(book.clockNanos.getAsLong()) || (backlog.isHeldBack() && lease != backlogToldUnder)) {
            backlogToldUnder = lease;
            book.tell(this, agent -> agent.heldBack(number, backlog.isHeldBack()));
        }
        wakeForBacklog();
    }

    private void wakeForBacklog() {
        if (backlog.needsLook() && book.hasAgent() && !over) {
            wakeIn(Backlog.LOOK_NANOS);
        }
    }

    private void wakeIn(long delayNanos) {
        long atNanos = book.clockNanos.getAsLong() + delayNanos;
        if (alarm != null) {
            if (alarmNanos - atNanos <= 0) {
                return;
            }
            alarm.cancel(false);
        }
        alarmNanos = atNanos;
        alarm = connection.schedule(
                () -> {
                    alarm = null;
                    look();
                },
                delayNanos);
    }

    private void pass(Held held, Reason reason) {
        try {
            refund(Held.HEAP_BYTES);
            if (held.chunk > held.stream.released) {
                held.stream.passed(held.chunk, reason);
            }
        } finally {
            // It is in no queue any more, so nothing else would send it.
            onward.accept(held.request);
        }
    }

    private void end(Stream stream) {
        if (!stream.ended) {
            streams.remove(stream.key);
            refund(Stream.heapBytes(stream.call));
            book.ended(stream);
        }
    }

    private void finish() {
        over = true;
        if (alarm != null) {
            alarm.cancel(false);
        }
        new ArrayList<>(streams.values()).forEach(this::end);
        refund(spentBytes);
        book.closed(this);
    }

    private boolean spend(long bytes) {
        if (!book.spend(bytes, spentBytes)) {
            book.complain(framework, "more is open or held than the hook has memory for");
            return false;
        }
        spentBytes += bytes;
        return true;
    }

    private void refund(long bytes) {
        spentBytes -= bytes;
        book.refund(bytes);
    }

    /** One chunk on its way into the socket. */
    public final class Answer {
        private final Stream stream;
        private final int chunk;
        private long toldBytes;

        private Answer(Stream stream, int chunk) {
            this.stream = stream;
            this.chunk = chunk;
        }

        /** Whether its request may have waited here, so that its file has had longer to disappear. */
        public boolean wasHeld() {
            return chunk <= stream.lastHeld;
        }

        /** When its stream was opened. A client asks for all of a stream at once. */
        public long askedNanos() {
            return stream.openedNanos;
        }

        /** It has been written, so nothing can overtake it. It never throws. */
        public void begun() {
            try {
                begin();
            } catch (Throwable e) {
                standAside(e, null);
            }
        }

        private void begin() {
            backlog.begun();
            wakeForBacklog();
        }

        /** It never throws. */
        public void progressed(long bytes) {
            try {
                mark.takeOffIfLapsed();
                backlog.moved();
                wakeForBacklog();
                if (bytes - toldBytes >= PROGRESS_BYTES && !stream.ended) {
                    toldBytes = bytes;
                    stream.progressed(chunk, bytes);
                }
            } catch (Throwable e) {
                standAside(e, null);
            }
        }

        /** Takes the payload's size, or {@link Events#FAILED}. It never throws. */
        public void finished(long bytes) {
            try {
                backlog.finished();
                wakeForBacklog();
                livelyNanos = book.clockNanos.getAsLong();
                if (!stream.ended && !over) {
                    stream.answered(chunk, bytes);
                    if (stream.answered >= stream.chunks && stream.held.isEmpty()) {
                        end(stream);
                    }
                }
            } catch (Throwable e) {
                standAside(e, null);
            }
        }
    }
}
