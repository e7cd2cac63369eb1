package io.foreflow.hook.netty.linked;

import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.protocol.Events;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Tells a gate how answers go into the socket. It stands on the socket's side of the server's encoder, since an encoder that
 * makes two messages of an answer passes on their completion but not their progress.
 */
public final class Progress extends ChannelOutboundHandlerAdapter {
    private Gate.@Nullable Answer encoding;

    /** Writes an answer from a handler on the server's side of the encoder, which then calls {@link #tellOfEnd}. */
    public void write(
            ChannelHandlerContext from, Object reply, ChannelPromise promise, Gate.Answer answer, long bytes) {
        encoding = bytes > Gate.PROGRESS_BYTES ? answer : null;
        try {
            from.write(reply, promise);
        } finally {
            encoding = null;
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
        Gate.Answer answer = encoding;
        context.write(
                part,
                answer == null ? promise : context.newProgressivePromise().addListener(new Relay(answer, promise)));
    }

    /** The promise to write with, for an answer that no encoder splits. It needs no handler in the pipeline. */
    public static ChannelPromise follow(
            ChannelHandlerContext from, ChannelPromise servers, Gate.Answer answer, long bytes) {
        // The gate must hear first, since on hearing the server may send the next answer, or close the connection.
        ChannelPromise own = from.newProgressivePromise();
        tellOfEnd(own, answer, bytes);
        return own.addListener(new Relay(answer, servers));
    }

    public static void tellOfEnd(ChannelPromise promise, Gate.Answer answer, long bytes) {
        promise.addListener(written -> answer.finished(written.isSuccess() ? bytes : Events.FAILED));
    }

    private static final class Relay implements ChannelProgressiveFutureListener {
        private final Gate.Answer answer;
        private final ChannelPromise servers;

        Relay(Gate.Answer answer, ChannelPromise servers) {
            this.answer = answer;
            this.servers = servers;
        }

        @Override
        public void operationProgressed(ChannelProgressiveFuture unused, long soFar, long total) {
            answer.progressed(soFar);
        }

        @Override
        public void operationComplete(ChannelProgressiveFuture written) {
            if (written.isSuccess()) {
                servers.trySuccess();
            } else {
                servers.tryFailure(written.cause());
            }
        }
    }
}
