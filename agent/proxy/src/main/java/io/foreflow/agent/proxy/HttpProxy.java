package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.common.net.HttpHeadReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A client that takes this host for its HTTP proxy, made to look like one that called the server directly. Its first
 * request chooses the server. Java sends a proxy all of a reducer's HTTP, and not only its fetches, so any other request
 * goes straight to its server. Clients on other machines are refused.
 */
final class HttpProxy extends Layer {
    /** Carries a connection whose first request is a fetch. */
    interface Fetches {
        void carry(Duplex client, ProxyRequest first);

        /** Whether they go on to another proxy, which needs them as they came. */
        default boolean goToProxy() {
            return false;
        }
    }

    /**
     * Makes Java's HTTP client throw {@code ConnectException}, as it does without a proxy when a server is down: it
     * tries the proxy named here, and nothing can listen on port 0. Hadoop reports lost maps only for that exception.
     */
    static final String SERVER_DOWN =
            reply("305 Use Proxy\r\nLocation: http://127.0.0.1:0/", "Foreflow's proxy cannot connect to that server.");

    private static final String CONNECTED = "HTTP/1.1 200 Connection established\r\n\r\n";
    private static final String MALFORMED = reply("400 Bad Request", "This is not a request for an HTTP proxy.");
    private static final String FOREIGN = reply("403 Forbidden", "Foreflow's proxy serves only its own machine.");
    private static final String FORBIDDEN = reply(
            "403 Forbidden",
            "Foreflow's proxy carries nothing to link-local addresses. List this server in -Dhttp.nonProxyHosts.");

    private final Sockets sockets;
    private final List<Integer> shufflePorts;
    private final Fetches fetches;
    private final boolean fromThisMachine;
    private final HttpHeadReader heads = new HttpHeadReader();
    /** At most one read's worth, because the socket is not read again until the relay starts. */
    private final StringBuilder unsent = new StringBuilder();

    private @Nullable ProxyRequest first;
    private boolean owesConnected;
    private boolean opaque;
    private boolean refused;
    private boolean closed;

    private HttpProxy(Channel channel, Duplex socket, Sockets sockets, List<Integer> shufflePorts, Fetches fetches) {
        this.socket = socket;
        this.sockets = sockets;
        this.shufflePorts = shufflePorts;
        this.fetches = fetches;
        InetAddress peer = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.fromThisMachine =
                peer.isLoopbackAddress() || peer.equals(((InetSocketAddress) channel.localAddress()).getAddress());
    }

    static void serve(Channel channel, Duplex socket, Sockets sockets, List<Integer> shufflePorts, Fetches fetches) {
        socket.start(new HttpProxy(channel, socket, sockets, shufflePorts, fetches));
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
                if (head != null) {
                    ProxyRequest.parse(head).ifPresentOrElse(this::pass, () -> refuse(MALFORMED));
                } else if (heads.isFull()) {
                    refuse(MALFORMED);
                }
            }
            if (opaque && !refused) {
                unsent.append(bytes.toString(ISO_8859_1));
            }
            send();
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
        if (owesConnected) {
            write(Unpooled.copiedBuffer(CONNECTED, ISO_8859_1));
        }
        setReading(true);
        send();
    }

    @Override
    public void abort() {
        refused = true;
        super.abort();
    }

    private void pass(ProxyRequest request) {
        if (!fromThisMachine) {
            refuse(FOREIGN);
            return;
        }
        boolean fetch = request.isFetch(shufflePorts);
        if (first != null) {
            if (fetch && !request.isTunnel() && request.server().equals(first.server())) {
                unsent.append(fetches.goToProxy() ? request.head() : request.direct());
            } else {
                // It cannot be answered, since the server may be in mid-reply. Clients then reconnect.
                fail();
            }
            return;
        }
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(request.host());
        if (literal != null && literal.isLinkLocalAddress()) {
            // The guard would stop a fetch too, but only as a server that stays down.
            refuse(FORBIDDEN);
            return;
        }
        first = request;
        if (fetch && fetches.goToProxy()) {
            // Later requests are checked here, so that only fetches reach the next proxy and are ever made again.
            opaque = request.isTunnel();
            unsent.append(request.head());
        } else if (request.isTunnel()) {
            opaque = true;
            owesConnected = true;
        } else {
            opaque = !fetch;
            unsent.append(fetch ? request.direct() : request.directAndLast());
        }
        setReading(false);
        if (fetch) {
            fetches.carry(this, request);
        } else {
            bypass(request);
        }
    }

    private void bypass(ProxyRequest request) {
        ChannelFuture connecting = sockets.guardedConnector().connect(request.host(), request.port());
        connecting.addListener(connected -> {
            if (connected.isSuccess()) {
                new Relay(this, sockets.on(connecting.channel())).start(() -> {});
            } else {
                refuse(connected.cause() instanceof LinkLocalGuard.Forbidden ? FORBIDDEN : SERVER_DOWN);
            }
        });
    }

    private void send() {
        if (listener != null && !unsent.isEmpty()) {
            ByteBuf requests = Unpooled.copiedBuffer(unsent, ISO_8859_1);
            unsent.setLength(0);
            listener.received(requests);
        }
    }

    private void refuse(String reply) {
        if (first != null && first.isFetch(shufflePorts)) {
            fail();
            return;
        }
        refused = true;
        write(Unpooled.copiedBuffer(reply, ISO_8859_1));
        endOutput();
        setReading(true);
    }

    private void fail() {
        refused = true;
        Objects.requireNonNull(socket).abort();
        closed();
    }

    private static String reply(String status, String text) {
        return "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: " + text.length() + "\r\n\r\n" + text;
    }
}
