package io.foreflow.agent.supervisor;

import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix socket on which a supervisor answers its worker's {@link SupervisorClient}. A connection carries one request,
 * and the answer is whatever comes before it closes. Only the supervisor's children are answered.
 */
final class SupervisorSocket implements AutoCloseable {
    /** The first word of a request. */
    enum Request {
        /** With an address. The answer is a listening socket, or nothing. */
        LISTEN,
        /** The answer is the listening sockets that the supervisor serves itself, and its vault. */
        OWN_SOCKETS,
        /** From the worker that is about to serve. The answer is the vault, whose connections it must carry on. */
        VAULT,
        /** The answer is all the others. */
        WORKERS_SOCKETS,
        /** The answer is the last settings that worked, or nothing. */
        LAST_SETTINGS,
        /** With the settings that the agent now serves with. */
        WORKED,
        /** With the reason why the worker will not run. */
        REFUSED,
        /** The answer says why the last drain was called off. */
        WHY_CALLED_OFF,
        /** With an address. The answer is that address if the supervisor has a front there, or nothing. */
        YIELDS_FRONT
    }

    private static final int REQUEST_MAX_BYTES = 64 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(SupervisorSocket.class);

    private final String name = "foreflow-supervisor-" + UUID.randomUUID();
    private final EventLoop loop = Network.nativeLoop("supervisor");
    private final HeldSockets sockets;
    private final LastSettings last;
    private final Setbacks setbacks;
    private final Runnable settingsWorked;

    SupervisorSocket(HeldSockets sockets, LastSettings last, Setbacks setbacks, Runnable settingsWorked) {
        this.sockets = sockets;
        this.last = last;
        this.setbacks = setbacks;
        this.settingsWorked = settingsWorked;
        LocalSockets.listen(loop, name, OptionalInt.empty(), this::accept).syncUninterruptibly();
    }

    String name() {
        return name;
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private void accept(Channel channel) {
        if (!LocalSockets.peerOf(channel).flatMap(ProcessHandle::parent).equals(Optional.of(ProcessHandle.current()))) {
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
                                answer(Request.valueOf(words[0]), words[1]).forEach(context::write);
                                context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                            }
                        },
                        CloseOnError.INSTANCE);
    }

    private List<?> answer(Request request, String argument) {
        switch (request) {
            case LISTEN -> {
                try {
                    return List.of(sockets.open(Address.parse(argument)));
                } catch (ListenException e) {
                    LOG.debug("The worker will find the same, and say so: {}", e.getMessage());
                }
            }
            case OWN_SOCKETS -> {
                return sockets.own();
            }
            case VAULT -> {
                return sockets.lendVault();
            }
            case WORKERS_SOCKETS -> {
                return sockets.forWorkers();
            }
            case LAST_SETTINGS -> {
                return List.of(Unpooled.copiedBuffer(last.text(), StandardCharsets.UTF_8));
            }
            case WORKED -> {
                last.worked(argument);
                // Off the loop, which the worker is waiting for.
                CompletableFuture.runAsync(settingsWorked);
            }
            case YIELDS_FRONT -> {
                if (sockets.isOwn(Address.parse(argument))) {
                    return List.of(Unpooled.copiedBuffer(argument, StandardCharsets.UTF_8));
                }
            }
            case REFUSED -> setbacks.refused(argument);
            case WHY_CALLED_OFF -> {
                return List.of(Unpooled.copiedBuffer(setbacks.whyCalledOff(), StandardCharsets.UTF_8));
            }
        }
        return List.of();
    }
}
