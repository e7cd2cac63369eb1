package io.foreflow.agent.supervisor;

import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix socket on which a supervisor answers its worker's {@link SupervisorClient}. A connection carries one request,
 * and the answer is whatever comes before it closes. The socket has no file, so that a full disk cannot stop it.
 */
final class SupervisorSocket implements AutoCloseable {
    /** The first word of a request. */
    enum Request {
        /** With an address. The answer is a listening socket, or nothing. */
        LISTEN,
        /** The answer is the last settings that worked, or nothing. */
        LAST_SETTINGS,
        /** With the settings that the agent now serves with. */
        WORKED,
        /** With the reason why the worker will not run. */
        REFUSED
    }

    private static final int REQUEST_MAX_BYTES = 64 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(SupervisorSocket.class);

    private final String name = "foreflow-supervisor-" + UUID.randomUUID();
    private final EventLoop loop = Network.nativeLoop("supervisor");
    private final HeldSockets sockets;
    private final LastSettings last;
    private final Consumer<String> refused;

    SupervisorSocket(HeldSockets sockets, LastSettings last, Consumer<String> refused) {
        this.sockets = sockets;
        this.last = last;
        this.refused = refused;
        new ServerBootstrap()
                .group(loop)
                .channel(EpollServerDomainSocketChannel.class)
                .childHandler(Network.initializer(this::accept))
                .bind(addressOf(name))
                .syncUninterruptibly();
    }

    static DomainSocketAddress addressOf(String name) {
        return new DomainSocketAddress("\0" + name);
    }

    String name() {
        return name;
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private void accept(Channel channel) {
        if (!isFromChild((EpollDomainSocketChannel) channel)) {
            channel.close();
            return;
        }
        channel.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(REQUEST_MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
                                String[] words =
                                        request.toString(StandardCharsets.UTF_8).split(" ", 2);
                                context.writeAndFlush(answer(Request.valueOf(words[0]), words[1]))
                                        .addListener(ChannelFutureListener.CLOSE);
                            }
                        },
                        CloseOnError.INSTANCE);
    }

    private Object answer(Request request, String argument) {
        switch (request) {
            case LISTEN -> {
                try {
                    return sockets.open(Address.parse(argument));
                } catch (ListenException e) {
                    LOG.debug("The worker will find the same, and say so: {}", e.getMessage());
                }
            }
            case LAST_SETTINGS -> {
                return Unpooled.copiedBuffer(last.text(), StandardCharsets.UTF_8);
            }
            case WORKED -> last.worked(argument);
            case REFUSED -> refused.accept(argument);
        }
        return Unpooled.EMPTY_BUFFER;
    }

    /** Any process on the machine can connect to a socket that has no file. */
    private static boolean isFromChild(EpollDomainSocketChannel channel) {
        try {
            return ProcessHandle.of(channel.peerCredentials().pid())
                    .flatMap(ProcessHandle::parent)
                    .equals(Optional.of(ProcessHandle.current()));
        } catch (IOException e) {
            return false;
        }
    }
}
