package io.foreflow.lab.emulator.bench;

import io.foreflow.common.model.Steering;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A host that sends endless windowed flows and acknowledges what it gets. It does not retransmit. */
final class TrafficHost {
    private static final int WINDOW_PACKETS = 8;

    private record Flow(int destination, Steering steering, AtomicLong acknowledgedBytes) {}

    private final int host;
    private final int payloadBytes;
    private final Map<Integer, Flow> flows = new ConcurrentHashMap<>();
    private final Channel channel;

    TrafficHost(int host, Address leaf, int payloadBytes, EventLoopGroup loops) {
        this.host = host;
        this.payloadBytes = payloadBytes;
        channel = Network.PLAIN
                .connect(loops, leaf, c -> c.pipeline().addLast(Packet.decoder(), new Inbound(), CloseOnError.INSTANCE))
                .syncUninterruptibly()
                .channel();
        channel.writeAndFlush(Packet.writeGreeting(channel.alloc().buffer(), host))
                .syncUninterruptibly();
    }

    /** Returns the flow's count of acknowledged payload bytes. Each call makes a new flow. */
    AtomicLong send(int destination, int priority) {
        int number = flows.size();
        Steering steering = new Steering(Steering.Basis.DEFAULT, Steering.HASHED, priority);
        Flow flow = new Flow(destination, steering, new AtomicLong());
        flows.put(number, flow);
        for (int i = 0; i < WINDOW_PACKETS; i++) {
            write(destination, number, steering, payloadBytes);
        }
        channel.flush();
        return flow.acknowledgedBytes();
    }

    private void write(int destination, int flow, Steering steering, int bytes) {
        ByteBuf packet = channel.alloc().buffer(Packet.HEADER_BYTES + bytes);
        channel.write(Packet.writeHeader(packet, host, destination, flow, steering, bytes > 0, bytes)
                .writeZero(bytes));
    }

    private final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
            int number = Packet.flow(packet);
            Flow flow = flows.get(number);
            if (packet.readableBytes() > Packet.HEADER_BYTES) {
                write(Packet.source(packet), number, Steering.DEFAULT, 0);
            } else if (flow != null) {
                flow.acknowledgedBytes().addAndGet(payloadBytes);
                write(flow.destination(), number, flow.steering(), payloadBytes);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.flush();
        }
    }
}
