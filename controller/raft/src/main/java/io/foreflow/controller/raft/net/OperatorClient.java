package io.foreflow.controller.raft.net;

import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusClient;
import io.foreflow.wire.replica.Hello;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** An operator's calls to replicas. Each returns the replica's answer, or nothing if it is unreachable or refuses. */
public final class OperatorClient implements AutoCloseable {
    private static final int ANSWER_MILLIS = 3000;

    private final Network network;
    private final EventLoopGroup loop;

    public OperatorClient(Network network) {
        this(network, Network.eventLoops("operator", 1));
    }

    /** Closing it stops the loop. */
    public OperatorClient(Network network, EventLoopGroup loop) {
        this.network = network;
        this.loop = loop;
    }

    /** Without certificates, only an address that is known to be loopback may be called. Any other call throws. */
    public boolean mayAsk(Address replica) {
        return network.allows(replica);
    }

    public Optional<Hello> ask(Address replica) {
        return ask(replica, why -> {});
    }

    /** The same, and tells {@code whyNot} the reason if there is no answer. */
    public Optional<Hello> ask(Address replica, Consumer<String> whyNot) {
        return call(replica, Hello.newBuilder(), whyNot);
    }

    /** The replica has stored the move by the time that it answers. */
    public Optional<Hello> tellOfMove(Address replica, int moved, Address to) {
        return call(
                replica,
                Hello.newBuilder()
                        .setMove(Hello.Move.newBuilder().setReplica(moved).setAddress(to.toString())),
                why -> {});
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    /** A replica hangs up on a handshake that takes seconds, as this process's first may. So it is asked twice. */
    private Optional<Hello> call(Address replica, Hello.Builder request, Consumer<String> whyNot) {
        return callOnce(replica, request, why -> {}).or(() -> callOnce(replica, request, whyNot));
    }

    private Optional<Hello> callOnce(Address replica, Hello.Builder request, Consumer<String> whyNot) {
        CompletableFuture<Hello> answer = new CompletableFuture<>();
        ChannelFuture connecting = network.connect(loop, replica, channel -> {
            StatusClient.timeOut(answer, channel.eventLoop(), ANSWER_MILLIS);
            Frames.install(channel, new Call(request.setVersion(Frames.VERSION).build(), answer));
        });
        connecting.addListener(connected -> {
            if (!connected.isSuccess()) {
                answer.completeExceptionally(connected.cause());
            }
        });
        try {
            return Optional.of(answer.join());
        } catch (CompletionException e) {
            whyNot.accept(StatusClient.describe(e));
            return Optional.empty();
        } finally {
            connecting.channel().close();
        }
    }

    private static final class Call extends SimpleChannelInboundHandler<Hello> {
        private final Hello request;
        private final CompletableFuture<Hello> answer;

        Call(Hello request, CompletableFuture<Hello> answer) {
            this.request = request;
            this.answer = answer;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            MessageWriter.send(context.channel(), request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Hello hello) {
            Frames.requireReplica(context.channel(), hello, hello.getReplicaCount());
            answer.complete(hello);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answer.completeExceptionally(cause);
            context.fireExceptionCaught(cause);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            answer.completeExceptionally(new IOException("it hung up, as on a certificate that is missing or refused"));
        }
    }
}
