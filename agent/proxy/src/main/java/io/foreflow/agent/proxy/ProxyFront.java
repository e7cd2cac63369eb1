package io.foreflow.agent.proxy;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Stands before a gateway's HTTP proxy, in a process that outlives it. Until a request has had its first byte of reply,
 * it is made again for as long as the proxy is away, which is safe because no request that the proxy takes changes
 * anything. Without this, an agent's death fails all the held requests of its host's reducers at once, and Hadoop gives
 * such a reducer up.
 */
public final class ProxyFront implements AutoCloseable {
    private static final long RETRY_MILLIS = 100;

    private final EventLoop loop = Network.nativeLoop("front");
    private final Sockets sockets;
    private final InetSocketAddress proxy;
    private final long retriesMax;

    /** Blocks until bound. After trying for {@code patience}, it lets the client see the failure. */
    public ProxyFront(GatewayConfig config, Address listen, Address proxy, Duration patience) {
        this.proxy = proxy.resolve();
        retriesMax = patience.toMillis() / RETRY_MILLIS;
        sockets = new Sockets(config, BytesInTransit.unlimited(), loop);
        sockets.listen(ListeningSockets.bind(listen), channel -> new Relay(sockets.on(channel), new Upstream())
                .start(() -> {}));
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    /** One client's way to the proxy, over as many connections as it takes. */
    private final class Upstream extends Layer {
        private final UnansweredRequests unanswered = new UnansweredRequests();
        /** Counted and not timed, because the time that a request is held between two failures is no sign of an outage. */
        private long retries;

        private boolean outputEnded;

        @Override
        public void start(Listener relay) {
            listener = relay;
            connect();
        }

        @Override
        public boolean isWritable() {
            return !unanswered.isFull() && super.isWritable();
        }

        @Override
        public void write(ByteBuf bytes) {
            unanswered.sent(bytes);
            super.write(bytes);
        }

        @Override
        public void endOutput() {
            outputEnded = true;
            if (socket == null) {
                super.closed();
            } else {
                socket.endOutput();
            }
        }

        @Override
        public void received(ByteBuf bytes) {
            retries = 0;
            unanswered.received(bytes);
            super.received(bytes);
        }

        @Override
        public void inputEnded() {
            if (mayAskAgain()) {
                retry();
            } else {
                super.inputEnded();
            }
        }

        @Override
        public void closed() {
            if (mayAskAgain()) {
                retry();
            } else {
                super.closed();
            }
        }

        private boolean mayAskAgain() {
            return unanswered.isRepeatable() && !outputEnded;
        }

        private void connect() {
            ChannelFuture connecting = sockets.connector().connect(proxy);
            connecting.addListener(done -> {
                if (listener == null) {
                    connecting.channel().close();
                } else if (done.isSuccess()) {
                    Duplex opened = sockets.on(connecting.channel());
                    socket = opened;
                    opened.write(Unpooled.wrappedBuffer(unanswered.bytes()));
                    opened.start(this);
                } else {
                    retry();
                }
            });
        }

        private void retry() {
            if (socket != null) {
                socket.abort();
                socket = null;
            }
            if (retries++ < retriesMax) {
                loop.schedule(this::connect, RETRY_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                super.closed();
            }
        }
    }
}
