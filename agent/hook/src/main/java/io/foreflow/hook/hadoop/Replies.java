package io.foreflow.hook.hadoop;

import io.foreflow.hook.Server;
import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Connection;
import io.foreflow.hook.gate.Gate;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Shows a gate the replies on one of a ShuffleHandler's connections, whatever its Netty. A request is signed and names many
 * maps, so it goes to the server at once. When the server accepts it, each map becomes one of the gate's requests, and that
 * map's writes wait here until the gate has let it go. No write ever overtakes another.
 *
 * <p>The connection's thread owns it. The server would send an exception to the reducer, so none leaves a public method.
 */
public final class Replies {
    private static final Pattern MAPS = Pattern.compile("[?&]map=([^&]+)");

    /** AsyncHttpClient, which Tez can use, limits the time of a whole request. No sign of life gives any of that back. */
    private static final Pattern HAS_DEADLINE = Pattern.compile("(AHC|NING)/");

    /** One of the two writes that the server makes for a map. */
    public interface Write {
        /** The connection has closed. Frees what the write holds, and tells the server that it failed. */
        void discard() throws Exception;
    }

    /** The map's name and sizes, which take at least 41 bytes. */
    public interface Header extends Write {
        /** Sends one more of its bytes. Returns false if only the last is left, on which the reducer reserves memory for the map. */
        boolean trickle();

        void sendRest();
    }

    /** The map's block, as an open file of which nothing has been read yet. */
    public interface Body extends Write {
        void send(Gate.@Nullable Answer answer);
    }

    private final Gate gate;
    private final Runnable countClients;
    /** Of one map, or on Netty 3 of up to {@code mapreduce.shuffle.max.session-open-files}. */
    private final ArrayDeque<Write> waiting = new ArrayDeque<>(2);

    /** The target of the request that the server has yet to accept or refuse. */
    private @Nullable String target;

    private long reply;
    private int maps;
    private int mapsAllowed;
    private int mapsBegun;
    private boolean hasDeadline;
    private boolean leftAlone;

    public Replies(Book book, Connection connection, IntSupplier serversConnections, int connectionsMax) {
        countClients = () -> book.countClients(Server.HADOOP, serversConnections.getAsInt(), connectionsMax);
        countClients.run();
        gate = new Gate(book, Server.HADOOP, connection, this::allow, this::trickle);
    }

    public Gate gate() {
        return gate;
    }

    /** A request is about to go to the server. */
    public void requested(String pathAndQuery, @Nullable String userAgent) {
        // No fetcher asks again in mid-reply, and the server would mix the two replies' writes.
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

    /** The server is about to write something that is no part of a map. In mid-reply that is an error's report. */
    public void interrupt() {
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
        Write[] unsent = waiting.toArray(new Write[0]);
        waiting.clear();
        gate.closed();
        for (Write write : unsent) {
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
        while (!waiting.isEmpty() && (mapsBegun < mapsAllowed || leftAlone)) {
            Write next = waiting.remove();
            if (next instanceof Header) {
                ((Header) next).sendRest();
            } else {
                send((Body) next);
            }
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

    /** A reducer's timeout starts again at any byte, and a header's bytes need no disk. */
    private void trickle() {
        Write next = waiting.peek();
        if (next instanceof Header && !((Header) next).trickle()) {
            gate.holdNoMore();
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
