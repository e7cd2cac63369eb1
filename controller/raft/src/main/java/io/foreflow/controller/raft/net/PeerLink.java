package io.foreflow.controller.raft.net;

import io.foreflow.common.BadInputException;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Hello;
import io.foreflow.wire.replica.PeerMessage;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One outgoing connection to a replica, kept up for good. What cannot be sent now is dropped, since Raft repeats it. */
final class PeerLink {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final long RECONNECT_MILLIS = 50;
    /** After a refusal, which a person has to put right. */
    private static final long REFUSED_RECONNECT_MILLIS = 1000;
    /** TCP alone would take minutes to notice a power cut, or to resume after a long partition. */
    private static final long SILENCE_MAX_MILLIS = 8 * PeerServer.KEEPALIVE_MILLIS;

    private static final long NAME_CHECK_MILLIS = 1000;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 20, 8 << 20);

    private final Network network;
    private final EventLoop loop;
    private final Hello own;
    private final int replica;
    private final Address listed;
    private final Duration electionTimeout;
    private Address address;
    private @Nullable Channel channel;
    private LongConsumer dismissed = generation -> {};
    private long reconnectMillis;
    private boolean closed;
    private boolean checkingName;
    private volatile @Nullable Channel verified;

    PeerLink(Network network, EventLoop loop, Hello own, int replica, Address address, Duration electionTimeout) {
        this.network = network;
        this.loop = loop;
        this.own = own;
        this.replica = replica;
        this.listed = address;
        this.electionTimeout = electionTimeout;
        this.address = address;
    }

    void start(LongConsumer onDismissal) {
        loop.execute(() -> {
            dismissed = onDismissal;
            connect();
        });
    }

    void send(PeerMessage message) {
        Channel ready = verified;
        if (ready != null && ready.isWritable()) {
            MessageWriter.send(ready, message);
        }
    }

    void moveTo(Address moved) {
        loop.execute(() -> {
            address = moved;
            if (channel != null) {
                channel.close();
            }
        });
    }

    /** Runs {@code then} once the host name in the settings leads to the IP address that this link has been moved to. */
    void awaitName(Address moved, Runnable then) {
        if (Network.isNumeric(moved.host()) && !Network.isNumeric(listed.host())) {
            loop.execute(() -> lookForName(moved, then));
        }
    }

    private void lookForName(Address moved, Runnable then) {
        if (closed || !address.equals(moved)) {
            return;
        }
        Network.whetherNameLeadsTo(loop, listed, moved, arrived -> {
            if (arrived) {
                then.run();
            } else if (!closed) {
                loop.schedule(() -> lookForName(moved, then), NAME_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    /** Leaves a machine that has lost the host name, which would otherwise keep the connection for as long as it runs. */
    void checkName() {
        loop.execute(() -> {
            Channel ready = verified;
            if (ready == null || checkingName) {
                return;
            }
            checkingName = true;
            Network.whetherNameHasLeft(ready, address, left -> {
                loop.schedule(() -> checkingName = false, NAME_CHECK_MILLIS, TimeUnit.MILLISECONDS);
                if (left && ready.isOpen()) {
                    LOG.info("Replica {}'s name, {}, no longer leads to {}", replica, address, ready.remoteAddress());
                    ready.close();
                }
            });
        });
    }

    void close() {
        loop.submit(() -> {
                    closed = true;
                    if (channel != null) {
                        channel.close();
                    }
                })
                .awaitUninterruptibly();
    }

    private void connect() {
        if (closed) {
            return;
        }
        reconnectMillis = RECONNECT_MILLIS;
        try {
            channel = network.connect(loop, address, this::setUp).channel();
            channel.closeFuture().addListener(lost -> reconnect());
        } catch (BadInputException e) {
            LOG.warn("Cannot reach replica {}: {}", replica, e.getMessage());
            reconnectMillis = REFUSED_RECONNECT_MILLIS;
            reconnect();
        }
    }

    private void reconnect() {
        verified = null;
        if (!closed) {
            loop.schedule(this::connect, reconnectMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void setUp(Channel connecting) {
        Network.giveUpSoon(connecting, electionTimeout);
        connecting.config().setWriteBufferWaterMark(UNSENT_BYTES);
        Frames.install(
                connecting, new IdleStateHandler(SILENCE_MAX_MILLIS, 0, 0, TimeUnit.MILLISECONDS), new Greeter());
    }

    private final class Greeter extends SimpleChannelInboundHandler<Hello> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            MessageWriter.send(context.channel(), own);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Hello hello) {
            Frames.requireReplica(context.channel(), hello, own.getReplicaCount());
            Frames.require(hello.getReplica() == replica, "it is replica " + hello.getReplica() + ", not " + replica);
            verified = context.channel();
            if (hello.getSuperseded() != 0) {
                dismissed.accept(hello.getSuperseded());
            }
            if (hello.getReadBytes() != 0) {
                leaveIfStuck(context, hello.getReadBytes());
            }
        }

        /** Small keepalives may pass where large packets are lost, and TCP then waits ever longer to send those again. */
        private void leaveIfStuck(ChannelHandlerContext context, long arrivedBytes) {
            long stuckNanos = context.pipeline().get(ByteCounts.class).stuckNanos(arrivedBytes, System.nanoTime());
            if (stuckNanos >= TimeUnit.MILLISECONDS.toNanos(SILENCE_MAX_MILLIS)) {
                LOG.warn(
                        "Replica {} is heard, but does not get what is sent to it. Check the MTU of the path", replica);
                // From the pipeline's head, because TLS would first wait to say goodbye.
                context.pipeline().firstContext().close();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent) {
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                reconnectMillis = REFUSED_RECONNECT_MILLIS;
            }
            context.fireExceptionCaught(cause);
        }
    }
}
