package io.foreflow.protocol;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives a {@link Receiver} sockets and a timer, on one event loop. */
final class Connections implements ControllerLinks {
    private static final long RETRY_MIN_MILLIS = 50;
    private static final long RETRY_MAX_MILLIS = 800;

    /** Receivers on one loop wake together. Netty spins through the last half millisecond before each deadline. */
    private static final long TICK_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final SecureRandom SEEDS = new SecureRandom();

    private final EventLoop loop;
    private final Network network;
    private final TopologySummary topology;
    private final List<Address> addresses;
    private final @Nullable MessageWriter[] writers;
    private final long[] retryMillis;
    private final Runnable flush = this::flush;
    private Runnable beforeFlush = () -> {};
    private boolean flushScheduled;
    private volatile boolean closed;

    Connections(EventLoop loop, ControllerAccess access) {
        this.loop = loop;
        this.network = access.network();
        this.addresses = List.copyOf(access.controllers());
        this.topology = access.topology();
        addresses.forEach(network::requireAllowed);
        this.writers = new MessageWriter[addresses.size()];
        this.retryMillis = new long[addresses.size()];
    }

    ReceiverIo surroundings(History history) {
        return new ReceiverIo(
                addresses.size(), this, new SplittableRandom(SEEDS.nextLong()), history, Safeguards.STANDARD, topology);
    }

    void start(Receiver receiver, MeterRegistry registry) {
        Gauge.builder("foreflow.lease.held", receiver, held -> held.status().leased() ? 1 : 0)
                .description("1 while a controller's guidance applies")
                .register(registry);
        Gauge.builder("foreflow.lease.term", receiver, held -> held.status().term())
                .description("The term of the newest epoch accepted")
                .register(registry);
        FunctionCounter.builder(
                        "foreflow.lease.lapses", receiver, held -> held.status().lapses())
                .description("Falls back to default routing")
                .register(registry);
        FunctionCounter.builder("foreflow.epochs.refused", receiver, held -> held.status()
                        .epochsRefused())
                .description("Controller messages refused as stale")
                .register(registry);
        if (!addresses.isEmpty()) {
            loop.execute(() -> {
                for (int controller = 0; controller < addresses.size(); controller++) {
                    connect(controller, receiver);
                }
                tick(receiver);
            });
        }
    }

    void close() {
        closed = true;
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                for (int controller = 0; controller < writers.length; controller++) {
                    reconnect(controller);
                }
            });
        }
    }

    @Override
    public void send(int controller, ToController message) {
        MessageWriter writer = writers[controller];
        if (writer != null) {
            writer.add(message);
            flushSoon();
        }
    }

    /** Whatever {@code sender} sends just before each flush shares a packet with all else that is waiting. */
    void beforeEachFlush(Runnable sender) {
        beforeFlush = sender;
    }

    void flushSoon() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(flush);
        }
    }

    @Override
    public void reconnect(int controller) {
        MessageWriter writer = writers[controller];
        if (writer != null) {
            // From the pipeline's head, because TLS would first wait to say goodbye to a peer that is not listening.
            writer.channel().pipeline().firstContext().close();
        }
    }

    private void flush() {
        try {
            beforeFlush.run();
        } finally {
            flushScheduled = false;
        }
        for (MessageWriter writer : writers) {
            if (writer != null) {
                writer.flush();
            }
        }
    }

    private void tick(Receiver receiver) {
        if (!closed) {
            long delayNanos = Protocol.RENEWAL_NANOS;
            try {
                delayNanos = receiver.tick(System.nanoTime());
            } finally {
                delayNanos += Math.floorMod(-(System.nanoTime() + delayNanos), TICK_GRID_NANOS);
                loop.schedule(() -> tick(receiver), delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void connect(int controller, Receiver receiver) {
        if (closed) {
            return;
        }
        Channel channel = network.connect(loop, addresses.get(controller), made -> made.pipeline()
                        .addLast(
                                new MessageReader(FromController.parser(), Protocol.FROM_CONTROLLER_MAX_BYTES),
                                new Inbound(controller, receiver),
                                CloseOnError.INSTANCE))
                .channel();
        channel.closeFuture().addListener(ended -> {
            long waitMillis = Math.min(RETRY_MAX_MILLIS, Math.max(RETRY_MIN_MILLIS, 2 * retryMillis[controller]));
            retryMillis[controller] = waitMillis;
            if (!closed && !loop.isShuttingDown()) {
                long jitteredMillis = ThreadLocalRandom.current().nextLong(waitMillis / 2, waitMillis);
                loop.schedule(() -> connect(controller, receiver), jitteredMillis, TimeUnit.MILLISECONDS);
            }
        });
    }

    private final class Inbound extends SimpleChannelInboundHandler<FromController> {
        private final int controller;
        private final Receiver receiver;
        private boolean trusted;

        Inbound(int controller, Receiver receiver) {
            this.controller = controller;
            this.receiver = receiver;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            writers[controller] = new MessageWriter(context.channel());
            if (context.pipeline().get(SslHandler.class) == null) {
                greet(context);
            }
        }

        /** Probing waits for TLS. A controller that thousands reach at once is slow, and starting over makes it slower. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                greet(context);
            }
        }

        private void greet(ChannelHandlerContext context) {
            if (closed) {
                context.close();
            } else {
                receiver.connected(controller, System.nanoTime());
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FromController message) {
            if (!trusted) {
                trust(context.channel(), message);
            }
            receiver.received(controller, message, System.nanoTime());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            writers[controller] = null;
            receiver.disconnected(controller, System.nanoTime());
        }

        private void trust(Channel channel, FromController first) {
            NodeId expected = new NodeId(NodeId.Role.CONTROLLER, controller);
            if (!Network.isFrom(channel, expected)) {
                throw new SecurityException(addresses.get(controller) + " has no certificate for " + expected);
            }
            int version = first.getStanding().getVersion();
            if (version != Protocol.VERSION) {
                throw new IllegalStateException(
                        expected + " speaks protocol version " + version + ", and this node " + Protocol.VERSION);
            }
            trusted = true;
            if (first.getStanding().getObjection().isEmpty()) {
                retryMillis[controller] = 0;
            }
        }
    }
}
