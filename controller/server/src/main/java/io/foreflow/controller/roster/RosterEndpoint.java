package io.foreflow.controller.roster;

import io.foreflow.common.Chores;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterQuestion;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/** One node's connection for questions about the roster. It may have one unanswered, so that no asker can fill a queue. */
final class RosterEndpoint extends SimpleChannelInboundHandler<RosterQuestion> {
    /** Longer than the period of the largest cluster. */
    private static final int IDLE_SECONDS = 600;

    private final Executor thread;
    private final BiFunction<RosterQuestion, X509Certificate, CompletableFuture<RosterAnswer>> answers;
    private boolean isAnswering;

    RosterEndpoint(
            Executor thread, BiFunction<RosterQuestion, X509Certificate, CompletableFuture<RosterAnswer>> answers) {
        this.thread = thread;
        this.answers = answers;
    }

    /** After TLS. */
    void addTo(Channel channel) {
        channel.pipeline()
                .addLast(
                        new ReadTimeoutHandler(IDLE_SECONDS),
                        new MessageReader(RosterQuestion.parser(), Protocol.ROSTER_QUESTION_MAX_BYTES),
                        this,
                        CloseOnError.INSTANCE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, RosterQuestion question) {
        Channel channel = context.channel();
        X509Certificate asker = Network.certificateOf(channel).orElseThrow();
        if (isAnswering) {
            channel.close();
            return;
        }
        isAnswering = true;
        thread.execute(Chores.guarded("Answering for the roster", () -> {
            if (channel.isActive()) {
                answers.apply(question, asker)
                        .thenAcceptAsync(
                                answer -> MessageWriter.send(channel, answer).addListener(sent -> isAnswering = false),
                                thread);
            }
        }));
    }

    /** Hosts vanish every day. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.fireExceptionCaught(cause instanceof ReadTimeoutException ? new IOException(cause) : cause);
    }
}
