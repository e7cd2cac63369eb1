package io.foreflow.tunnel;

import io.foreflow.core.net.HttpHeadReader;
import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a gateway's HTTP proxy, in a process that outlives it. Until a connection has had its first
 * byte of reply, it is made again for as long as the proxy is away, which is safe because the proxy takes only
 * GETs. Without this, an agent's death fails all the held requests of its host's reducers at once, and Hadoop gives such
 * a reducer up.
 */
public final class Front implements AutoCloseable {
    private static final long RETRY_MILLIS = 100;

    private final EventLoop loop = Network.eventLoops("front", 1).next();
    private final Sockets sockets;
    private final InetSocketAddress proxy;
    private final long retriesMax;

    /** Blocks until bound. After trying for {@code patience}, it lets the client see the failure. */
    public Front(GatewayConfig config, Address listen, Address proxy, Duration patience) {
        this.proxy = proxy.resolve();
        retriesMax = patience.toMillis() / RETRY_MILLIS;
        sockets = new Sockets(config, Transit.unlimited(), loop);
        sockets.listen(listen, channel -> new Relay(sockets.on(channel), new Upstream()).start(() -> {}));
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    /** One client's way to the proxy, over as many connections as it takes. */
    private final class Upstream implements Duplex, Duplex.Listener {
        private final ByteArrayOutputStream unanswered = new ByteArrayOutputStream(0);
        private @Nullable Listener listener;
        private @Nullable Duplex socket;
        private long retries;
        private boolean answered;
        private boolean outputEnded;

        @Override
        public void start(Listener relay) {
            listener = relay;
            connect();
        }

        @Override
        public void setReading(boolean reading) {
            if (socket != null) {
                socket.setReading(reading);
            }
        }

        @Override
        public boolean isWritable() {
            return unanswered.size() <= HttpHeadReader.SIZE_MAX_BYTES && (socket == null || socket.isWritable());
        }

        @Override
        public void write(ByteBuf bytes) {
            if (!answered) {
                unanswered.writeBytes(ByteBufUtil.getBytes(bytes));
            }
            if (socket == null) {
                bytes.release();
            } else {
                socket.write(bytes);
            }
        }

        @Override
        public void endOutput() {
            outputEnded = true;
            if (socket == null) {
                fail();
            } else {
                socket.endOutput();
            }
        }

        @Override
        public void abort() {
            listener = null;
            if (socket != null) {
                socket.abort();
            }
        }

        @Override
        public void received(ByteBuf bytes) {
            unanswered.reset();
            answered = true;
            if (listener == null) {
                bytes.release();
            } else {
                listener.received(bytes);
            }
        }

        @Override
        public void inputEnded() {
            if (!answered && !outputEnded) {
                retry();
            } else if (listener != null) {
                listener.inputEnded();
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
            if (!answered && !outputEnded) {
                retry();
            } else {
                fail();
            }
        }

        private void connect() {
            ChannelFuture connecting = sockets.connector().connect(proxy);
            connecting.addListener(done -> {
                if (listener == null) {
                    connecting.channel().close();
                } else if (done.isSuccess()) {
                    Duplex opened = sockets.on(connecting.channel());
                    socket = opened;
                    opened.write(Unpooled.wrappedBuffer(unanswered.toByteArray()));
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
                fail();
            }
        }

        private void fail() {
            Listener relay = listener;
            listener = null;
            if (relay != null) {
                relay.closed();
            }
        }
    }
}
