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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a socket to its {@link Peer}. */
final class PeerHandler extends SimpleChannelInboundHandler<ToController> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHandler.class);

    private record Socket(Channel channel, MessageWriter writer) implements PeerChannel {
        @Override
        public boolean isFrom(NodeId node) {
            return Network.isFrom(channel, node);
        }

        @Override
        public void send(FromController message) {
            writer.add(message);
            writer.flush();
        }

        @Override
        public void feed(ByteString excerpt, byte[] stamp) {
            if (channel instanceof TrunkChannel relayed) {
                relayed.feed(excerpt, stamp);
            } else {
                PeerChannel.super.feed(excerpt, stamp);
            }
        }

        @Override
        public void close() {
            channel.close();
        }
    }

    private final Channel channel;
    private final Peer peer;
    private boolean cutOff;

    private PeerHandler(Channel channel, IoShard shard) {
        this.channel = channel;
        this.peer = shard.accept(new Socket(channel, new MessageWriter(channel)), System.nanoTime());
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
                peer.received(message, System.nanoTime());
            }
        } catch (BadMessageException e) {
            cutOff(e);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        peer.disconnected();
    }

    private void readSealed(byte[] nonce) {
        try {
            if (!cutOff) {
                peer.receivedSealed(nonce, System.nanoTime());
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
