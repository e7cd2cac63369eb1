package io.foreflow.hook.netty.linked;

import io.foreflow.hook.gate.Connection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.nio.AbstractNioChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A connection of any server that is built on Netty 4. */
public final class NettyConnection implements Connection {
    private final Channel channel;

    public NettyConnection(Channel channel) {
        this.channel = channel;
    }

    @Override
    public InetSocketAddress server() {
        return (InetSocketAddress) channel.localAddress();
    }

    @Override
    public InetSocketAddress client() {
        return (InetSocketAddress) channel.remoteAddress();
    }

    @Override
    public void execute(Runnable task) {
        channel.eventLoop().execute(task);
    }

    @Override
    public Future<?> schedule(Runnable task, long delayNanos) {
        return channel.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void mark(int dscp) throws ReflectiveOperationException {
        if (!channel.isOpen()) {
            return;
        }
        Unmarking.noteMark(channel, dscp);
        if (!channel.config().setOption(ChannelOption.IP_TOS, JdkSockets.trafficClass(dscp))) {
            throw new UnsupportedOperationException(channel.getClass().getName());
        }
        if (channel instanceof AbstractNioChannel) {
            JdkSockets.markIpv4(((AbstractNioChannel) channel).unsafe().ch(), dscp);
        }
    }
}
