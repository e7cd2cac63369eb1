package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.common.net.HttpHeadReader;
import io.foreflow.common.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client that takes this host for its HTTP proxy, made to look like one that called the server directly. If its first
 * request is a fetch, that chooses the server. A JVM with {@code -DproxyHost} sends all of its HTTP here, and the rest goes
 * straight to its servers, as {@link PlainRequests} or in a tunnel. Clients on other machines are refused.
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
     * Its body breaks off, so a client that follows no redirect gets an exception too.
     */
    static final String SERVER_DOWN =
            "HTTP/1.1 305 Use Proxy\r\nLocation: http://127.0.0.1:0/\r\nTransfer-Encoding: chunked\r\n\r\n";

    static final String MALFORMED = refusal("400 Not a request for an HTTP proxy");
    static final String FORBIDDEN = refusal("403 Foreflow's proxy carries nothing to link-local addresses");

    private static final String FOREIGN = refusal("403 Foreflow's proxy serves only its own machine");
    private static final String CONNECTED = "HTTP/1.1 200 Connection established\r\n\r\n";
    private static final Logger LOG = LoggerFactory.getLogger(HttpProxy.class);

    private final Channel channel;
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
        this.channel = channel;
        this.socket = socket;
        this.sockets = sockets;
        this.shufflePorts = shufflePorts;
        this.fetches = fetches;
        InetAddress peer = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.fromThisMachine =
                peer.equals(((InetSocketAddress) channel.localAddress()).getAddress()) || Network.isOwnSource(peer);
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
                    pass(head, true);
                } else if (heads.isFull()) {
                    pass(heads.takeUnfinished(), false);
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

    private void pass(String head, boolean whole) {
        ClientOwner owner = new ClientOwner(channel, head);
        Optional<ProxyRequest> parsed = whole ? ProxyRequest.parse(head, owner) : Optional.empty();
        Optional<ProxyRequest> fetch = parsed.filter(request -> request.isFetch(shufflePorts));
        if (!fromThisMachine) {
            refuse(FOREIGN);
        } else if (fetch.isPresent() && onward(fetch.get()).length() > HttpHeadReader.SIZE_MAX_BYTES) {
            // The next proxy would see neither a fetch nor whose it is.
            fail();
        } else if (first != null) {
            String server = first.server();
            // Anything else cannot be answered, since the server may be in mid-reply. Clients then reconnect.
            fetch.filter(next -> !next.isTunnel() && next.server().equals(server))
                    .ifPresentOrElse(next -> unsent.append(onward(next)), this::fail);
        } else if (fetch.isPresent()) {
            beginFetching(fetch.get());
        } else {
            opaque = true;
            setReading(false);
            Optional<ProxyRequest> tunnel = parsed.filter(ProxyRequest::isTunnel);
            if (tunnel.isPresent()) {
                forOwnUser(owner, () -> openTunnel(tunnel.get()));
            } else if (head.matches("(?s)\\S+ \\w+://.*")) {
                unsent.append(head);
                forOwnUser(
                        owner,
                        () -> PlainRequests.takeOver(channel, Unpooled.copiedBuffer(unsent, ISO_8859_1), sockets));
            } else {
                refuse(MALFORMED);
            }
        }
    }

    private String onward(ProxyRequest fetch) {
        return fetches.goToProxy() ? fetch.owner().stamped() : fetch.direct();
    }

    private void beginFetching(ProxyRequest request) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(request.host());
        if (literal != null && literal.isLinkLocalAddress()) {
            // The guard would stop it too, but only as a server that stays down.
            refuse(FORBIDDEN);
            return;
        }
        first = request;
        opaque = request.isTunnel();
        owesConnected = opaque && !fetches.goToProxy();
        if (!owesConnected) {
            // Later requests are checked here, so that only fetches reach the next proxy and are ever made again.
            unsent.append(onward(request));
        }
        setReading(false);
        fetches.carry(this, request);
    }

    /** The server would take the request for this process's own, so nobody else's is carried. */
    private void forOwnUser(ClientOwner owner, Runnable carry) {
        owner.isOwnUser()
                .thenAcceptAsync(
                        own -> {
                            if (refused || closed) {
                                return;
                            } else if (own) {
                                carry.run();
                            } else {
                                LOG.warn("Only fetches are carried for other users. A job that needs more must drop"
                                        + " -DproxyHost for the options in docs/hadoop.md");
                                fail();
                            }
                        },
                        channel.eventLoop());
    }

    private void openTunnel(ProxyRequest request) {
        ChannelFuture connecting = sockets.guardedConnector().connect(request.host(), request.port());
        connecting.addListener(connected -> {
            if (connected.isSuccess()) {
                owesConnected = true;
                new Relay(this, sockets.on(connecting.channel())).start(() -> {});
            } else if (connected.cause() instanceof LinkLocalGuard.Forbidden) {
                refuse(FORBIDDEN);
            } else {
                fail();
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

    /** It has no body, which a client might take for data. */
    private static String refusal(String status) {
        return "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    }
}
