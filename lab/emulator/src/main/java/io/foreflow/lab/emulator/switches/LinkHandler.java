package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Steering;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one connection's packets to the switch, and closes the connection at the first that it may not send. */
final class LinkHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(LinkHandler.class);
    private static final int BASIS_OFFSET = 14;
    private static final int BASES = Steering.Basis.values().length;

    /** Room for what a port sends between two flushes; only a neighbour that has stopped reading fills it. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 2 << 20);

    private final Switch plane;
    private final LongSupplier clockNanos;
    private final Runnable afterBatch;
    private final @Nullable NodeId dialled;
    private @Nullable NodeId neighbour;

    /** @param dialled whom this end called, or null if the other end called and will greet */
    LinkHandler(Switch plane, @Nullable NodeId dialled, LongSupplier clockNanos, Runnable afterBatch) {
        this.plane = plane;
        this.dialled = dialled;
        this.clockNanos = clockNanos;
        this.afterBatch = afterBatch;
    }

    void addTo(Channel channel) {
        channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
        channel.pipeline().addLast(Packet.decoder(), this, CloseOnError.INSTANCE);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf packet = (ByteBuf) message;
        Channel channel = context.channel();
        if (!channel.isActive()) {
            packet.release();
        } else if (!isSound(packet) || !take(channel, packet)) {
            packet.release();
            LOG.warn("Closing {}: a packet was malformed, or not its sender's to send", channel);
            context.close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        afterBatch.run();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            // This may be called from within a flush.
            context.executor().execute(afterBatch);
        }
    }

    private static boolean isSound(ByteBuf packet) {
        return packet.readableBytes() >= Packet.HEADER_BYTES
                && Packet.priority(packet) < Steering.CLASSES
                && packet.getUnsignedByte(packet.readerIndex() + BASIS_OFFSET) < BASES;
    }

    /** The first packet, a caller's greeting or a spine's first hello, plugs the wire in. */
    private boolean take(Channel channel, ByteBuf packet) {
        if (neighbour != null) {
            return plane.receive(neighbour, packet, clockNanos.getAsLong());
        }
        NodeId claimed = dialled != null ? dialled : new NodeId(plane.downstreamRole(), Packet.source(packet));
        Cable wire = plane.wireTo(claimed);
        if (wire == null || !Network.isFrom(channel, claimed)) {
            return false;
        }
        neighbour = claimed;
        wire.plug(channel);
        packet.release();
        return true;
    }
}
