package io.foreflow.agent.proxy;

import io.foreflow.common.net.HttpHeadReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client that takes the gateway for its HTTP proxy, made to look like one that called the server directly. Its first
 * request chooses the server, which must be one that the router knows. A GET without a body loses the {@code
 * http://HOST:PORT} that a client adds only for proxies, and is otherwise unchanged. After a CONNECT, which is how an
 * encrypted shuffle begins, all bytes pass as they are. Nothing else passes.
 */
final class HttpProxy extends Layer {
    interface Router {
        /** Joins the client to a server, now or soon, or returns false if that is not a shuffle port of the cluster. */
        boolean connect(Duplex client, String hostName, int port);
    }

    private static final String METHOD = "GET ";
    private static final Pattern REQUEST = Pattern.compile(METHOD + "http://(([\\w.-]+):(\\d{1,5}))(?=/)");
    private static final String CONNECT = "CONNECT ";
    private static final Pattern CONNECTION = Pattern.compile(CONNECT + "(([\\w.-]+):(\\d{1,5})) HTTP/");
    private static final String CONNECTED = "HTTP/1.1 200 Connection established\r\n\r\n";
    private static final Pattern BODY = Pattern.compile("(?im)^(content-length|transfer-encoding)\\s*:");
    private static final String FORBIDDEN = """
            HTTP/1.1 403 Forbidden\r
            Connection: close\r
            \r
            Foreflow's gateway carries only GET and CONNECT requests to this cluster's shuffle ports.
            """;

    private final Router router;
    private final HttpHeadReader heads = new HttpHeadReader();

    /** At most one read's worth, because the socket is not read again until the relay starts. */
    private final StringBuilder unsent = new StringBuilder();

    private @Nullable String server;
    private boolean opaque;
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
        if (opaque && listener != null) {
            listener.received(bytes);
            return;
        }
        try {
            while (bytes.isReadable() && !refused && !opaque) {
                String head = heads.read(bytes);
                if (head != null
                        ? !pass(head)
                        : heads.isFull() || !(heads.mayStartWith(METHOD) || heads.mayStartWith(CONNECT))) {
                    refuse();
                }
            }
            if (opaque && !refused && bytes.isReadable()) {
                unsent.append(bytes.toString(StandardCharsets.ISO_8859_1));
                send();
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
    public void closed() {
        closed = true;
        super.closed();
    }

    @Override
    public void start(Listener relay) {
        listener = relay;
        if (closed) {
            relay.closed();
            return;
        }
        if (opaque) {
            write(Unpooled.copiedBuffer(CONNECTED, StandardCharsets.ISO_8859_1));
        }
        setReading(true);
        send();
    }

    @Override
    public void abort() {
        refused = true;
        super.abort();
    }

    private boolean pass(String head) {
        boolean connects = server == null && head.startsWith(CONNECT);
        Matcher request = (connects ? CONNECTION : REQUEST).matcher(head);
        if (!request.lookingAt() || BODY.matcher(head).find()) {
            return false;
        }
        if (server != null && !server.equals(request.group(1))) {
            return false;
        }
        opaque = connects;
        if (!connects) {
            unsent.append(METHOD).append(head, request.end(), head.length());
        }
        if (server != null) {
            send();
            return true;
        }
        setReading(false);
        if (!router.connect(this, request.group(2), Integer.parseInt(request.group(3)))) {
            return false;
        }
        server = request.group(1);
        return true;
    }

    private void send() {
        if (listener != null && !unsent.isEmpty()) {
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
        write(Unpooled.copiedBuffer(FORBIDDEN, StandardCharsets.ISO_8859_1));
        endOutput();
        setReading(true);
    }

    private void fail() {
        Objects.requireNonNull(socket).abort();
        closed();
    }
}
