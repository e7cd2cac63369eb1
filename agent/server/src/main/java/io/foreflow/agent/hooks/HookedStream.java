package io.foreflow.agent.hooks;

import io.foreflow.agent.session.Answers;
import io.foreflow.agent.session.OpenRequest;
import io.foreflow.agent.session.ServedConnection;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.UnheldFetches;
import io.foreflow.common.model.Block;
import io.foreflow.hook.protocol.Orders;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that one call has opened, which are asked for, let go and answered in order. Three counts say how far each has
 * come, so the stream can join the session at any point: when its files have been found, or when a new agent first hears of it.
 */
final class HookedStream {
    /** The session's stream for all requests that keep one order on their connection. The hook's numbers are not negative. */
    private static final long LINE = -1;

    final long number;
    final int chunks;
    final HookedConnection connection;

    /** Hears the size of each answer that the session does not. */
    LongConsumer countBytes = bytes -> {};

    boolean awaitsFiles;

    private final Session session;
    private final Orders orders;
    private final ServedConnection served;
    private final Answers answers;

    private int asked;
    private int gone;
    private int answered;
    private boolean inLine;
    private boolean ended;

    /** Both are empty unless the session follows each chunk. */
    private List<Block> blocks = List.of();

    private @Nullable Chunk[] unanswered = new Chunk[0];

    /** Set if the scheduler has let the stream pass, and its chunks are only counted. */
    private @Nullable UnheldFetches unheld;

    /** Of the chunk that is being answered. */
    private long sentBytes;

    HookedStream(long number, int chunks, HookedConnection connection, Session session, Orders orders) {
        this.number = number;
        this.chunks = chunks;
        this.connection = connection;
        this.session = session;
        this.orders = orders;
        this.served = connection.served;
        this.answers = served.answers();
    }

    /** For a stream that was open before this agent came. */
    void beginAt(int askedBefore, int answeredBefore) {
        asked = askedBefore;
        gone = askedBefore;
        answered = answeredBefore;
    }

    /** Its files have been found. */
    void label(List<Block> found) {
        session.sentEarlier(found.subList(0, answered));
        if (ended || answered == chunks) {
            return;
        }
        blocks = found;
        unheld = served.letPass(found);
        if (unheld == null) {
            unanswered = new Chunk[chunks];
        }
        for (int chunk = answered; chunk < asked; chunk++) {
            request(chunk);
        }
        noteGone();
    }

    /** Releases the whole of it, unless the session follows its chunks or it is over. */
    void freeIfUnheld() {
        if (!ended && unanswered.length == 0) {
            orders.release(number, Orders.ALL);
        }
    }

    private boolean isLabelled() {
        return !blocks.isEmpty();
    }

    /** This, like the next three, returns false if the event cannot be true. */
    boolean asked(int chunk, boolean held, boolean keepsLine) {
        if (chunk != asked || chunk == chunks) {
            return false;
        }
        asked++;
        inLine = keepsLine;
        if (isLabelled()) {
            request(chunk);
        }
        return held || passed(chunk);
    }

    boolean passed(int chunk) {
        if (chunk < 0 || chunk >= asked) {
            return false;
        } else if (chunk >= gone) {
            gone = chunk + 1;
            noteGone();
        }
        return true;
    }

    boolean progressed(int chunk, long bytes) {
        if (chunk != answered || !passed(chunk)) {
            return false;
        }
        Chunk request = chunkAt(chunk);
        if (request != null) {
            long soFarBytes =
                    Math.max(sentBytes, Math.min(bytes, blocks.get(chunk).sizeBytes()));
            answers.blockStarted(request, 0);
            answers.progressed(soFarBytes - sentBytes);
            sentBytes = soFarBytes;
        }
        return true;
    }

    /** A size below zero is a failure. */
    boolean answered(int chunk, long bytes) {
        if (bytes >= 0 ? !progressed(chunk, bytes) : chunk != answered || !passed(chunk)) {
            return false;
        }
        finish(bytes);
        return true;
    }

    /** Whatever was asked for and not answered has been given up. */
    void end() {
        ended = true;
        gone = asked;
        noteGone();
        while (isLabelled() && answered < asked) {
            finish(-1);
        }
    }

    private void request(int chunk) {
        if (unheld != null) {
            unheld.asked();
        } else {
            Chunk request = new Chunk(chunk);
            unanswered[chunk] = request;
            served.requested(request);
        }
    }

    private void noteGone() {
        Chunk last = gone == 0 ? null : chunkAt(gone - 1);
        if (last != null) {
            served.went(last);
        }
    }

    private void finish(long bytes) {
        int chunk = answered++;
        sentBytes = 0;
        Chunk request = chunkAt(chunk);
        if (request != null) {
            unanswered[chunk] = null;
            served.went(request);
            answers.answered(request, bytes >= 0);
        } else if (unheld != null) {
            unheld.ended(chunk, Math.max(0, Math.min(bytes, blocks.get(chunk).sizeBytes())), bytes >= 0);
        } else if (bytes > 0) {
            countBytes.accept(bytes);
        }
    }

    private @Nullable Chunk chunkAt(int chunk) {
        return chunk < unanswered.length ? unanswered[chunk] : null;
    }

    private final class Chunk extends OpenRequest {
        private final int chunk;

        Chunk(int chunk) {
            super(inLine ? LINE : number, List.of(blocks.get(chunk)));
            this.chunk = chunk;
        }

        @Override
        protected void send() {
            if (chunk >= gone) {
                gone = chunk + 1;
                orders.release(number, chunk);
            }
        }
    }
}
