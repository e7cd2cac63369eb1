package io.foreflow.agent.session;

import io.foreflow.agent.measure.FetchTiming;
import io.foreflow.common.model.Block;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Orders;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that one call has opened, which are asked for, let go and answered in order. Three counts say how far each has
 * come, so the scheduler can take the stream up at any point: when its files have been found, or when a new agent first
 * hears of it. A method that takes an event returns false if the event cannot be true.
 */
public final class ServedStream {
    /** What all fetches to disk on a connection keep their order in. Streams' own numbers are not negative. */
    private static final long LINE = -1;

    final ServedConnection connection;

    private final Session session;
    private final long number;
    private final int chunks;
    private final Orders orders;
    private final LongConsumer unlabelledBytes;

    private int asked;
    private int gone;
    private int answered;
    private boolean inLine;
    private boolean ended;
    private boolean freed;

    /** Empty until its files have been found. */
    private List<Block> blocks = List.of();

    /** By chunk. It stays empty if the scheduler lets the stream pass, which is what makes cached fetches cheap. */
    private @Nullable ServedFetch[] fetches = new ServedFetch[0];

    /** Of a stream that passes: from a request that finds none unanswered, until none is again. */
    private @Nullable FetchTiming passing;

    /** Ends the wait for the requests that the server has not heard yet. */
    private @Nullable LongConsumer unasked;

    /** @param unlabelledBytes hears the size of each answer until the stream's files have been found */
    public ServedStream(
            ServedConnection connection, long number, int chunks, Orders orders, LongConsumer unlabelledBytes) {
        this.connection = connection;
        this.session = connection.session;
        this.number = number;
        this.chunks = chunks;
        this.orders = orders;
        this.unlabelledBytes = unlabelledBytes;
    }

    /** For a stream that was open before this agent came. */
    public void beginAt(int askedBefore, int answeredBefore) {
        asked = askedBefore;
        gone = askedBefore;
        answered = answeredBefore;
    }

    /** Its files have been found. */
    public void label(List<Block> found) {
        session.sentEarlier(found.subList(0, answered));
        if (ended || answered == chunks) {
            return;
        }
        blocks = found;
        if (!session.isActive() || !session.scheduler().letPass(found, connection.clientHost, session.heard())) {
            fetches = new ServedFetch[chunks];
        }
        int goneBefore = gone;
        gone = answered;
        for (int chunk = answered; chunk < asked; chunk++) {
            request(chunk);
        }
        passed(goneBefore - 1);
        if (asked < chunks && unasked == null) {
            unasked = connection.meter.awaitsRequests(found.get(0), session.nowNanos());
        }
    }

    /** Releases the whole of it, unless the scheduler follows its chunks or it is over. */
    public void freeIfUnheld() {
        if (!ended && !freed && fetches.length == 0) {
            freed = true;
            noteGone(asked - 1);
            orders.release(number, Orders.ALL);
        }
    }

    public boolean asked(int chunk, boolean held, boolean keepsLine) {
        if (chunk != asked || chunk == chunks) {
            return false;
        }
        asked++;
        inLine = keepsLine;
        if (!blocks.isEmpty()) {
            request(chunk);
        }
        if (asked == chunks) {
            expectNoRequests();
        }
        if (held && (!session.isActive() || isOutOfTrial())) {
            release(chunk);
        }
        return (held && !freed) || passed(chunk);
    }

    /** The hook has let this chunk's request go, and so those before it. */
    public boolean passed(int chunk) {
        if (chunk < 0 || chunk >= asked) {
            return false;
        }
        if (chunk >= gone) {
            noteGone(chunk);
            connection.runOldest();
        }
        return true;
    }

    public boolean progressed(int chunk, long bytes) {
        if (chunk != answered || !passed(chunk)) {
            return false;
        }
        ServedFetch fetch = fetchOf(chunk);
        if (fetch != null && bytes >= 0) {
            connection.progressed(fetch, believable(chunk, bytes));
        }
        return true;
    }

    /** A size below zero is a failure. */
    public boolean answered(int chunk, long bytes) {
        if (!progressed(chunk, bytes)) {
            return false;
        }
        finish(bytes);
        connection.runOldest();
        return true;
    }

    public int unanswered() {
        return asked - answered;
    }

    /** Whatever was asked for and not answered has been given up. */
    public void end() {
        ended = true;
        expectNoRequests();
        noteGone(asked - 1);
        while (answered < asked) {
            finish(Events.FAILED);
        }
    }

    /** Lets the server have this chunk's request, and so those before it. */
    void release(int chunk) {
        if (chunk >= gone) {
            noteGone(chunk);
            orders.release(number, chunk);
        }
    }

    private void expectNoRequests() {
        if (unasked != null) {
            unasked.accept(session.nowNanos());
            unasked = null;
        }
    }

    private boolean isOutOfTrial() {
        return !blocks.isEmpty()
                && !session.trial().includes(blocks.get(0).output().shuffle());
    }

    /** The trial may have changed since it was opened. */
    void releaseIfOutOfTrial() {
        if (isOutOfTrial()) {
            release(asked - 1);
        }
    }

    private void request(int chunk) {
        long nowNanos = session.nowNanos();
        Block block = blocks.get(chunk);
        if (fetches.length > 0) {
            FetchTiming timing = connection.meter.arrived(block, session.isActive(), nowNanos);
            ServedFetch fetch = new ServedFetch(block, this, chunk, inLine ? LINE : number, timing, nowNanos);
            fetches[chunk] = fetch;
            connection.requested(fetch);
        } else if (passing == null) {
            passing = connection.meter.arrived(block, true, nowNanos);
            passing.sent(nowNanos);
        }
    }

    private void noteGone(int lastChunk) {
        while (gone <= lastChunk) {
            ServedFetch fetch = fetchOf(gone++);
            if (fetch != null) {
                connection.went(fetch);
            }
        }
    }

    private void finish(long bytes) {
        int chunk = answered++;
        if (blocks.isEmpty()) {
            unlabelledBytes.accept(Math.max(0, bytes));
            return;
        }
        session.counts().ended(bytes >= 0);
        ServedFetch fetch = fetchOf(chunk);
        if (fetch != null) {
            fetches[chunk] = null;
            connection.ended(fetch, bytes >= 0);
        } else {
            countPassed(Objects.requireNonNull(passing), chunk, bytes);
        }
    }

    private void countPassed(FetchTiming timing, int chunk, long bytes) {
        long sentBytes = believable(chunk, bytes);
        session.counts().servedBytes += sentBytes;
        if (answered < asked) {
            timing.companionEnded(sentBytes, session.nowNanos());
        } else {
            timing.ended(sentBytes, false, session.nowNanos());
            passing = null;
        }
        if (bytes >= 0) {
            session.scheduler().passed(blocks.get(chunk), sentBytes, session.nowNanos());
        }
    }

    /** Progress includes framing, and a job may have rewritten its index. */
    private long believable(int chunk, long bytes) {
        return Math.max(0, Math.min(bytes, blocks.get(chunk).sizeBytes()));
    }

    private @Nullable ServedFetch fetchOf(int chunk) {
        return chunk < fetches.length ? fetches[chunk] : null;
    }
}
