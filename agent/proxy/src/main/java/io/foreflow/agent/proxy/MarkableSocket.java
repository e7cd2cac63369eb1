package io.foreflow.agent.proxy;

import io.foreflow.agent.proxy.SocketMarks.Flight;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/** Linux's own socket calls. Java's take a traffic class for a dual-stack socket, and then mark no IPv4 packet. */
record MarkableSocket(EpollSocketChannel channel) implements SocketMarks.Socket {
    /** The rest of that byte is for congestion notices, which the kernel keeps. */
    private static final int DSCP_SHIFT = 2;

    @Override
    public void setDscp(int dscp) {
        try {
            if (channel.isOpen()) {
                channel.config().setTrafficClass(dscp << DSCP_SHIFT);
            }
        } catch (ChannelException e) {
            // Another thread may have closed it just now.
            if (channel.isOpen()) {
                throw e;
            }
        }
    }

    @Override
    public Flight flight() {
        if (!channel.isOpen()) {
            return Flight.CLOSED;
        }
        EpollTcpInfo tcp = channel.tcpInfo();
        return new Flight(
                tcp.unacked(),
                TimeUnit.MILLISECONDS.toNanos(tcp.lastDataSent()),
                TimeUnit.MILLISECONDS.toNanos(tcp.lastAckRecv()),
                TimeUnit.MICROSECONDS.toNanos(tcp.rto()));
    }
}
