package io.foreflow.controller;

import io.foreflow.control.FrameReader;
import io.foreflow.control.FrameWriter;
import io.foreflow.control.Protocol;
import io.foreflow.core.model.NodeId;
import io.foreflow.core.net.CloseOnError;
import io.foreflow.core.net.Network;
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

    private record Socket(Channel channel, FrameWriter writer) implements Connection {
        @Override
        public boolean isFrom(NodeId node) {
            return Network.isFrom(channel, node);
        }

        @Override
        public void send(FromController message) {
            writer.add(message);
        }

        @Override
        public void flush() {
            writer.flush();
        }

        @Override
        public void close() {
            channel.close();
        }
    }

    private final Peer peer;
    private boolean cutOff;

    private PeerHandler(Peer peer) {
        this.peer = peer;
    }

    /** The lane must be that of the channel's event loop. */
    static void attach(Channel channel, Lane lane) {
        channel.pipeline()
                .addLast(
                        new FrameReader(ToController.parser(), Protocol.TO_CONTROLLER_MAX_BYTES),
                        new PeerHandler(lane.accept(new Socket(channel, new FrameWriter(channel)), System.nanoTime())),
                        CloseOnError.INSTANCE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToController message) {
        try {
            if (!cutOff) {
                peer.received(message, System.nanoTime());
            }
        } catch (BadMessageException e) {
            LOG.warn("Closing the connection from {}: {}", context.channel().remoteAddress(), e.getMessage());
            cutOff = true;
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        peer.disconnected();
    }
}
