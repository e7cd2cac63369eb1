package io.foreflow.tunnel;

import io.foreflow.core.net.HttpHeadReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client that takes the gateway for its HTTP proxy, made to look like one that called the server directly. Its first
 * request chooses the server. Each request loses the {@code http://HOST:PORT} that a client adds only for proxies, and
 * is otherwise unchanged. Only a GET without a body may pass, and only to a server that the router knows.
 */
final class HttpProxy implements Duplex, Duplex.Listener {
    interface Router {
        /** Joins the client to a server, now or soon, or returns false if that is not a shuffle port of the cluster. */
        boolean connect(Duplex client, String hostName, int port);
    }

    private static final String METHOD = "GET ";
    private static final Pattern REQUEST = Pattern.compile(METHOD + "http://(([\\w.-]+):(\\d{1,5}))(?=/)");
    private static final Pattern BODY = Pattern.compile("(?im)^(content-length|transfer-encoding)\\s*:");
    private static final String FORBIDDEN = """
            HTTP/1.1 403 Forbidden\r
            Connection: close\r
            \r
            Foreflow's gateway carries only GET requests to this cluster's shuffle ports.
            """;

    private final Duplex socket;
    private final Router router;
    private final HttpHeadReader heads = new HttpHeadReader();

    /** At most one read's worth, because the socket is not read again until the relay starts. */
    private final StringBuilder unsent = new StringBuilder();

    private @Nullable String server;
    private @Nullable Listener listener;
    private boolean refused;
    private boolean closed;

    private HttpProxy(Duplex socket, Router router) {
        this.socket = socket;
        this.router = router;
    }

    static void serve(Duplex socket, Router router) {
        socket.start(new HttpProxy(socket, router));
    }

    @Override
    public void received(ByteBuf bytes) {
        try {
            while (bytes.isReadable() && !refused) {
                String head = heads.read(bytes);
                if (head != null ? !pass(head) : heads.isFull() || !heads.mayStartWith(METHOD)) {
                    refuse();
                }
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public void inputEnded() {
        if (listener != null) {
            listener.inputEnded();
        } else if (!refused) {
            fail();
        }
    }

    @Override
    public void drained() {
        if (listener != null) {
            listener.drained();
        }
    }

    @Override
    public void closed() {
        closed = true;
        if (listener != null) {
            listener.closed();
        }
    }

    @Override
    public void start(Listener relay) {
        listener = relay;
        if (closed) {
            relay.closed();
        } else {
            socket.setReading(true);
            send();
        }
    }

    @Override
    public void setReading(boolean reading) {
        socket.setReading(reading);
    }

    @Override
    public boolean isWritable() {
        return socket.isWritable();
    }

    @Override
    public void write(ByteBuf bytes) {
        socket.write(bytes);
    }

    @Override
    public void endOutput() {
        socket.endOutput();
    }

    @Override
    public void abort() {
        listener = null;
        refused = true;
        socket.abort();
    }

    private boolean pass(String head) {
        Matcher request = REQUEST.matcher(head);
        if (!request.lookingAt() || BODY.matcher(head).find()) {
            return false;
        }
        if (server != null && !server.equals(request.group(1))) {
            return false;
        }
        unsent.append(METHOD).append(head, request.end(), head.length());
        if (server != null) {
            send();
            return true;
        }
        socket.setReading(false);
        if (!router.connect(this, request.group(2), Integer.parseInt(request.group(3)))) {
            return false;
        }
        server = request.group(1);
        return true;
    }

    private void send() {
        if (listener != null) {
            ByteBuf requests = Unpooled.copiedBuffer(unsent, StandardCharsets.ISO_8859_1);
            unsent.setLength(0);
            listener.received(requests);
        }
    }

    /** A connection that has a server cannot be answered, since the server may be in mid-reply. Clients then reconnect. */
    private void refuse() {
        refused = true;
        if (server != null) {
            fail();
            return;
        }
        socket.write(Unpooled.copiedBuffer(FORBIDDEN, StandardCharsets.ISO_8859_1));
        socket.endOutput();
        socket.setReading(true);
    }

    private void fail() {
        socket.abort();
        closed();
    }
}
