package io.foreflow.controller.server;

import com.google.protobuf.ByteString;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.controller.core.IoShard;
import io.foreflow.controller.core.Peer;
import io.foreflow.controller.core.PeerChannel;
import io.foreflow.controller.intake.BadMessageException;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.relay.TrunkChannel;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a socket to its {@link Peer}. A node may carry its session on over another connection to the same shard. */
final class PeerHandler extends SimpleChannelInboundHandler<ToController> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHandler.class);

    private static final class Socket implements PeerChannel {
        MessageWriter writer;

        Socket(MessageWriter writer) {
            this.writer = writer;
        }

        @Override
        public boolean isFrom(NodeId node) {
            return Network.isFrom(writer.channel(), node);
        }

        @Override
        public void send(FromController message) {
            writer.add(message);
            writer.flush();
        }

        @Override
        public void feed(ByteString excerpt, byte[] stamp) {
            if (writer.channel() instanceof TrunkChannel relayed) {
                relayed.feed(excerpt, stamp);
            } else {
                PeerChannel.super.feed(excerpt, stamp);
            }
        }

        @Override
        public void close() {
            writer.channel().close();
        }
    }

    private record End(Peer peer, Socket socket) {}

    private record SessionName(String node, long id) {}

    /** Each shard's connections, by the last session that was spoken of on each. */
    private static final ThreadLocal<Map<SessionName, PeerHandler>> CARRIERS = ThreadLocal.withInitial(HashMap::new);

    private final Channel channel;
    private End end;
    private @Nullable SessionName carried;
    private boolean cutOff;

    private PeerHandler(Channel channel, IoShard shard) {
        this.channel = channel;
        Socket socket = new Socket(new MessageWriter(channel));
        this.end = new End(shard.accept(socket, System.nanoTime()), socket);
    }

    /** The shard must be that of the channel's event loop. */
    static void attach(Channel channel, IoShard shard) {
        PeerHandler handler = new PeerHandler(channel, shard);
        channel.pipeline()
                .addLast(
                        new MessageReader(ToController.parser(), Protocol.TO_CONTROLLER_MAX_BYTES),
                        handler,
                        CloseOnError.INSTANCE);
        if (channel instanceof TrunkChannel relayed) {
            relayed.onSealedNonce(handler::readSealed);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToController message) {
        try {
            if (!cutOff) {
                follow(message);
                end.peer().received(message, System.nanoTime());
                // The peer has checked that the first message is the greeting of the node that has this connection.
                carried = carried == null ? new SessionName(message.getHello().getNode(), 0) : carried;
            }
        } catch (BadMessageException e) {
            cutOff(e);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        CARRIERS.get().remove(carried, this);
        end.peer().disconnected();
    }

    /** If another connection has the message's session, the two exchange their peers. */
    private void follow(ToController message) {
        if (carried == null || message.hasHello() || message.getSession() == carried.id()) {
            return;
        }
        CARRIERS.get().remove(carried, this);
        carried = new SessionName(carried.node(), message.getSession());
        PeerHandler former = CARRIERS.get().put(carried, this);
        if (former != null && !former.cutOff) {
            End own = end;
            take(former.end);
            former.take(own);
        }
    }

    private void take(End next) {
        end = next;
        next.socket().writer = new MessageWriter(channel);
    }

    private void readSealed(byte[] nonce) {
        try {
            if (!cutOff) {
                end.peer().receivedSealed(nonce, System.nanoTime());
            }
        } catch (BadMessageException e) {
            cutOff(e);
        }
    }

    private void cutOff(BadMessageException fault) {
        LOG.warn("Closing the connection from {}: {}", channel.remoteAddress(), fault.getMessage());
        cutOff = true;
        channel.close();
    }
}
