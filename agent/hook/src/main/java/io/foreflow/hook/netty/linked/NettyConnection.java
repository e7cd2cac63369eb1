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
    private final TrafficClass option = new TrafficClass();
    private final TrafficClass ipv4Option = new TrafficClass();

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
        if (channel instanceof AbstractNioChannel) {
            Object socket = ((AbstractNioChannel) channel).unsafe().ch();
            int ipv4Value = ipv4Option.valueFor(dscp, () -> JdkSockets.ipv4Tos(socket));
            setOption(dscp);
            JdkSockets.setIpv4Tos(socket, ipv4Value);
        } else {
            setOption(dscp);
        }
    }

    private void setOption(int dscp) throws ReflectiveOperationException {
        int value = option.valueFor(dscp, () -> channel.config().getOption(ChannelOption.IP_TOS));
        if (!channel.config().setOption(ChannelOption.IP_TOS, value)) {
            throw new UnsupportedOperationException(channel.getClass().getName());
        }
    }
}
