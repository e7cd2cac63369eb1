package io.foreflow.hook.spark.linked;

import io.foreflow.hook.Server;
import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.gate.Outlet;
import io.foreflow.hook.netty.linked.NettyConnection;
import io.foreflow.hook.netty.linked.Progress;
import io.foreflow.hook.netty.linked.Unmarking;
import io.foreflow.hook.protocol.Events;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.protocol.AbstractResponseMessage;
import org.apache.spark.network.protocol.ChunkFetchFailure;
import org.apache.spark.network.protocol.ChunkFetchRequest;
import org.apache.spark.network.protocol.ChunkFetchSuccess;
import org.apache.spark.network.protocol.RpcRequest;
import org.apache.spark.network.protocol.RpcResponse;
import org.apache.spark.network.protocol.StreamChunkId;
import org.apache.spark.network.protocol.StreamFailure;
import org.apache.spark.network.protocol.StreamRequest;
import org.apache.spark.network.protocol.StreamResponse;
import org.jspecify.annotations.Nullable;

/** Shows a gate one connection's messages. Spark closes a connection on any exception, so none may leave this handler. */
final class SparkHandler extends ChannelDuplexHandler {
    /** Spark's clients number their calls from 0 up. */
    private static final long NO_CALL = -1;

    private final ChunkNames names;
    private final Progress progress;
    private final Gate gate;
    private final Outlet outlet;
    private final MissingFiles missing;

    /** Spark answers a call before its handler returns, so nothing is kept of a client that it refuses. */
    private @Nullable RpcRequest call;

    SparkHandler(
            Book book, ChunkNames names, Channel channel, Progress progress, MissingFiles missing, boolean hasLimit) {
        this.missing = missing;
        this.names = names;
        this.progress = progress;
        gate = new Gate(
                book,
                Server.SPARK,
                new NettyConnection(channel),
                this::send,
                () -> channel.writeAndFlush(signOfLife()));
        outlet = new Outlet(hasLimit, request -> pass(channel, request));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Unmarking.install(context.channel(), gate);
    }

    private void send(Object request) {
        outlet.add(request, true);
    }

    private void pass(Channel channel, Object request) {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            context.fireChannelRead(request);
        }
    }

    /** Any whole message resets a client's timeout. It logs this one, the answer to a call that it never made, and goes on. */
    private static RpcResponse signOfLife() {
        return new RpcResponse(NO_CALL, new NioManagedBuffer(ByteBuffer.allocate(0)));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (isHeld(message)) {
                return;
            }
        } catch (Throwable e) {
            gate.standAside(e, message);
        }
        if (message instanceof ChunkFetchRequest || message instanceof StreamRequest) {
            outlet.add(message, gate.isAskedToHold());
        } else {
            context.fireChannelRead(message);
        }
        call = null;
    }

    private boolean isHeld(Object message) throws IllegalAccessException {
        if (message instanceof ChunkFetchRequest) {
            StreamChunkId name = ((ChunkFetchRequest) message).streamChunkId;
            return gate.holds(names.stream(name), names.chunk(name), false, message);
        } else if (message instanceof StreamRequest) {
            StreamChunkId name = ChunkNames.parse(((StreamRequest) message).streamId);
            if (name != null) {
                return gate.holds(names.stream(name), names.chunk(name), true, message);
            }
            gate.makeWay(true);
        } else if (message instanceof RpcRequest) {
            call = (RpcRequest) message;
        }
        return false;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        writeAndTell(context, message, promise);
        if (message instanceof ChunkFetchSuccess
                || message instanceof ChunkFetchFailure
                || message instanceof StreamResponse
                || message instanceof StreamFailure) {
            promise.addListener(written -> {
                // Otherwise Spark closes the connection.
                if (written.isSuccess()) {
                    outlet.sent();
                }
            });
        }
    }

    private void writeAndTell(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        Object reply = message;
        Gate.Answer answer;
        long bytes = Events.FAILED;
        try {
            noteAcceptance(message);
            StreamChunkId name = chunkOf(message);
            answer = name == null ? null : gate.answering(names.stream(name), names.chunk(name));
            boolean isScheduled = answer != null && (answer.wasHeld() || outlet.isPaced() || gate.isAskedToHold());
            if (answer != null && message instanceof AbstractResponseMessage) {
                AbstractResponseMessage success = (AbstractResponseMessage) message;
                reply = isScheduled ? MissingFiles.unlessDeleted(success) : success;
                bytes = reply == success ? success.body().size() : Events.FAILED;
            } else if (answer != null
                    && isScheduled
                    && missing.deservesRetry(wordsOf(message), answer.askedNanos(), System.nanoTime())) {
                context.close();
            }
        } catch (Throwable e) {
            // The requests that this lets go are answered at once, and must not overtake the answer in hand.
            context.write(reply, promise);
            gate.standAside(e, null);
            return;
        }
        if (answer == null) {
            context.write(reply, promise);
        } else {
            progress.write(context, reply, promise, answer, bytes);
        }
    }

    private void noteAcceptance(Object message) throws IOException {
        RpcRequest asked = call;
        if (asked != null && message instanceof RpcResponse && ((RpcResponse) message).requestId == asked.requestId) {
            call = null;
            SparkCalls.accepted(asked.body(), ((RpcResponse) message).body(), gate);
        }
    }

    private static @Nullable StreamChunkId chunkOf(Object reply) {
        if (reply instanceof ChunkFetchSuccess) {
            return ((ChunkFetchSuccess) reply).streamChunkId;
        } else if (reply instanceof ChunkFetchFailure) {
            return ((ChunkFetchFailure) reply).streamChunkId;
        } else if (reply instanceof StreamResponse) {
            return ChunkNames.parse(((StreamResponse) reply).streamId);
        } else if (reply instanceof StreamFailure) {
            return ChunkNames.parse(((StreamFailure) reply).streamId);
        }
        return null;
    }

    private static String wordsOf(Object refusal) {
        return refusal instanceof StreamFailure
                ? ((StreamFailure) refusal).error
                : ((ChunkFetchFailure) refusal).errorString;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof IdleStateEvent && gate.isHolding())) {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        outlet.closed();
        gate.closed();
        context.fireChannelInactive();
    }
}
