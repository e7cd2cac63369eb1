package io.foreflow.lab.harness.faults;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.cluster.Wiring;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries the connections to and among the controllers, so that they can be cut without root. A cut is silent, as on a
 * real network: nothing is closed, and what a connection was given arrives late if it is still open when the cut heals.
 */
public final class Relays implements Wiring, AutoCloseable {
    /** What one node sends another. */
    record Direction(NodeId from, NodeId to) {}

    private final EventLoopGroup loop = Network.eventLoops("relays", 1);
    private final Supplier<Address> freeAddresses;
    private final Set<Pump> pumps = new HashSet<>();
    private Predicate<Direction> isCut = direction -> false;

    public Relays(Supplier<Address> freeAddresses) {
        this.freeAddresses = freeAddresses;
    }

    @Override
    public Address route(NodeId from, NodeId to, Address target) {
        Address relay = freeAddresses.get();
        Network.bind(
                Network.server(loop)
                        .childOption(ChannelOption.AUTO_READ, false)
                        .childHandler(Network.initializer(caller -> connect(caller, from, to, target))),
                relay);
        return relay;
    }

    /** Returns once exactly these directions are cut. */
    void cut(Predicate<Direction> directions) {
        loop.submit(() -> {
                    isCut = directions;
                    Set.copyOf(pumps).forEach(Pump::update);
                })
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private void connect(Channel caller, NodeId from, NodeId to, Address target) {
        ChannelFuture connected = Network.client(loop)
                .option(ChannelOption.AUTO_READ, false)
                .handler(Network.initializer(callee -> {}))
                .connect(target.host(), target.port());
        connected.addListener(attempt -> {
            if (attempt.isSuccess()) {
                new Pump(new Direction(from, to), caller, connected.channel()).start();
                new Pump(new Direction(to, from), connected.channel(), caller).start();
            } else {
                caller.close();
            }
        });
    }

    /** One direction of one connection. */
    private final class Pump extends ChannelInboundHandlerAdapter {
        private final Direction direction;
        private final Channel source;
        private final Channel sink;

        Pump(Direction direction, Channel source, Channel sink) {
            this.direction = direction;
            this.source = source;
            this.sink = sink;
        }

        void start() {
            pumps.add(this);
            source.pipeline().addLast(this);
            update();
        }

        void update() {
            boolean open = !isCut.test(direction);
            source.config().setAutoRead(open && (sink.isWritable() || !sink.isActive()));
            if (open && !source.isActive() && pumps.remove(this)) {
                sink.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            sink.writeAndFlush(bytes).addListener(written -> update());
            update();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            update();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
