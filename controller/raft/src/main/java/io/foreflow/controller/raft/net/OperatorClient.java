package io.foreflow.controller.raft.net;

import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Hello;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An operator's calls to replicas. Each returns the replica's answer, or nothing if it is unreachable or refuses. */
public final class OperatorClient implements AutoCloseable {
    private static final int ANSWER_SECONDS = 3;

    private final Network network;
    private final EventLoopGroup loop = Network.eventLoops("operator", 1);

    public OperatorClient(Network network) {
        this.network = network;
    }

    public Optional<Hello> ask(Address replica) {
        return call(replica, Hello.newBuilder());
    }

    /** The replica has stored the move by the time that it answers. */
    public Optional<Hello> tellOfMove(Address replica, int moved, Address to) {
        return call(
                replica,
                Hello.newBuilder()
                        .setMove(Hello.Move.newBuilder().setReplica(moved).setAddress(to.toString())));
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private Optional<Hello> call(Address replica, Hello.Builder request) {
        CompletableFuture<Optional<Hello>> answer = new CompletableFuture<>();
        ChannelFuture connecting = network.connect(
                loop,
                replica,
                channel -> Frames.install(
                        channel, new Call(request.setVersion(Frames.VERSION).build(), answer)));
        connecting.channel().closeFuture().addListener(closed -> answer.complete(Optional.empty()));
        try {
            return answer.completeOnTimeout(Optional.empty(), ANSWER_SECONDS, TimeUnit.SECONDS)
                    .join();
        } finally {
            connecting.channel().close();
        }
    }

    private static final class Call extends SimpleChannelInboundHandler<Hello> {
        private final Hello request;
        private final CompletableFuture<Optional<Hello>> answer;

        Call(Hello request, CompletableFuture<Optional<Hello>> answer) {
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
            answer.complete(Optional.of(hello));
        }
    }
}
