package io.foreflow.agent.supervisor;

import io.foreflow.common.net.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.PeerCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** Unix sockets between Foreflow's processes on one machine. They have no files, so that a full disk cannot stop them. */
final class LocalSockets {
    private LocalSockets() {}

    /** Any process can connect to a socket that has no file, so those of other users are turned away. */
    static ChannelFuture listen(EventLoop loop, String name, Consumer<Channel> accepted) {
        return new ServerBootstrap()
                .group(loop)
                .channel(EpollServerDomainSocketChannel.class)
                .childHandler(Network.initializer(channel -> {
                    if (peerOf(channel).isPresent()) {
                        accepted.accept(channel);
                    } else {
                        channel.close();
                    }
                }))
                .bind(addressOf(name));
    }

    /** {@code pieces} gets descriptors or arrays of bytes, as the mode says, once the channel is told to read. */
    static ChannelFuture connect(EventLoop loop, String name, DomainSocketReadMode mode, Consumer<Object> pieces) {
        return new Bootstrap()
                .group(loop)
                .channel(EpollDomainSocketChannel.class)
                .option(EpollChannelOption.DOMAIN_SOCKET_READ_MODE, mode)
                .option(EpollChannelOption.AUTO_READ, false)
                .handler(new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object piece) {
                        pieces.accept(piece instanceof ByteBuf bytes ? ByteBufUtil.getBytes(bytes) : piece);
                    }
                })
                .connect(addressOf(name));
    }

    /** The process at the other end, if it runs as this one's user. */
    static Optional<ProcessHandle> peerOf(Channel channel) {
        try {
            PeerCredentials peer = ((EpollDomainSocketChannel) channel).peerCredentials();
            return Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(peer.uid())
                    ? ProcessHandle.of(peer.pid())
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static DomainSocketAddress addressOf(String name) {
        return new DomainSocketAddress("\0" + name);
    }
}
