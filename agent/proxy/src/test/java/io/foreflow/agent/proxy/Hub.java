package io.foreflow.agent.proxy;

import io.foreflow.common.net.Network;
import io.foreflow.common.net.Packet;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The least that a leaf can be: it passes each packet to its destination's link. */
final class Hub {
    private final Map<Integer, Channel> links = new HashMap<>();
    private final AtomicInteger greetings = new AtomicInteger();
    private final AtomicInteger packetsUntilDrop = new AtomicInteger();
    private final Channel listener;

    Hub(EventLoop loop) {
        listener = Network.PLAIN.listen(
                loop, Address.loopback(0), link -> link.pipeline().addLast(Packet.decoder(), new Link()));
    }

    int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    int greetings() {
        return greetings.get();
    }

    void dropLinksAfter(int packets) {
        packetsUntilDrop.set(packets);
    }

    private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
            Channel destination = links.get(Packet.destination(packet));
            if (packet.readableBytes() == Packet.HEADER_BYTES) {
                links.put(Packet.source(packet), context.channel());
                greetings.incrementAndGet();
            } else if (packetsUntilDrop.decrementAndGet() == 0) {
                links.values().forEach(Channel::close);
            } else if (destination != null) {
                destination.writeAndFlush(packet.retain());
            }
        }
    }
}
