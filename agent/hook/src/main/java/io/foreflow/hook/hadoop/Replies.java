package io.foreflow.hook.hadoop;

import io.foreflow.hook.Server;
import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Connection;
import io.foreflow.hook.gate.Gate;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Shows a gate the replies on one of a ShuffleHandler's connections, whatever its Netty. A request is signed and names many
 * maps, so it goes to the server at once. When the server accepts it, each map becomes one of the gate's requests, and that
 * map's block waits here until the gate has let it go. No write ever overtakes another. The map's header goes first, since a reducer
 * whose connection breaks outside a block blames every map that is left, and soon gives up.
 *
 * <p>The connection's thread owns it. The server would send an exception to the reducer, so none leaves a public method.
 */
public final class Replies {
    private static final Pattern MAPS = Pattern.compile("[?&]map=([^&]+)");

    /** AsyncHttpClient, which Tez can use, limits the time of a whole request. No sign of life gives any of that back. */
    private static final Pattern HAS_DEADLINE = Pattern.compile("(AHC|NING)/");

    /** One of the server's writes. It makes two for each map. */
    public interface Write {
        /** The connection has closed. Frees what the write holds, and tells the server that it failed. */
        void discard() throws Exception;
    }

    /** What needs no disk: the map's name and sizes, or a message of HTTP's. */
    public interface Header extends Write {
        void send();
    }

    /** The map's block, as an open file. */
    public interface Body extends Write {
        String path();

        long sizeBytes();

        /** From another thread. It changes nothing of what will be sent. */
        void readStart(ByteBuffer into) throws IOException;

        /** Sends its next byte, which {@link #send} then leaves out. */
        void sendEarly(byte next);

        void send(Gate.@Nullable Answer answer);
    }

    /** Follows an error's report, and keeps back the maps that the server goes on writing. A reducer would take them for the lost block. */
    private static final Write END = () -> {};

    private final Connection connection;
    private final Function<String, ThreadPoolExecutor> readers;
    private final Gate gate;
    private final Runnable countClients;
    /** Of one map, or on Netty 3 of up to {@code mapreduce.shuffle.max.session-open-files}. */
    private final ArrayDeque<Write> waiting = new ArrayDeque<>(2);

    /** The target of the request that the server has yet to accept or refuse. */
    private @Nullable String target;

    /** Of the block that is next, while that is held. */
    private @Nullable Trickle trickle;

    private boolean owesSignOfLife;
    private boolean isClosed;
    private long reply;
    private int maps;
    private int mapsAllowed;
    private int mapsBegun;
    private boolean hasDeadline;
    private boolean leftAlone;

    public Replies(
            Book book,
            Connection connection,
            IntSupplier serversConnections,
            int connectionsMax,
            Function<String, ThreadPoolExecutor> readers) {
        this.connection = connection;
        this.readers = readers;
        countClients = () -> book.countClients(Server.HADOOP, serversConnections.getAsInt(), connectionsMax);
        countClients.run();
        gate = new Gate(book, Server.HADOOP, connection, this::allow, this::signOfLife);
    }

    public Gate gate() {
        return gate;
    }

    /** A request is about to go to the server. */
    public void requested(String pathAndQuery, @Nullable String userAgent) {
        // No fetcher asks again in mid-reply, and the server would mix the two replies' writes.
        waiting.removeIf(END::equals);
        interrupt();
        target = pathAndQuery;
        hasDeadline = userAgent != null && HAS_DEADLINE.matcher(userAgent).lookingAt();
    }

    /** The server has written the head of a reply with status 200, so it has checked the request's signature. */
    public void accepted() {
        String call = target;
        interrupt();
        if (call == null || leftAlone) {
            return;
        }
        try {
            maps = countMaps(call);
            mapsAllowed = 0;
            mapsBegun = 0;
            gate.opened(++reply, maps, call.getBytes(StandardCharsets.ISO_8859_1));
            countClients.run();
            if (hasDeadline) {
                gate.holdNoMore();
            }
            for (int map = 0; map < maps; map++) {
                if (!gate.holds(reply, map, false, map)) {
                    allow(map);
                }
            }
        } catch (Throwable e) {
            standAside(e);
        }
    }

    /** For a write that is no part of a map. In mid-reply that is an error's report, after which the server closes the connection. */
    public void writtenBesideMaps(Header message) {
        if (expectsMaps()) {
            waiting.add(message);
            waiting.add(END);
            interrupt();
        } else {
            target = null;
            message.send();
        }
    }

    private void interrupt() {
        target = null;
        if (expectsMaps()) {
            try {
                gate.letGo(reply);
                leaveAlone();
            } catch (Throwable e) {
                standAside(e);
            }
        }
    }

    /** If not, nothing waits here, and a write goes straight on. */
    public boolean expectsMaps() {
        return !waiting.isEmpty() || (mapsBegun < maps && !leftAlone);
    }

    public void written(Write write) {
        waiting.add(write);
        sendAllowed();
    }

    public void closed() {
        leftAlone = true;
        isClosed = true;
        gate.closed();
        sendAllowed();
    }

    private void discardAll() {
        for (Write write; (write = waiting.poll()) != null; ) {
            try {
                write.discard();
            } catch (Throwable e) {
                standAside(e);
            }
        }
    }

    private static int countMaps(String target) {
        int maps = 0;
        for (Matcher list = MAPS.matcher(target); list.find(); ) {
            maps += list.group(1).split(",", 0).length;
        }
        return maps;
    }

    private void allow(Object map) {
        mapsAllowed = (Integer) map + 1;
        sendAllowed();
    }

    /** A write that ends at once makes the server write the next map, so this method may be entered again. */
    private void sendAllowed() {
        for (Write next; (next = waiting.peek()) != null; ) {
            if (next instanceof Body && mapsBegun >= mapsAllowed && !leftAlone) {
                beginTrickle((Body) next);
                return;
            } else if ((next.equals(END) && !isClosed) || (trickle != null && !trickle.stop())) {
                return;
            }
            trickle = null;
            owesSignOfLife = false;
            if (isClosed) {
                discardAll();
            } else if (waiting.remove() instanceof Header) {
                ((Header) next).send();
            } else {
                send((Body) next);
            }
        }
    }

    private void beginTrickle(Body held) {
        try {
            if (trickle == null) {
                trickle = new Trickle(
                        held, connection, gate.quietNanos(), readers.apply(held.path()), this::trickleIsRead);
            }
        } catch (Throwable e) {
            standAside(e);
        }
    }

    private void trickleIsRead() {
        try {
            sendAllowed();
            if (owesSignOfLife) {
                signOfLife();
            }
        } catch (Throwable e) {
            standAside(e);
        }
    }

    private void send(Body body) {
        Gate.Answer answer;
        try {
            answer = gate.answering(reply, mapsBegun++);
        } catch (Throwable e) {
            body.send(null);
            standAside(e);
            return;
        }
        body.send(answer);
    }

    private void signOfLife() {
        Trickle bytes = trickle;
        owesSignOfLife = bytes != null && !bytes.isRead();
        // A block that is too short has been read whole by now.
        if (bytes != null && bytes.isRead() && !bytes.sendOne()) {
            gate.letGoThrough(reply, mapsBegun);
        }
    }

    private void standAside(Throwable cause) {
        gate.standAside(cause, null);
        leaveAlone();
    }

    private void leaveAlone() {
        leftAlone = true;
        sendAllowed();
    }
}
