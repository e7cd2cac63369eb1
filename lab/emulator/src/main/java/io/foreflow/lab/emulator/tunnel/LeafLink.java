package io.foreflow.lab.emulator.tunnel;

import io.foreflow.common.Chores;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drives a {@link Tunnel} from one link to the host's leaf, which it keeps connected. Owned by the event loop. */
public final class LeafLink implements Tunnel.Wire {
    private static final long RECONNECT_MILLIS = 100;

    private final EventLoop loop;
    private final Network network;
    private final Address address;
    private final int host;
    private final NodeId leaf;
    private final int backlogBytes;
    private final Tunnel tunnel;
    private final Deferred advance;
    private final Deferred flush;

    private @Nullable Future<?> timers;
    private volatile @Nullable Channel channel;
    private boolean closed;

    public LeafLink(
            Network network,
            EventLoop loop,
            Address address,
            int host,
            int rack,
            int backlogBytes,
            Function<Tunnel.Wire, Tunnel> newTunnel) {
        network.requireAllowed(address);
        this.loop = loop;
        this.network = network;
        this.address = address;
        this.host = host;
        this.leaf = new NodeId(NodeId.Role.LEAF, rack);
        this.backlogBytes = backlogBytes;
        this.tunnel = newTunnel.apply(this);
        this.advance = new Deferred(loop, () -> tunnel.advance(System.nanoTime()));
        this.flush = new Deferred(loop, this::flush);
    }

    public void start() {
        timers = loop.scheduleWithFixedDelay(
                Chores.guarded("Checking the tunnel's timers", () -> tunnel.checkTimers(System.nanoTime())),
                Tunnel.TICK_NANOS,
                Tunnel.TICK_NANOS,
                TimeUnit.NANOSECONDS);
        connect();
    }

    public Tunnel tunnel() {
        return tunnel;
    }

    /** Safe from any thread. */
    public boolean isUp() {
        return channel != null;
    }

    @Override
    public boolean isWritable() {
        Channel current = channel;
        return current != null && current.isWritable();
    }

    @Override
    public void send(ByteBuf packet) {
        Channel current = channel;
        if (current == null) {
            packet.release();
        } else {
            current.write(packet, current.voidPromise());
            flush.request();
        }
    }

    @Override
    public void wake() {
        advance.request();
    }

    public void close() {
        closed = true;
        tunnel.close();
        if (timers != null) {
            timers.cancel(false);
        }
        Channel current = channel;
        if (current != null) {
            current.close();
        }
    }

    private void flush() {
        Channel current = channel;
        if (current != null) {
            current.flush();
        }
    }

    private void connect() {
        if (closed) {
            return;
        }
        network.connect(loop, address, this::setUp).channel().closeFuture().addListener(done -> {
            channel = null;
            if (!closed) {
                loop.schedule(this::connect, RECONNECT_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    private void setUp(Channel fresh) {
        fresh.config().setWriteBufferWaterMark(new WriteBufferWaterMark(backlogBytes, 2 * backlogBytes));
        fresh.pipeline().addLast(Packet.decoder(), new Handler(), CloseOnError.INSTANCE);
    }

    private final class Handler extends ChannelInboundHandlerAdapter {
        private boolean trusted;

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (closed) {
                context.close();
                return;
            }
            channel = context.channel();
            send(Packet.writeGreeting(context.alloc().buffer(Packet.HEADER_BYTES), host));
            wake();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf packet = (ByteBuf) message;
            trusted = trusted || Network.isFrom(context.channel(), leaf);
            if (!trusted) {
                packet.release();
                throw new IllegalStateException("the certificate at " + address + " is not " + leaf + "'s");
            }
            tunnel.receive(packet, System.nanoTime());
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            wake();
        }
    }
}
