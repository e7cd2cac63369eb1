package io.foreflow.protocol;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Hello;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A node's first message to a controller. It begins no session, so anyone may send it to learn how the node would fare. */
public final class Greeting {
    private static final int ANSWER_SECONDS = 3;

    private Greeting() {}

    public static ToController of(NodeId self, TopologySummary topology) {
        return ToController.newBuilder()
                .setHello(Hello.newBuilder()
                        .setVersion(Protocol.VERSION)
                        .setNode(self.toString())
                        .setTopology(topology))
                .build();
    }

    /** What is wrong with the settings of a node that lists this many controllers. Empty if nothing is. */
    public static String objectionIn(Standing standing, int listed) {
        if (standing.getVersion() != Protocol.VERSION) {
            return "the controller speaks protocol version " + standing.getVersion() + ", and this node "
                    + Protocol.VERSION + ", so this node works alone. Upgrade both to the same release";
        }
        return standing.getObjection().isEmpty() && standing.getReplicas() > listed
                ? "the cluster has " + standing.getReplicas() + " replicas, and 'controllers' lists " + listed
                        + ", so this node has no lease while one of the others leads. List them all"
                : standing.getObjection();
    }

    /** Blocks, and returns what the controllers that answer hold against this node, each objection once. */
    public static List<String> findObjections(ControllerAccess access, NodeId self) {
        EventLoopGroup loop = Network.eventLoops("greeting", 1);
        try {
            List<CompletableFuture<String>> answers = access.controllers().stream()
                    .filter(access.network()::allows)
                    .map(controller -> greet(loop, access, controller, self))
                    .toList();
            return answers.stream()
                    .map(CompletableFuture::join)
                    .filter(objection -> !objection.isEmpty())
                    .distinct()
                    .toList();
        } finally {
            Network.stop(loop);
        }
    }

    private static CompletableFuture<String> greet(
            EventLoopGroup loop, ControllerAccess access, Address controller, NodeId self) {
        CompletableFuture<String> objection = new CompletableFuture<>();
        ChannelFuture connected = access.network().connect(loop, controller, channel -> channel.pipeline()
                .addLast(
                        new MessageReader(FromController.parser(), Protocol.FROM_CONTROLLER_MAX_BYTES),
                        new SimpleChannelInboundHandler<FromController>() {
                            @Override
                            public void channelActive(ChannelHandlerContext context) {
                                MessageWriter.send(channel, of(self, access.topology()));
                            }

                            @Override
                            protected void channelRead0(ChannelHandlerContext context, FromController answer) {
                                objection.complete(objectionIn(
                                        answer.getStanding(),
                                        access.controllers().size()));
                            }
                        },
                        CloseOnError.INSTANCE));
        connected.channel().closeFuture().addListener(closed -> objection.complete(""));
        return objection.completeOnTimeout("", ANSWER_SECONDS, TimeUnit.SECONDS);
    }
}
